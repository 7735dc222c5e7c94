package io.interlock.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.SplittableRandom;

/** Forwards one loopback connection in segments of random size, and can invert one byte that the client sends. */
final class SegmentingProxy implements AutoCloseable {
    static final int NO_CORRUPTION = -1;
    private static final int MAX_SEGMENT_BYTES = 40;

    private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    private final Socket server;

    SegmentingProxy(String serverAddress, long seed, int corruptedOffset) throws IOException {
        server = new Socket(
                InetAddress.getLoopbackAddress(), Addresses.parse(serverAddress).getPort());
        Thread.ofPlatform().daemon().start(() -> serveClient(seed, corruptedOffset));
    }

    String getAddress() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        server.close();
    }

    private void serveClient(long seed, int corruptedOffset) {
        try {
            Socket client = listener.accept();
            Thread.ofPlatform().daemon().start(() -> forwardBytes(server, client, seed, NO_CORRUPTION));
            forwardBytes(client, server, seed, corruptedOffset);
        } catch (IOException expected) {
            // The proxy was closed before a client connected.
        }
    }

    private static void forwardBytes(Socket source, Socket target, long seed, int corruptedOffset) {
        SplittableRandom random = new SplittableRandom(seed);
        byte[] segment = new byte[MAX_SEGMENT_BYTES];
        try (source;
                target) {
            target.setTcpNoDelay(true);
            int offset = 0;
            int length;
            while ((length = source.getInputStream().read(segment, 0, random.nextInt(1, segment.length))) > 0) {
                if (offset <= corruptedOffset && corruptedOffset < offset + length) {
                    segment[corruptedOffset - offset] ^= (byte) 0xFF;
                }
                target.getOutputStream().write(segment, 0, length);
                offset += length;
            }
        } catch (IOException expected) {
            // One end closed its socket, which the other end now sees.
        }
    }
}
