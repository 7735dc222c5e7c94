package io.interlock.dnp3.link;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges application fragments between two link addresses. A connection has one channel for each outstation. It sends only
 * unconfirmed frames, because TCP repeats what is lost, but it acknowledges a peer's confirmed ones. It has no clock or socket.
 */
public final class FragmentChannel {
    /** Four times the size that every master must accept. */
    public static final int MAX_FRAGMENT_BYTES = 8192;

    private static final byte[] NO_USER_DATA = {};

    private final boolean isMaster;
    private final int localAddress;
    private final int remoteAddress;
    private final Consumer<byte[]> byteSender;
    private final TransportFunction transport = new TransportFunction();
    private boolean isReset;
    private boolean expectsFrameCountBit;

    private FragmentChannel(boolean isMaster, int localAddress, int remoteAddress, Consumer<byte[]> byteSender) {
        this.isMaster = isMaster;
        this.localAddress = localAddress;
        this.remoteAddress = remoteAddress;
        this.byteSender = byteSender;
    }

    public static FragmentChannel createMasterEnd(
            int masterAddress, int outstationAddress, Consumer<byte[]> byteSender) {
        return new FragmentChannel(true, masterAddress, outstationAddress, byteSender);
    }

    public static FragmentChannel createOutstationEnd(
            int masterAddress, int outstationAddress, Consumer<byte[]> byteSender) {
        return new FragmentChannel(false, outstationAddress, masterAddress, byteSender);
    }

    /** Returns true if {@code frame} has this channel's addresses, which a broadcast has not. */
    public boolean acceptsFrame(DataLinkFrame frame) {
        return frame.destination() == localAddress && frame.source() == remoteAddress;
    }

    public void sendFragment(byte[] fragment) {
        transport.splitFragment(fragment).forEach(segment -> sendFrame(DataLinkFrame.UNCONFIRMED_USER_DATA, segment));
    }

    /** Sends a keepalive, which the peer answers without its application layer. */
    public void requestLinkStatus() {
        sendFrame(DataLinkFrame.REQUEST_LINK_STATUS, NO_USER_DATA);
    }

    /** Call it when frames may be lost. A peer that starts each fragment with the same sequence number would otherwise get two of them joined. */
    public void discardPartialFragment() {
        transport.discardPartialFragment();
    }

    /** Answers a frame that this channel accepts, and returns the fragment that it completes. */
    public byte @Nullable [] receiveFrame(DataLinkFrame frame) {
        if (!frame.isPrimary()) {
            return null;
        }
        switch (frame.getFunction()) {
            case DataLinkFrame.UNCONFIRMED_USER_DATA -> {
                return transport.joinSegment(frame.userData());
            }
            case DataLinkFrame.CONFIRMED_USER_DATA -> {
                return acknowledgeFrame(frame) ? transport.joinSegment(frame.userData()) : null;
            }
            case DataLinkFrame.TEST_LINK_STATES -> acknowledgeFrame(frame);
            case DataLinkFrame.RESET_LINK_STATES -> {
                isReset = true;
                expectsFrameCountBit = true;
                sendFrame(DataLinkFrame.ACKNOWLEDGEMENT, NO_USER_DATA);
            }
            case DataLinkFrame.REQUEST_LINK_STATUS -> sendFrame(DataLinkFrame.LINK_STATUS, NO_USER_DATA);
            default -> sendFrame(DataLinkFrame.NOT_SUPPORTED, NO_USER_DATA);
        }
        return null;
    }

    /** Returns true if {@code frame} is no repetition. Before a reset that cannot be known, and the peer is asked for one. */
    private boolean acknowledgeFrame(DataLinkFrame frame) {
        sendFrame(isReset ? DataLinkFrame.ACKNOWLEDGEMENT : DataLinkFrame.NEGATIVE_ACKNOWLEDGEMENT, NO_USER_DATA);
        boolean isNew = isReset && frame.hasFrameCountBit() == expectsFrameCountBit;
        expectsFrameCountBit ^= isNew;
        return isNew;
    }

    private void sendFrame(int function, byte[] userData) {
        int control = function | (isMaster ? DataLinkFrame.FROM_MASTER : 0);
        byteSender.accept(DataLinkCodec.encodeFrame(new DataLinkFrame(control, remoteAddress, localAddress, userData)));
    }
}
