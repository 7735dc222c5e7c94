package io.interlock.deployment;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Loopback TCP proxies between named processes. Each direction between two processes can be delayed. A very long
 * delay holds its bytes and its end of stream, as TCP does across a partition. Processes at different
 * sites also have a permanent delay between them.
 */
public final class ProxyNetwork implements AutoCloseable {
    private static final long DELAY_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int SITE_COUNT = 3;
    private static final int CHUNK_BYTES = 64 << 10;
    private static final int MAX_QUEUED_CHUNKS = 2_048;

    private record Direction(String sender, String receiver) {}

    /** Empty {@code bytes} mark the end of the stream. */
    private record Chunk(long readNs, byte[] bytes) {}

    private final Map<Direction, Long> delaysMs = new ConcurrentHashMap<>();
    private final Map<Socket, Direction> sockets = new ConcurrentHashMap<>();
    private final List<ServerSocket> listeners = new ArrayList<>();

    private final long siteDelayNs;

    /** Each process name must end with a number: 1 and 4 are at the first site, 2 and 5 at the second, and 3 at the third. */
    public ProxyNetwork(int siteRoundTripMs) {
        siteDelayNs = TimeUnit.MILLISECONDS.toNanos(siteRoundTripMs) / 2;
    }

    /** Forwards connections of {@code client} from {@code port} to {@code serverPort} of {@code server}. */
    void addProxy(String client, String server, int port, int serverPort) {
        ServerSocket listener;
        try {
            listener = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot listen on port " + port + ": " + e.getMessage(), e);
        }
        listeners.add(listener);
        startThread(() -> {
            while (!listener.isClosed()) {
                acceptConnection(listener, client, server, serverPort);
            }
        });
    }

    private void acceptConnection(ServerSocket listener, String client, String server, int serverPort) {
        Socket clientSocket = null;
        try {
            clientSocket = listener.accept();
            Socket serverSocket = new Socket(InetAddress.getLoopbackAddress(), serverPort);
            forwardStream(clientSocket, serverSocket, new Direction(client, server));
            forwardStream(serverSocket, clientSocket, new Direction(server, client));
        } catch (IOException e) {
            // The server is down, or the listener was closed.
            if (clientSocket != null) {
                closeSocket(clientSocket);
            }
        }
    }

    private void forwardStream(Socket source, Socket destination, Direction direction) {
        BlockingQueue<Chunk> queue = new ArrayBlockingQueue<>(MAX_QUEUED_CHUNKS);
        sockets.put(destination, direction);
        Thread reader = startThread(() -> readChunks(source, queue));
        startThread(() -> {
            writeChunks(queue, destination, direction);
            sockets.remove(destination);
            reader.interrupt();
        });
    }

    private static void readChunks(Socket source, BlockingQueue<Chunk> queue) {
        byte[] buffer = new byte[CHUNK_BYTES];
        try {
            int byteCount;
            do {
                byteCount = readBytes(source, buffer);
                queue.put(new Chunk(System.nanoTime(), Arrays.copyOf(buffer, byteCount)));
            } while (byteCount > 0);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns 0 if the connection was closed or reset. */
    private static int readBytes(Socket source, byte[] buffer) {
        try {
            return Math.max(0, source.getInputStream().read(buffer));
        } catch (IOException e) {
            return 0;
        }
    }

    private void writeChunks(BlockingQueue<Chunk> queue, Socket destination, Direction direction) {
        long fixedDelayNs = getSite(direction.sender()) == getSite(direction.receiver()) ? 0 : siteDelayNs;
        try (destination) {
            destination.setTcpNoDelay(true);
            Chunk chunk;
            do {
                chunk = queue.take();
                for (long remainingNs;
                        !destination.isClosed()
                                && (remainingNs = computeRemainingNs(chunk, direction, fixedDelayNs)) > 0; ) {
                    LockSupport.parkNanos(Math.min(remainingNs, DELAY_POLL_INTERVAL_NS));
                }
                destination.getOutputStream().write(chunk.bytes());
            } while (chunk.bytes().length > 0);
        } catch (IOException e) {
            // The reader of the opposite direction sees the closed socket, and forwards the end of the stream.
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private long computeRemainingNs(Chunk chunk, Direction direction, long fixedDelayNs) {
        long delayNs = fixedDelayNs + TimeUnit.MILLISECONDS.toNanos(delaysMs.getOrDefault(direction, 0L));
        return delayNs - (System.nanoTime() - chunk.readNs());
    }

    private static int getSite(String processName) {
        return Integer.parseInt(processName.replaceAll("\\D", "")) % SITE_COUNT;
    }

    /** Delays what each of {@code senders} sends to each of {@code receivers}. */
    public void setDelay(List<String> senders, List<String> receivers, long delayMs) {
        senders.forEach(
                sender -> receivers.forEach(receiver -> delaysMs.put(new Direction(sender, receiver), delayMs)));
    }

    /** Ends all delays of {@link #setDelay}. The held bytes are delivered, or with {@code dropsConnections} lost with their connections. */
    public void healLinks(boolean dropsConnections) {
        sockets.forEach((socket, direction) -> {
            if (dropsConnections && delaysMs.containsKey(direction)) {
                closeSocket(socket);
            }
        });
        delaysMs.clear();
    }

    private static Thread startThread(Runnable task) {
        return Thread.ofPlatform().daemon().name("proxy").start(task);
    }

    private static void closeSocket(Closeable socket) {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        listeners.forEach(ProxyNetwork::closeSocket);
        sockets.keySet().forEach(ProxyNetwork::closeSocket);
    }
}
