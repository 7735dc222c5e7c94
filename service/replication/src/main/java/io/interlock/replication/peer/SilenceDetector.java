package io.interlock.replication.peer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Detects a silent peer within a fraction of {@code leaderTimeoutMs}, from its keepalives. The timeout backs off to cover
 * the second longest gap that ended in the last minute, so the pauses of a busy host or a lossy link stop causing
 * elections, and one outlier does not slow the next takeover. Gaps in quick succession add up. All times are fast ticks; see journal/leader-takeover.md.
 */
final class SilenceDetector {
    private static final int MAX_MISSED_TICK_EXCESS = Ticks.MAX_SILENCE_FAST_TICKS + Ticks.MIN_SILENCE_FAST_TICKS;

    /** A peer that has not made up for its gaps within this time is slow. All of them then count as one outlier. */
    private static final int MAX_DISTURBANCE_TICKS = 4 * Ticks.MAX_SILENCE_FAST_TICKS;

    /** By length, the end of the last gap that was at least that long. */
    private final long[] lastGapEndTicks = new long[Ticks.MAX_SILENCE_FAST_TICKS];

    private final long[] previousGapEndTicks = new long[Ticks.MAX_SILENCE_FAST_TICKS];

    /** The gaps since {@link #missedTickExcess} was last 0. They raise the timeout only once it is 0 again. */
    private final List<Gap> pendingGaps = new ArrayList<>();

    private long disturbanceTicks;
    private long tickCount;
    private long observationEndTick;

    /** The recent excess of ticks without a keepalive over those with one. */
    private int missedTickExcess;

    private boolean isMostlySilent;
    private int silentTicks;

    private record Gap(int lengthTicks, long endTick) {}

    SilenceDetector() {
        restartObservation();
    }

    /** Uses the longest timeout until the peer has been observed for {@link Ticks#GAP_OBSERVATION_FAST_TICKS}. */
    void restartObservation() {
        observationEndTick = tickCount + Ticks.GAP_OBSERVATION_FAST_TICKS;
        long endTick = observationEndTick - Ticks.GAP_WINDOW_FAST_TICKS;
        Arrays.fill(lastGapEndTicks, endTick);
        Arrays.fill(previousGapEndTicks, endTick);
        isMostlySilent = false;
        silentTicks = 0;
    }

    void onFastTick() {
        tickCount++;
        missedTickExcess = Math.clamp(missedTickExcess + (silentTicks > 0 ? 1 : -1), 0, MAX_MISSED_TICK_EXCESS);
        isMostlySilent = missedTickExcess > Ticks.MIN_SILENCE_FAST_TICKS
                && !isObserving()
                && (isMostlySilent || missedTickExcess >= computeTimeoutTicks() + Ticks.MIN_SILENCE_FAST_TICKS);
        silentTicks++;
        disturbanceTicks = missedTickExcess == 0 ? 0 : disturbanceTicks + 1;
        if (missedTickExcess == 0) {
            pendingGaps.forEach(this::recordGap);
            pendingGaps.clear();
        }
    }

    /** A gap that even the longest timeout would not have covered is a failure, and does not raise the timeout. */
    void onInput() {
        if (silentTicks > 1 && silentTicks < Ticks.MAX_SILENCE_FAST_TICKS) {
            int lengthTicks = silentTicks;
            if (disturbanceTicks > MAX_DISTURBANCE_TICKS) {
                lengthTicks = pendingGaps.stream().mapToInt(Gap::lengthTicks).reduce(lengthTicks, Math::max);
                pendingGaps.clear();
            }
            pendingGaps.add(new Gap(lengthTicks, tickCount));
        }
        silentTicks = 0;
    }

    private void recordGap(Gap gap) {
        for (int gapTicks = 1; gapTicks <= gap.lengthTicks(); gapTicks++) {
            previousGapEndTicks[gapTicks] = lastGapEndTicks[gapTicks];
            lastGapEndTicks[gapTicks] = gap.endTick();
        }
    }

    /** Returns whether the timeout is the longest one only because the peer has not been observed for long enough. */
    boolean isObserving() {
        return tickCount < observationEndTick;
    }

    boolean isSilent() {
        return silentTicks >= Ticks.MIN_SILENCE_FAST_TICKS && (silentTicks >= computeTimeoutTicks() || isMostlySilent);
    }

    /** Returns whether the recent gaps together have exceeded the timeout, and the peer has not made up for them yet. */
    boolean isMostlySilent() {
        return isMostlySilent;
    }

    int computeTimeoutTicks() {
        int gapTicks = Ticks.MAX_SILENCE_FAST_TICKS - 1;
        while (gapTicks > 0 && tickCount - previousGapEndTicks[gapTicks] >= Ticks.GAP_WINDOW_FAST_TICKS) {
            gapTicks--;
        }
        return Math.clamp(gapTicks + 1 + gapTicks / 4, Ticks.MIN_SILENCE_FAST_TICKS, Ticks.MAX_SILENCE_FAST_TICKS);
    }
}
