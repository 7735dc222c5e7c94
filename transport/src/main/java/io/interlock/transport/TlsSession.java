package io.interlock.transport;

import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;

/** Drives the {@link SSLEngine} of one connection on its event loop. The engine implements all of the protocol. */
final class TlsSession {
    /** Verifies certificates, so that many stations reconnecting do not delay the open connections of a loop. */
    private static final Executor HANDSHAKE_EXECUTOR = Executors.newFixedThreadPool(
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4),
            new DefaultThreadFactory("tls-handshake", true));

    private final SSLEngine engine;
    private final SocketBuffers buffers;
    private HandshakeStatus status;
    private boolean isEstablished;
    private boolean needsMoreInput;
    private boolean isTaskRunning;
    private boolean isReleased;

    TlsSession(SSLEngine engine, SocketBuffers buffers) throws SSLException {
        this.engine = engine;
        this.buffers = buffers;
        engine.beginHandshake();
        status = engine.getHandshakeStatus();
    }

    boolean isEstablished() {
        return isEstablished;
    }

    /** Returns true if the input of the last {@link #decryptRecord} held no complete record. */
    boolean needsMoreInput() {
        return needsMoreInput;
    }

    boolean hasControlOutput() {
        return status == HandshakeStatus.NEED_WRAP;
    }

    /** While this is true, another thread uses the engine, so nothing may be encrypted or decrypted. */
    boolean isTaskRunning() {
        return isTaskRunning;
    }

    Identity readPeerIdentity() throws SSLException {
        return MutualTls.readPeerIdentity(engine.getSession());
    }

    /** Consumes at most one record of {@code input}, and returns its plaintext, which can be empty. */
    ByteBuffer decryptRecord(ByteBuffer input) throws IOException {
        ByteBuffer plaintext = buffers.plaintextInput.clear();
        SSLEngineResult result = engine.unwrap(input, plaintext);
        if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
            throw new EOFException(SocketConnection.CLOSED_BY_PEER);
        }
        acceptResult(result);
        needsMoreInput = result.bytesConsumed() == 0 && !hasControlOutput() && status != HandshakeStatus.FINISHED;
        return plaintext.flip();
    }

    /** Moves frames from {@code queue} to {@code output}, for as long as another record fits. */
    void encryptFrames(SendQueue queue, ByteBuffer output) throws SSLException {
        while ((hasControlOutput() || !queue.isEmpty()) && output.remaining() >= SocketBuffers.MAX_RECORD_BYTES) {
            ByteBuffer plaintext = buffers.plaintextOutput.clear();
            if (!hasControlOutput()) {
                queue.drainTo(plaintext);
            }
            encryptRecord(plaintext.flip(), output);
        }
    }

    /** Returns pending handshake messages or an alert. */
    ByteBuffer takeControlOutput() throws SSLException {
        ByteBuffer output = buffers.socketOutput.clear();
        encryptRecord(buffers.plaintextOutput.limit(0), output);
        return output.flip();
    }

    /** Ends the output, and returns the alert that tells the peer. */
    ByteBuffer closeOutput() throws SSLException {
        engine.closeOutbound();
        return takeControlOutput();
    }

    /** If the handshake waits for a task, runs it on another thread, and then {@code continuation} on {@code loop}. */
    void startPendingTask(EventLoop loop, Runnable continuation) {
        if (status != HandshakeStatus.NEED_TASK || isTaskRunning) {
            return;
        }
        isTaskRunning = true;
        HANDSHAKE_EXECUTOR.execute(() -> {
            try {
                Runnable task = engine.getDelegatedTask();
                if (task != null) {
                    task.run();
                }
            } finally {
                loop.execute(() -> finishTask(continuation));
            }
        });
    }

    /** Frees the native memory of the engine as soon as no task uses it. */
    void releaseEngine() {
        isReleased = true;
        if (!isTaskRunning) {
            ReferenceCountUtil.release(engine);
        }
    }

    private void finishTask(Runnable continuation) {
        isTaskRunning = false;
        if (isReleased) {
            releaseEngine();
        } else {
            status = engine.getHandshakeStatus();
            continuation.run();
        }
    }

    private void encryptRecord(ByteBuffer plaintext, ByteBuffer output) throws SSLException {
        SSLEngineResult result = engine.wrap(plaintext, output);
        acceptResult(result);
        if (plaintext.hasRemaining() || (hasControlOutput() && result.bytesProduced() == 0)) {
            throw new SSLException("the TLS engine cannot encrypt in status " + result.getStatus());
        }
    }

    private void acceptResult(SSLEngineResult result) throws SSLException {
        if (result.getStatus() == SSLEngineResult.Status.BUFFER_OVERFLOW) {
            throw new SSLException("a TLS record exceeds the limit of " + SocketBuffers.MAX_RECORD_BYTES + " bytes");
        }
        status = result.getHandshakeStatus();
        isEstablished |= status == HandshakeStatus.FINISHED;
    }
}
