package io.interlock.core.state.log;

/**
 * How one gateway's stream of an IEC 104 station relates to the logged movements of {@code device}, so that the next leader
 * records each of them once.
 *
 * @param sequence the log has every movement that the stream {@code epoch} shows up to it
 * @param unreportedCount the number of logged movements that the stream has yet to show after {@code sequence}
 */
public record MovementCursor(
        String station, String device, String gateway, long epoch, long sequence, long unreportedCount) {}
