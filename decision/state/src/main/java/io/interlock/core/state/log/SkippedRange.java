package io.interlock.core.state.log;

import io.interlock.core.model.Position;
import java.util.List;
import java.util.Map;

/**
 * The part of a station link's stream {@code epoch}, after {@code sequence} and up to {@code endSequence}, that a snapshot
 * has skipped and no gateway has delivered since.
 *
 * @param initialPositions by switch, its known position before the snapshot
 * @param departedSwitches those that are not in their initial position at {@code sequence}
 */
public record SkippedRange(
        String station,
        long epoch,
        long sequence,
        long endSequence,
        Map<String, Position> initialPositions,
        List<String> departedSwitches) {}
