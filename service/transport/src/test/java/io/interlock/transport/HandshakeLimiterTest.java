package io.interlock.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandshakeLimiterTest {
    private static final InetAddress ADDRESS = InetAddress.getLoopbackAddress();
    private final HandshakeLimiter limiter = new HandshakeLimiter(4_096);

    @Test
    void limitsShortConnectionsOfOneAddressOnly() throws UnknownHostException {
        IntStream.range(0, 100_000).forEach(index -> limiter.recordClose(ADDRESS, 0, 0));
        assertThat(limiter.tryStartHandshake(ADDRESS, SECONDS.toNanos(4))).isFalse();
        assertThat(limiter.tryStartHandshake(InetAddress.getByAddress(new byte[] {127, 0, 0, 2}), 0))
                .isTrue();
        assertThat(limiter.tryStartHandshake(ADDRESS, SECONDS.toNanos(5))).isTrue();
    }

    @Test
    void admitsThousandsOfStationsAfterTheirLinksDrop() {
        long nowNs = SECONDS.toNanos(60);
        for (int count = 0; count < 10_000; count++) {
            limiter.recordClose(ADDRESS, 0, nowNs);
            assertThat(limiter.tryStartHandshake(ADDRESS, nowNs)).isTrue();
            limiter.finishHandshake(ADDRESS);
        }
    }

    @Test
    void limitsPendingHandshakesOfAllAddresses() throws UnknownHostException {
        long pendingCount = 0;
        for (byte host = 1; host <= 100; host++) {
            InetAddress address = InetAddress.getByAddress(new byte[] {127, 0, 0, host});
            pendingCount += IntStream.range(0, 2_000)
                    .filter(index -> limiter.tryStartHandshake(address, 0))
                    .count();
        }
        assertThat(pendingCount).isEqualTo(4_096);
    }

    @Test
    void limitsPendingHandshakes() {
        assertThat(IntStream.range(0, 5_000).filter(index -> limiter.tryStartHandshake(ADDRESS, 0)))
                .hasSize(HandshakeLimiter.MAX_PENDING_HANDSHAKES);
    }
}
