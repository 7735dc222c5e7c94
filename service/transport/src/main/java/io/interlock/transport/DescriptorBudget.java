package io.interlock.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The file descriptors that each consumer may hold, so that clients cannot take those that the log needs. Together they
 * leave over a third of the process's limit to the log, the libraries and the authenticated connections.
 */
public enum DescriptorBudget {
    HTTP_CONNECTIONS(4_096, 4),
    /** For each mutual TLS port. */
    PENDING_HANDSHAKES(4_096, 16),
    /** For the archive, and again for the history. */
    STORE_FILES(512, 8);

    private static final long PROCESS_LIMIT =
            ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                    ? system.getMaxFileDescriptorCount()
                    : Long.MAX_VALUE;

    private final int maxCount;
    private final int divisor;

    DescriptorBudget(int maxCount, int divisor) {
        this.maxCount = maxCount;
        this.divisor = divisor;
    }

    public int getLimit() {
        return (int) Math.min(maxCount, PROCESS_LIMIT / divisor);
    }
}
