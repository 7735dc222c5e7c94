package io.interlock.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListenAddressCheckTest {
    private static final Map<String, String> HOSTS =
            Map.of("own", "127.0.1.1", "public", "192.0.2.1", "local", "127.0.5.2", "remote", "192.0.2.2");

    @Test
    void namesTheLoopbackAddressThatARemotePeerCannotReach() {
        assertThat(checkAddress("own", "remote").orElseThrow()).contains("gatewayAddress \"own:1\"", "127.0.1.1");
    }

    @ParameterizedTest
    @CsvSource({"own, local", "own, unknown", "public, remote", "127.0.0.1, remote", "localhost, remote"})
    void acceptsOtherAddresses(String ownHost, String peerHost) {
        assertThat(checkAddress(ownHost, peerHost)).isEmpty();
    }

    private static Optional<String> checkAddress(String ownHost, String peerHost) {
        return ListenAddressCheck.findLoopbackName(
                Map.of("gatewayAddress", ownHost + ":1"),
                List.of(ownHost + ":2", peerHost + ":2"),
                address -> address.getHostString().equals("unknown")
                        ? address
                        : new InetSocketAddress(HOSTS.getOrDefault(address.getHostString(), "127.0.0.1"), 1));
    }
}
