package io.interlock.transport;

/**
 * Loopback ports for tests that must know an address before they listen on it. Each stays reserved until this JVM ends,
 * whereas the kernel may give a released ephemeral port to another process.
 */
public final class TestPorts {
    private static final PortAllocator ALLOCATOR = new PortAllocator();

    private TestPorts() {}

    public static synchronized int findFreePort() {
        return ALLOCATOR.allocatePorts(1);
    }
}
