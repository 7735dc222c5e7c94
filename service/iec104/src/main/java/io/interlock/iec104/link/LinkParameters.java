package io.interlock.iec104.link;

import static io.interlock.core.Ranges.checkRange;

/**
 * The window sizes and timeouts of a connection, named as in the standard.
 *
 * @param k the maximum number of sent I-frames without an acknowledgement
 * @param w the number of received I-frames after which an acknowledgement is sent
 * @param t0Seconds the timeout for establishing a connection
 * @param t1Seconds the timeout for the acknowledgement of an I-frame or U-frame
 * @param t2Seconds the maximum delay of an acknowledgement
 * @param t3Seconds the idle time after which a test frame is sent
 */
public record LinkParameters(int k, int w, int t0Seconds, int t1Seconds, int t2Seconds, int t3Seconds) {
    public static final LinkParameters DEFAULT = new LinkParameters(12, 8, 30, 15, 10, 20);

    public LinkParameters {
        checkRange("k", k, 1, 32_767);
        checkRange("w", w, 1, k);
        checkRange("t0Seconds", t0Seconds, 1, 255);
        checkRange("t1Seconds", t1Seconds, 1, 255);
        checkRange("t2Seconds", t2Seconds, 1, t1Seconds - 1);
        checkRange("t3Seconds", t3Seconds, 1, 48 * 3600);
    }
}
