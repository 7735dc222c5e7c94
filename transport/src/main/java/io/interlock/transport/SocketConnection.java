package io.interlock.transport;

import static java.nio.channels.SelectionKey.OP_CONNECT;
import static java.nio.channels.SelectionKey.OP_READ;
import static java.nio.channels.SelectionKey.OP_WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A framed TCP connection, with or without TLS. Its handler also gets {@code onClose} if it never opened.
 *
 * <p>It uses no Netty channel pipeline: with thousands of connections, each object that a frame passes is a cache
 * miss. journal/gateway-transport.md compares the two.
 */
final class SocketConnection extends SelectorHandle<SocketChannel> implements Connection {
    static final String CLOSED_BY_PEER = "closed by the peer";

    private static final Logger LOGGER = LoggerFactory.getLogger(SocketConnection.class);
    private static final int CONNECT_TIMEOUT_SECONDS = 2;
    private static final int HANDSHAKE_TIMEOUT_SECONDS = 30;
    private static final long MIN_SEND_QUEUE_LIMIT_BYTES = 1 << 20;
    private static final long LOW_WATERMARK_BYTES = 256 << 10;
    private static final long HIGH_WATERMARK_BYTES = 512 << 10;

    /** After this many reads or writes, the loop serves its other connections and tasks. */
    private static final int MAX_CONSECUTIVE_CALLS = 16;

    private final Framing framing;
    private final ConnectionHandler handler;
    private final @Nullable MutualTls tlsContext;
    private final SocketStream stream;
    private final FrameDecoder decoder;
    private final SendQueue sendQueue;
    private @Nullable TlsSession tls;
    /** Null for an accepted connection. */
    private @Nullable Identity expectedPeer;

    private @Nullable Identity peer;
    private Cancellable timeout = () -> {};
    private String errorPrefix = "";
    private boolean wasOpened;
    private boolean isClosed;
    private boolean isReading = true;
    private boolean isCongested;
    private boolean isFlushScheduled;

    private interface IoAction {
        void run() throws IOException;
    }

    SocketConnection(
            NettyEventLoop loop,
            SocketChannel channel,
            @Nullable MutualTls tlsContext,
            Framing framing,
            ConnectionHandler handler) {
        super(loop, channel);
        this.tlsContext = tlsContext;
        this.framing = framing;
        this.handler = handler;
        stream = new SocketStream(channel);
        decoder = new FrameDecoder(framing);
        sendQueue = new SendQueue(framing);
    }

    void startAccepted() {
        runOrClose(() -> {
            registerChannel();
            startSession();
        });
    }

    /** Connects to {@code address}. The reason for a failure to do so starts with {@code connectErrorPrefix}. */
    void startConnecting(InetSocketAddress address, Identity expectedPeer, String connectErrorPrefix) {
        this.expectedPeer = expectedPeer;
        startPhase(connectErrorPrefix, CONNECT_TIMEOUT_SECONDS);
        runOrClose(() -> {
            registerChannel();
            if (channel.connect(address)) {
                startSession();
            } else {
                setInterest(OP_CONNECT, true);
            }
        });
    }

    @Override
    public @Nullable Identity getPeer() {
        return peer;
    }

    @Override
    public void send(byte[] payload) {
        if (isClosed) {
            return;
        }
        long queueLimitBytes = Math.max(MIN_SEND_QUEUE_LIMIT_BYTES, 2L * framing.maxPayloadBytes());
        if (payload.length > framing.maxPayloadBytes()) {
            close(framing.describeOversizedFrame(payload.length));
        } else if (sendQueue.getSizeBytes() - LOW_WATERMARK_BYTES > queueLimitBytes) {
            close("send queue exceeds the limit of " + queueLimitBytes + " bytes");
        } else {
            sendQueue.addPayload(payload);
            isCongested |= sendQueue.getSizeBytes() > HIGH_WATERMARK_BYTES;
            if (!isFlushScheduled) {
                isFlushScheduled = true;
                loop.execute(() -> runOrClose(this::flushQueue));
            }
        }
    }

    @Override
    public boolean isWritable() {
        return !isClosed && !isCongested;
    }

    @Override
    public void setReading(boolean isReading) {
        this.isReading = isReading;
        setInterest(OP_READ, canRead());
    }

    @Override
    public void close() {
        close("the event loop is stopping");
    }

    @Override
    public void close(String reason) {
        if (isClosed) {
            return;
        }
        isClosed = true;
        timeout.cancel();
        try {
            if (wasOpened && writeFrames() && tls != null) {
                stream.writeBytes(tls.closeOutput());
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot flush {}", channel, e);
        } finally {
            sendQueue.clear();
            closeChannel();
            if (tls != null) {
                tls.releaseEngine();
            }
            loop.execute(() -> handler.onClose(reason));
        }
    }

    @Override
    void onReady(int readyOperations) {
        runOrClose(() -> {
            if ((readyOperations & OP_CONNECT) != 0 && channel.finishConnect()) {
                setInterest(OP_CONNECT, false);
                startSession();
            }
            if ((readyOperations & OP_WRITE) != 0) {
                flushQueue();
            }
            if ((readyOperations & OP_READ) != 0 && canRead() && wasOpened) {
                notifyReadable();
            }
            if ((readyOperations & OP_READ) != 0 && canRead()) {
                readSocket();
            }
        });
    }

    private void startPhase(String phaseErrorPrefix, int timeoutSeconds) {
        errorPrefix = phaseErrorPrefix;
        timeout.cancel();
        timeout = loop.schedule(
                TimeUnit.SECONDS.toNanos(timeoutSeconds),
                () -> close(phaseErrorPrefix + "timed out after " + timeoutSeconds + " s"));
    }

    private void startSession() throws IOException {
        stream.configureSocket();
        if (tlsContext == null) {
            notifyOpen();
        } else {
            startPhase("TLS handshake failed: ", HANDSHAKE_TIMEOUT_SECONDS);
            tls = new TlsSession(tlsContext.createEngine(expectedPeer != null), loop.getBuffers());
            advanceHandshake(tls);
        }
        setInterest(OP_READ, canRead());
    }

    private void advanceHandshake(TlsSession session) throws IOException {
        while (session.hasControlOutput()) {
            setInterest(OP_WRITE, !stream.writeBytes(session.takeControlOutput()) || isFlushScheduled);
        }
        session.startPendingTask(loop, () -> runOrClose(this::readSocket));
        if (session.isEstablished() && !wasOpened) {
            peer = session.readPeerIdentity();
            if (expectedPeer != null && !expectedPeer.equals(peer)) {
                close("the peer is " + peer + ", expected " + expectedPeer);
            } else {
                notifyOpen();
            }
        }
    }

    private void notifyOpen() {
        timeout.cancel();
        errorPrefix = "";
        wasOpened = true;
        handler.onOpen(this);
    }

    private void notifyReadable() throws IOException {
        long queuedBytes = sendQueue.getSizeBytes();
        handler.onReadable();
        if (sendQueue.getSizeBytes() > queuedBytes) {
            writeFrames();
        }
    }

    private boolean canRead() {
        return isReading && !isClosed && (tls == null || !tls.isTaskRunning());
    }

    private void readSocket() throws IOException {
        ByteBuffer input = loop.getBuffers().socketInput;
        int callCount = 0;
        do {
            boolean hasEnded = !stream.readBytes(input);
            if (tls == null) {
                deliverFrames(input);
            } else {
                decryptInput(tls, input);
            }
            // Records that wait for a handshake task precede the end of the stream, which the next read reports again.
            if (hasEnded && (tls == null || !tls.isTaskRunning())) {
                throw new EOFException(CLOSED_BY_PEER);
            }
        } while (input.limit() == input.capacity() && canRead() && ++callCount < MAX_CONSECUTIVE_CALLS);
        setInterest(OP_READ, canRead());
    }

    private void decryptInput(TlsSession session, ByteBuffer input) throws IOException {
        do {
            ByteBuffer plaintext = session.decryptRecord(input);
            advanceHandshake(session);
            deliverFrames(plaintext);
        } while (input.hasRemaining() && !isClosed && !session.needsMoreInput() && !session.isTaskRunning());
        stream.unreadBytes(input);
    }

    private void deliverFrames(ByteBuffer input) throws IOException {
        while (input.hasRemaining() && !isClosed) {
            if (!wasOpened) {
                throw new IOException("data arrived before the handshake was complete");
            }
            byte[] payload = decoder.decodeFrame(input);
            if (payload != null) {
                handler.onFrame(payload);
            }
        }
    }

    private void flushQueue() throws IOException {
        isFlushScheduled = !writeFrames();
        setInterest(OP_WRITE, isFlushScheduled);
        if (isCongested && sendQueue.getSizeBytes() < LOW_WATERMARK_BYTES) {
            isCongested = false;
            handler.onWritable();
        }
    }

    /** Returns true if nothing remains to be written. */
    private boolean writeFrames() throws IOException {
        boolean isWritten = stream.flushBytes();
        for (int callCount = 0; isWritten && !sendQueue.isEmpty() && callCount < MAX_CONSECUTIVE_CALLS; callCount++) {
            ByteBuffer output = loop.getBuffers().socketOutput.clear();
            if (tls == null) {
                sendQueue.drainTo(output);
            } else {
                tls.encryptFrames(sendQueue, output);
            }
            isWritten = stream.writeBytes(output.flip());
        }
        return isWritten && sendQueue.isEmpty();
    }

    private void runOrClose(IoAction action) {
        if (isClosed) {
            return;
        }
        try {
            action.run();
        } catch (IOException | RuntimeException | Error e) {
            if (e instanceof Error) {
                NettyEventLoop.reportUncaught(e);
            }
            LOGGER.debug("Closing {}", channel, e);
            close(errorPrefix + describeError(e));
        }
    }

    static String describeError(Throwable error) {
        return Objects.requireNonNullElseGet(error.getMessage(), error::toString);
    }
}
