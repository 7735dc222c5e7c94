package io.interlock.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Finds free loopback ports outside the ephemeral range, so that no outgoing connection takes the port of a stopped
 * process. Ports come in aligned blocks whose first port stays bound, which keeps other clusters out of the block.
 */
public final class PortAllocator implements AutoCloseable {
    private static final int BLOCK_SIZE = 32;
    private static final int MIN_PORT = 10_240;
    private static final int MAX_PORT = 32_768;
    private static final int MAX_ATTEMPTS = 5_000;
    private static final int PREFERRED_MAX_PORT = Math.clamp(readFirstEphemeralPort(), MIN_PORT + BLOCK_SIZE, MAX_PORT);

    private final List<ServerSocket> reservations = new ArrayList<>();
    private final Set<Integer> allocatedBlocks = new HashSet<>();
    private int nextPort;
    private int blockEndPort;

    /** Returns the first of {@code count} consecutive free ports. */
    public int allocatePorts(int count) {
        for (int attempt = 0; nextPort + count > blockEndPort; attempt++) {
            try {
                // An ephemeral port is better than none.
                int endPort = attempt < MAX_ATTEMPTS / 2 ? PREFERRED_MAX_PORT : MAX_PORT;
                reserveFreeBlock(
                        BLOCK_SIZE * ThreadLocalRandom.current().nextInt(MIN_PORT / BLOCK_SIZE, endPort / BLOCK_SIZE));
            } catch (IOException e) {
                if (attempt == MAX_ATTEMPTS) {
                    throw new UncheckedIOException("no free loopback ports from " + MIN_PORT + " to " + MAX_PORT, e);
                }
            }
        }
        nextPort += count;
        return nextPort - count;
    }

    /** Returns {@code count} free ports, which need not be consecutive. */
    public List<Integer> allocatePortList(int count) {
        return Stream.generate(() -> allocatePorts(1)).limit(count).toList();
    }

    /** Reserves {@code count} ports of an earlier run again, or returns false if one of them is in use. */
    public boolean tryReservePorts(int basePort, int count) {
        int firstPort = basePort - basePort % BLOCK_SIZE;
        if (allocatedBlocks.contains(firstPort)) {
            return false;
        }
        try {
            if (reservations.stream().noneMatch(socket -> socket.getLocalPort() == firstPort)) {
                reservations.add(bindPort(firstPort));
            }
            checkPortsFree(basePort, count);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static int readFirstEphemeralPort() {
        try {
            String range = Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range"))
                    .getFirst();
            return Integer.parseInt(range.split("\\s", 2)[0]);
        } catch (IOException e) {
            return MAX_PORT;
        }
    }

    private static void checkPortsFree(int firstPort, int count) throws IOException {
        for (int port = firstPort; port < firstPort + count; port++) {
            bindPort(port).close();
        }
    }

    private void reserveFreeBlock(int firstPort) throws IOException {
        reservations.add(bindPort(firstPort));
        checkPortsFree(firstPort + 1, BLOCK_SIZE - 1);
        allocatedBlocks.add(firstPort);
        nextPort = firstPort + 1;
        blockEndPort = firstPort + BLOCK_SIZE;
    }

    private static ServerSocket bindPort(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }

    @Override
    public void close() {
        try {
            for (ServerSocket socket : reservations) {
                socket.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
