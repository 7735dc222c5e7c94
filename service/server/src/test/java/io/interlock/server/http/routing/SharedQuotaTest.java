package io.interlock.server.http.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedQuotaTest {
    private final SharedQuota quota = new SharedQuota(100);

    @Test
    void floodingAddressLeavesConnectionsForOthers() {
        assertThat(countAdmittedConnections("first")).isEqualTo(50);
        quota.release("first", 1);
        assertThat(countAdmittedConnections("first")).isEqualTo(1);
        assertThat(countAdmittedConnections("second")).isEqualTo(25);
        assertThat(quota.tryAcquire("third", 1)).isTrue();
    }

    private long countAdmittedConnections(String address) {
        return IntStream.range(0, 200)
                .filter(attempt -> quota.tryAcquire(address, 1))
                .count();
    }
}
