package io.interlock.iec104.link;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.transport.Framing;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HexFormat;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One end of an IEC 60870-5-104 connection (the APCI): sequence numbers, the windows k and w, the timers t1 to t3 and
 * the start and stop of data transfer. It has no clock or socket. A protocol violation or an expired t1 throws {@link
 * InvalidInputException}, after which the caller must close the connection.
 */
public final class LinkLayer {
    private static final int CONTROL_BYTES = 4;
    public static final Framing FRAMING = new Framing(0x68, 1, CONTROL_BYTES + AsduCodec.MAX_BYTES);

    private static final int SEQUENCE_MASK = 0x7FFF;
    private static final int MAX_QUEUED_ASDUS = 4096;
    private static final int S_FRAME = 0x01;
    private static final int STARTDT_ACT = 0x07;
    private static final int STARTDT_CON = 0x0B;
    private static final int STOPDT_ACT = 0x13;
    private static final int STOPDT_CON = 0x23;
    private static final int TESTFR_ACT = 0x43;
    private static final int TESTFR_CON = 0x83;

    private final Role role;
    private final LinkParameters parameters;
    private final Consumer<byte[]> frameSender;
    private final Deque<byte[]> queuedAsdus = new ArrayDeque<>();
    private final Deque<Long> unacknowledgedSendTimesNs = new ArrayDeque<>();
    private final Deque<Long> unacknowledgedReceiveTimesNs = new ArrayDeque<>();
    private TransferState state = TransferState.STOPPED;
    private int sendSequence;
    private int receiveSequence;
    private long receivedCount;
    private long acknowledgedCount;
    private long acknowledgementLimit = Long.MAX_VALUE;
    private long lastReceiveNs;
    private long startSentNs;
    private long testSentNs;
    private boolean isTestOutstanding;
    private boolean hasReceivedAsdu;
    private boolean isFirstNumberSkipped;

    /** The controlling end dials and starts data transfer; the controlled end is the station. */
    public enum Role {
        CONTROLLING,
        CONTROLLED
    }

    private enum TransferState {
        STOPPED,
        STARTING,
        STARTED,
        STOPPING
    }

    public LinkLayer(Role role, LinkParameters parameters, Consumer<byte[]> frameSender, long nowNs) {
        this.role = role;
        this.parameters = parameters;
        this.frameSender = frameSender;
        this.lastReceiveNs = nowNs;
    }

    /** Numbers the first I-frame 1, as some stations do. Call it before any frame. */
    public void skipSendSequenceNumber() {
        sendSequence = 1;
        isFirstNumberSkipped = true;
    }

    /** Sends STARTDT, unless it was sent before. */
    public void startTransfer(long nowNs) {
        if (state == TransferState.STOPPED) {
            state = TransferState.STARTING;
            startSentNs = nowNs;
            sendControlFrame(STARTDT_ACT);
        }
    }

    /** Sends TESTFR, unless one is outstanding. */
    public void sendTestFrame(long nowNs) {
        if (!isTestOutstanding) {
            isTestOutstanding = true;
            testSentNs = nowNs;
            sendControlFrame(TESTFR_ACT);
        }
    }

    public boolean isTestOutstanding() {
        return isTestOutstanding;
    }

    public static boolean isStartRequest(byte[] frame) {
        return frame.length == CONTROL_BYTES && readWord(frame, 0) == STARTDT_ACT;
    }

    public boolean isStarted() {
        return state == TransferState.STARTED;
    }

    /** Returns true if {@link #sendAsdu} would transmit at once. */
    public boolean isWindowOpen() {
        return isStarted() && unacknowledgedSendTimesNs.size() < parameters.k();
    }

    /** Returns the number of transmitted I-frames that the peer has not acknowledged. */
    public int getUnacknowledgedCount() {
        return unacknowledgedSendTimesNs.size();
    }

    /** Returns the number of transmitted I-frames that the peer has acknowledged. */
    public long getAcknowledgedCount() {
        return acknowledgedCount;
    }

    /** Returns whether this connection has received w I-frames, which may fill the window of the other side. */
    public boolean hasReceivedWindow() {
        return receivedCount >= parameters.w();
    }

    /** Returns the number of I-frames that were received on this connection. */
    public long getReceivedCount() {
        return receivedCount;
    }

    /** Returns true if w received I-frames are unacknowledged, so that the peer's window may be about to close. */
    public boolean isAcknowledgementDue() {
        return unacknowledgedReceiveTimesNs.size() >= parameters.w();
    }

    /** Acknowledges only the first {@code frameCount} I-frames of the connection, and later ones when their t2 expires. */
    public void limitAcknowledgement(long frameCount) {
        acknowledgementLimit = frameCount;
        if (isAcknowledgementDue()) {
            sendAcknowledgement();
        }
    }

    /** Transmits {@code asdu}, or queues it until the window opens. */
    public void sendAsdu(byte[] asdu, long nowNs) {
        if (queuedAsdus.size() >= MAX_QUEUED_ASDUS) {
            throw new InvalidInputException(
                    "more than " + MAX_QUEUED_ASDUS + " ASDUs wait for the peer's acknowledgement");
        }
        queuedAsdus.add(asdu);
        sendQueuedAsdus(nowNs);
    }

    /** Processes one frame, and returns its ASDU if it is an I-frame. */
    public byte @Nullable [] receiveFrame(byte[] frame, long nowNs) {
        if (frame.length < CONTROL_BYTES) {
            throw new InvalidInputException(
                    "a frame has " + frame.length + " bytes, expected at least " + CONTROL_BYTES);
        }
        lastReceiveNs = nowNs;
        int firstWord = readWord(frame, 0);
        int secondWord = readWord(frame, 2);
        boolean isInformationFrame = (firstWord & 1) == 0;
        if (isInformationFrame != (frame.length > CONTROL_BYTES) || (secondWord & 1) != 0) {
            throw createControlFieldError(frame);
        }
        if (isInformationFrame) {
            acceptSendSequence(firstWord >>> 1, nowNs);
        }
        if (isInformationFrame || firstWord == S_FRAME) {
            acceptAcknowledgement(secondWord >>> 1, nowNs);
        } else if (secondWord != 0 || !acceptControlFunction(firstWord)) {
            throw createControlFieldError(frame);
        }
        if (isAcknowledgementDue()) {
            sendAcknowledgement();
        }
        if (state == TransferState.STOPPING && unacknowledgedSendTimesNs.isEmpty()) {
            state = TransferState.STOPPED;
            sendControlFrame(STOPDT_CON);
        }
        return isInformationFrame ? Arrays.copyOfRange(frame, CONTROL_BYTES, frame.length) : null;
    }

    /** Call it several times a second. */
    public void checkTimers(long nowNs) {
        if (!unacknowledgedSendTimesNs.isEmpty()) {
            checkAcknowledgementTimeout("an I-frame", nowNs - unacknowledgedSendTimesNs.getFirst());
        }
        if (state == TransferState.STARTING) {
            checkAcknowledgementTimeout("STARTDT", nowNs - startSentNs);
        }
        if (isTestOutstanding) {
            checkAcknowledgementTimeout("TESTFR", nowNs - testSentNs);
        } else if (nowNs - lastReceiveNs >= SECONDS.toNanos(parameters.t3Seconds())) {
            sendTestFrame(nowNs);
        }
        boolean isT2Expired = false;
        while (!unacknowledgedReceiveTimesNs.isEmpty()
                && nowNs - unacknowledgedReceiveTimesNs.getFirst() >= SECONDS.toNanos(parameters.t2Seconds())) {
            unacknowledgedReceiveTimesNs.removeFirst();
            isT2Expired = true;
        }
        if (isT2Expired) {
            frameSender.accept(createFrame(S_FRAME, advanceAcknowledgement() << 1, 0));
        }
    }

    private void checkAcknowledgementTimeout(String frameName, long elapsedNs) {
        if (elapsedNs >= SECONDS.toNanos(parameters.t1Seconds())) {
            throw new InvalidInputException(
                    frameName + " was not acknowledged within t1 = " + parameters.t1Seconds() + " s");
        }
    }

    private void acceptSendSequence(int sequence, long nowNs) {
        if (!isStarted()) {
            throw new InvalidInputException("an I-frame arrived while data transfer is " + state);
        }
        // Some stations number their first I-frame 1.
        if (!hasReceivedAsdu && sequence == 1 && role == Role.CONTROLLING) {
            receiveSequence = sequence;
        }
        hasReceivedAsdu = true;
        if (sequence != receiveSequence) {
            throw new InvalidInputException(
                    "the send sequence number is " + sequence + ", expected " + receiveSequence);
        }
        receiveSequence = (receiveSequence + 1) & SEQUENCE_MASK;
        receivedCount++;
        unacknowledgedReceiveTimesNs.add(nowNs);
    }

    private void acceptAcknowledgement(int sequence, long nowNs) {
        if (isFirstNumberSkipped && sequence == 0) {
            return;
        }
        isFirstNumberSkipped = false;
        int remainingCount = (sendSequence - sequence) & SEQUENCE_MASK;
        if (remainingCount > unacknowledgedSendTimesNs.size()) {
            throw new InvalidInputException("the receive sequence number is " + sequence + ", expected "
                    + ((sendSequence - unacknowledgedSendTimesNs.size()) & SEQUENCE_MASK) + " to " + sendSequence);
        }
        while (unacknowledgedSendTimesNs.size() > remainingCount) {
            unacknowledgedSendTimesNs.removeFirst();
            acknowledgedCount++;
        }
        sendQueuedAsdus(nowNs);
    }

    /** Returns false if {@code function} is not a U-frame that this end can receive in its role and state. */
    private boolean acceptControlFunction(int function) {
        if (function == TESTFR_ACT) {
            sendControlFrame(TESTFR_CON);
        } else if (function == TESTFR_CON) {
            isTestOutstanding = false;
        } else if (function == STARTDT_CON && state == TransferState.STARTING) {
            state = TransferState.STARTED;
        } else if (function == STARTDT_ACT && role == Role.CONTROLLED) {
            state = TransferState.STARTED;
            sendControlFrame(STARTDT_CON);
        } else if (function == STOPDT_ACT && role == Role.CONTROLLED) {
            state = TransferState.STOPPING;
            queuedAsdus.clear();
            sendAcknowledgement();
        } else {
            return false;
        }
        return true;
    }

    private void sendQueuedAsdus(long nowNs) {
        while (isWindowOpen() && !queuedAsdus.isEmpty()) {
            byte[] asdu = queuedAsdus.removeFirst();
            byte[] frame = createFrame(sendSequence << 1, advanceAcknowledgement() << 1, asdu.length);
            System.arraycopy(asdu, 0, frame, CONTROL_BYTES, asdu.length);
            sendSequence = (sendSequence + 1) & SEQUENCE_MASK;
            unacknowledgedSendTimesNs.add(nowNs);
            frameSender.accept(frame);
        }
    }

    private void sendAcknowledgement() {
        if (canAcknowledgeFrame()) {
            frameSender.accept(createFrame(S_FRAME, advanceAcknowledgement() << 1, 0));
        }
    }

    private boolean canAcknowledgeFrame() {
        return !unacknowledgedReceiveTimesNs.isEmpty()
                && receivedCount - unacknowledgedReceiveTimesNs.size() < acknowledgementLimit;
    }

    /** Marks the I-frames up to the limit as acknowledged, and returns the receive sequence number that says so. */
    private int advanceAcknowledgement() {
        while (canAcknowledgeFrame()) {
            unacknowledgedReceiveTimesNs.removeFirst();
        }
        return (receiveSequence - unacknowledgedReceiveTimesNs.size()) & SEQUENCE_MASK;
    }

    private void sendControlFrame(int function) {
        frameSender.accept(createFrame(function, 0, 0));
    }

    private static byte[] createFrame(int firstWord, int secondWord, int asduLength) {
        byte[] frame = new byte[CONTROL_BYTES + asduLength];
        frame[0] = (byte) firstWord;
        frame[1] = (byte) (firstWord >>> Byte.SIZE);
        frame[2] = (byte) secondWord;
        frame[3] = (byte) (secondWord >>> Byte.SIZE);
        return frame;
    }

    private static int readWord(byte[] frame, int offset) {
        return Byte.toUnsignedInt(frame[offset]) | (Byte.toUnsignedInt(frame[offset + 1]) << Byte.SIZE);
    }

    private InvalidInputException createControlFieldError(byte[] frame) {
        return new InvalidInputException("the control field " + HexFormat.of().formatHex(frame, 0, CONTROL_BYTES)
                + " is invalid in a frame of " + frame.length + " bytes while data transfer is " + state);
    }
}
