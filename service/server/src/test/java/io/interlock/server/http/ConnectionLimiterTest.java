package io.interlock.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionLimiterTest {
    private final ConnectionLimiter limiter = new ConnectionLimiter(100);

    @Test
    void floodingAddressLeavesConnectionsForOthers() {
        assertThat(countAdmittedConnections("first")).isEqualTo(50);
        limiter.releaseConnection("first");
        assertThat(countAdmittedConnections("first")).isEqualTo(1);
        assertThat(countAdmittedConnections("second")).isEqualTo(25);
        assertThat(limiter.tryAdmitConnection("third")).isTrue();
    }

    private long countAdmittedConnections(String address) {
        return IntStream.range(0, 200)
                .filter(attempt -> limiter.tryAdmitConnection(address))
                .count();
    }
}
