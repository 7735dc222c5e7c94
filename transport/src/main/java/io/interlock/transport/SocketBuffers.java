package io.interlock.transport;

import java.nio.ByteBuffer;

/**
 * The scratch buffers that all connections of one event loop share, so that they stay in the processor's cache. A
 * connection copies what it must keep beyond the current read or write. Input and output are separate, because a
 * handler can close, and so flush, a connection during a read.
 */
final class SocketBuffers {
    /** Exceeds the size of any TLS record. */
    static final int MAX_RECORD_BYTES = 32 << 10;

    /** Every TLS provider fits this much plaintext into one record. */
    private static final int RECORD_PLAINTEXT_BYTES = 16_000;

    final ByteBuffer socketInput = ByteBuffer.allocateDirect(2 * MAX_RECORD_BYTES);
    final ByteBuffer socketOutput = ByteBuffer.allocateDirect(3 * MAX_RECORD_BYTES);
    final ByteBuffer plaintextInput = ByteBuffer.allocateDirect(MAX_RECORD_BYTES);
    final ByteBuffer plaintextOutput = ByteBuffer.allocateDirect(RECORD_PLAINTEXT_BYTES);
}
