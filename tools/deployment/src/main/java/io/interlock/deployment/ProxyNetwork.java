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
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Loopback TCP proxies between named processes. Each direction between two processes can be delayed. A very long
 * delay holds its bytes and its end of stream, as TCP does across a partition. Processes at different
 * sites also have a permanent delay between them, and can lose packets.
 */
public final class ProxyNetwork implements AutoCloseable {
    private static final long DELAY_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int SITE_COUNT = 3;
    private static final int CHUNK_BYTES = 64 << 10;
    private static final int MAX_QUEUED_CHUNKS = 2_048;

    private static final int SEGMENT_BYTES = 1_448;
    private static final long MIN_RETRANSMISSION_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long SEGMENT_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long BLOCKED_MS = TimeUnit.DAYS.toMillis(1);

    private record Direction(String sender, String receiver) {}

    /** Empty {@code bytes} mark the end of the stream. */
    private record Chunk(long readNs, byte[] bytes) {}

    private final Map<Direction, Long> delaysMs = new ConcurrentHashMap<>();
    private final Map<Socket, Direction> sockets = new ConcurrentHashMap<>();
    private final List<ServerSocket> listeners = new ArrayList<>();

    private final Set<Direction> directions = ConcurrentHashMap.newKeySet();

    private final long siteDelayNs;
    private volatile double lossProbability;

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
        directions.addAll(List.of(new Direction(client, server), new Direction(server, client)));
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
        boolean crossesSites = getSite(direction.sender()) != getSite(direction.receiver());
        try (destination) {
            destination.setTcpNoDelay(true);
            Chunk chunk;
            do {
                chunk = queue.take();
                long fixedDelayNs = crossesSites ? siteDelayNs + waitForRetransmission(chunk, queue) : 0;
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

    /**
     * Returns how much later {@code chunk} is sent again because it was lost, or 0. Linux repeats a segment 1.25 round trips
     * after it has sent a later one (RFC 8985), and without one after its retransmission timeout.
     */
    private long waitForRetransmission(Chunk chunk, BlockingQueue<Chunk> laterChunks) {
        int segmentCount = Math.ceilDiv(chunk.bytes().length, SEGMENT_BYTES);
        long detectionNs = siteDelayNs * 5 / 2;
        if (hasLoss(segmentCount - 1)) {
            return detectionNs;
        }
        if (!hasLoss(1)) {
            return 0;
        }
        long timeoutNs = MIN_RETRANSMISSION_TIMEOUT_NS + 2 * siteDelayNs;
        while (laterChunks.isEmpty() && System.nanoTime() - chunk.readNs() < timeoutNs) {
            LockSupport.parkNanos(SEGMENT_POLL_INTERVAL_NS);
        }
        Chunk next = laterChunks.peek();
        return next == null ? timeoutNs : Math.min(timeoutNs, next.readNs() - chunk.readNs() + detectionNs);
    }

    private boolean hasLoss(int segmentCount) {
        return ThreadLocalRandom.current().nextDouble() >= Math.pow(1 - lossProbability, segmentCount);
    }

    private long computeRemainingNs(Chunk chunk, Direction direction, long fixedDelayNs) {
        long delayNs = fixedDelayNs + TimeUnit.MILLISECONDS.toNanos(delaysMs.getOrDefault(direction, 0L));
        return delayNs - (System.nanoTime() - chunk.readNs());
    }

    public static int getSite(String processName) {
        return Integer.parseInt(processName.replaceAll("\\D", "")) % SITE_COUNT;
    }

    /** Delays what each of {@code senders} sends to each of {@code receivers}. */
    public void setDelay(List<String> senders, List<String> receivers, long delayMs) {
        senders.forEach(
                sender -> receivers.forEach(receiver -> delaysMs.put(new Direction(sender, receiver), delayMs)));
    }

    /** Delays everything that {@code process} sends and receives. */
    public void delayProcess(String process, long delayMs) {
        directions.stream()
                .filter(direction -> direction.sender().equals(process)
                        || direction.receiver().equals(process))
                .forEach(direction -> delaysMs.put(direction, delayMs));
    }

    /** Separates the site of {@code process} from the other sites, and from the clients even if they are there. */
    public void isolateSite(String process) {
        directions.stream()
                .filter(direction -> leavesSite(direction, process))
                .forEach(direction -> delaysMs.put(direction, BLOCKED_MS));
    }

    /** Replaces all delays and isolations. Links that stay delayed deliver nothing meanwhile. */
    void replaceDelays(Map<String, Integer> delayMsByProcess, @Nullable String isolatedProcess) {
        for (Direction direction : directions) {
            long delayMs = (long) delayMsByProcess.getOrDefault(direction.sender(), 0)
                    + delayMsByProcess.getOrDefault(direction.receiver(), 0);
            delaysMs.put(
                    direction,
                    isolatedProcess != null && leavesSite(direction, isolatedProcess) ? BLOCKED_MS : delayMs);
        }
    }

    /** Returns the sorted names of the processes that have a proxied link. */
    Set<String> listProcesses() {
        return directions.stream()
                .map(Direction::sender)
                .filter(name -> !name.equals(ProxiedLinks.CLIENT_NAME))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static boolean leavesSite(Direction direction, String process) {
        Predicate<String> isInside =
                name -> getSite(name) == getSite(process) && !name.equals(ProxiedLinks.CLIENT_NAME);
        return isInside.test(direction.sender()) != isInside.test(direction.receiver());
    }

    /** Sets the share of the packets between sites that are lost, in each direction. */
    public void setLossPercent(double percent) {
        lossProbability = percent / 100;
    }

    /** Ends all delays and isolations. The held bytes are delivered, or with {@code dropsConnections} lost with their connections. */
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
