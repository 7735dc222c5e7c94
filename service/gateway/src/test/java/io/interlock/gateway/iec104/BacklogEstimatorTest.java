package io.interlock.gateway.iec104;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.asdu.TimeTag;
import io.interlock.iec104.link.LinkParameters;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BacklogEstimatorTest {
    private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
    private static final int POLL_INTERVAL_MS = 500;

    private long nowMs;
    private final BacklogEstimator estimator = new BacklogEstimator(
            () -> TimeTag.encodeInstant(START.plusMillis(nowMs), ZoneOffset.UTC), LinkParameters.DEFAULT, 0);

    @ParameterizedTest
    @ValueSource(longs = {0, -3_600_000, 3_600_000})
    void findsAGrowingDelayWhateverTheStationClock(long clockErrorMs) {
        assertThat(runPolls(4, 5, 10, timeMs -> timeMs + clockErrorMs)).isZero();

        long startMs = nowMs;
        assertThat(runPolls(9, 5, 10, timeMs -> startMs + (timeMs - startMs) / 4 + clockErrorMs))
                .isBetween(2_900L, 3_100L);

        assertThat(runPolls(2, 5, 10, timeMs -> timeMs + clockErrorMs)).isZero();
    }

    @Test
    void findsABacklogFromBeforeTheConnection() {
        assertThat(runPolls(4, 300, 25, timeMs -> timeMs - 30_000)).isGreaterThan(29_000);
    }

    /** The steps fall between two polls, and are shorter or longer than their interval. */
    @ParameterizedTest
    @ValueSource(longs = {150, 400, 60_000})
    void clockThatIsSetBackIsNoBacklog(long stepMs) {
        runPolls(2, 5, 10, timeMs -> timeMs);

        assertThat(runPolls(20, 5, 10, timeMs -> timeMs - (timeMs + 750) / 2_000 * stepMs))
                .isZero();
    }

    @Test
    void clockThatRunsSlowIsNoBacklog() {
        assertThat(runPolls(4_000, 5, 50, timeMs -> timeMs - timeMs / 2_000)).isZero();
    }

    @Test
    void quietPollEndsABacklog() {
        assertThat(runPolls(4, 300, 25, timeMs -> timeMs - 30_000)).isPositive();

        assertThat(runPolls(3, 5, Integer.MAX_VALUE, null)).isZero();
    }

    @Test
    void untaggedEventsAreBehindWhileTheyFillTheWindow() {
        assertThat(runPolls(4, 5, 3, null)).isZero();
        assertThat(runPolls(6, 300, 25, null)).isBetween(5L * POLL_INTERVAL_MS, 6L * POLL_INTERVAL_MS);
        assertThat(runPolls(2, 300, 250, null)).isZero();
    }

    @Test
    void delayedRepliesAreNoSaturation() {
        assertThat(runPolls(6, 450, 5, null)).isZero();
    }

    /** Returns by how much the events are behind the last poll. {@code toTagMs} maps the arrival to the tag, or is null for no tags. */
    private long runPolls(int pollCount, int roundTripMs, int eventIntervalMs, @Nullable LongUnaryOperator toTagMs) {
        long backlogMs = 0;
        for (long endMs = nowMs + (long) pollCount * POLL_INTERVAL_MS; nowMs < endMs; ) {
            nowMs++;
            if (nowMs % eventIntervalMs == 0) {
                estimator.recordEvent(
                        toTagMs == null ? null : createEvent(toTagMs.applyAsLong(nowMs)), MILLISECONDS.toNanos(nowMs));
            }
            if (nowMs % POLL_INTERVAL_MS == roundTripMs) {
                long sendTimeNs = MILLISECONDS.toNanos(nowMs - roundTripMs);
                Long completeTimeNs = estimator.estimateCompleteTimeNs(sendTimeNs, MILLISECONDS.toNanos(nowMs));
                backlogMs = completeTimeNs == null ? 0 : NANOSECONDS.toMillis(sendTimeNs - completeTimeNs);
            }
        }
        return backlogMs;
    }

    private static @Nullable Asdu createEvent(long tagMs) {
        long tag = TimeTag.encodeInstant(START.plusMillis(tagMs), ZoneOffset.UTC);
        String tagBytes = HexFormat.of().toHexDigits(Long.reverseBytes(tag)).substring(0, 14);
        return AsduCodec.decodeAsdu(HexFormat.of().parseHex("1f010300050001000001" + tagBytes));
    }
}
