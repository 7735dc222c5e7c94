package io.interlock.dnp3.link;

/**
 * A frame of the data link layer, without its start bytes, length and checksums.
 *
 * @param control the control octet: direction, primary bit, frame count bits and function
 */
public record DataLinkFrame(int control, int destination, int source, byte[] userData) {
    public static final int MAX_USER_DATA_BYTES = 250;

    /** Higher addresses are reserved, or are broadcasts. */
    public static final int MAX_ADDRESS = 0xFFEF;

    static final int FROM_MASTER = 0x80;
    static final int FRAME_COUNT_BIT = 0x20;

    // Each function includes the primary bit.
    static final int ACKNOWLEDGEMENT = 0x00;
    static final int NEGATIVE_ACKNOWLEDGEMENT = 0x01;
    static final int LINK_STATUS = 0x0B;
    static final int NOT_SUPPORTED = 0x0F;
    static final int RESET_LINK_STATES = 0x40;
    static final int TEST_LINK_STATES = 0x42;
    static final int CONFIRMED_USER_DATA = 0x43;
    static final int UNCONFIRMED_USER_DATA = 0x44;
    static final int REQUEST_LINK_STATUS = 0x49;

    private static final int PRIMARY_BIT = 0x40;
    private static final int FUNCTION_MASK = PRIMARY_BIT | 0x0F;
    private static final int MIN_BROADCAST_ADDRESS = 0xFFFD;

    public boolean isBroadcast() {
        return destination >= MIN_BROADCAST_ADDRESS;
    }

    /** Returns true for the answer to {@link FragmentChannel#requestLinkStatus}. */
    public boolean isLinkStatus() {
        return getFunction() == LINK_STATUS || getFunction() == NOT_SUPPORTED;
    }

    int getFunction() {
        return control & FUNCTION_MASK;
    }

    boolean isPrimary() {
        return (control & PRIMARY_BIT) != 0;
    }

    boolean hasFrameCountBit() {
        return (control & FRAME_COUNT_BIT) != 0;
    }
}
