package io.interlock.replica;

import static io.interlock.core.Ranges.checkNumber;

import io.interlock.core.api.GridSettings;

/**
 * The settings of a replica beyond those of its log.
 *
 * @param gatewayAddress the {@code host:port} at which it accepts gateways
 * @param initialSettings used until the cluster has replicated settings, which start as these
 * @param requestTimeoutMs the time after which an unanswered request fails as unavailable
 * @param maxPendingRequestsPerUser the unanswered requests of one user beyond which more are shed
 */
public record ReplicaSettings(
        String replicaId,
        String gatewayAddress,
        GridSettings initialSettings,
        int requestTimeoutMs,
        int maxPendingRequestsPerUser) {
    public static final double DEFAULT_LIVE_VOLTAGE_PERCENT = 30;
    public static final int DEFAULT_REQUEST_TIMEOUT_MS = 2_000;
    public static final int DEFAULT_MAX_PENDING_REQUESTS_PER_USER = 2_048;

    public ReplicaSettings {

        checkNumber("requestTimeoutMs", requestTimeoutMs, 50, 30_000);
        checkNumber("maxPendingRequestsPerUser", maxPendingRequestsPerUser, 1, 100_000);
    }

    /** Returns the default settings. */
    public static ReplicaSettings of(String replicaId, String gatewayAddress) {
        return new ReplicaSettings(
                replicaId,
                gatewayAddress,
                new GridSettings(DEFAULT_LIVE_VOLTAGE_PERCENT),
                DEFAULT_REQUEST_TIMEOUT_MS,
                DEFAULT_MAX_PENDING_REQUESTS_PER_USER);
    }
}
