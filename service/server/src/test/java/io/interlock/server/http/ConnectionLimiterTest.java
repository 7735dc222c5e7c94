package io.interlock.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ConnectionLimiterTest {
    @Test
    void closesASilentConnectionBeyondHalfOfTheLimit(@TempDir Path directory) throws IOException {
        List<Socket> sockets = new ArrayList<>();
        try (TestReplica replica = new TestReplica(directory, null)) {
            InetAddress source = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
            while (sockets.size() <= 2_048) {
                sockets.add(new Socket(InetAddress.getLoopbackAddress(), replica.port, source, 0));
            }
            sockets.getLast().setSoTimeout(60_000);

            assertThat(sockets.getLast().getInputStream().read()).isEqualTo(-1);
            assertThat(replica.sendRequest("GET", "/v1/me", "operator", "").statusCode())
                    .isEqualTo(200);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }
}
