package io.interlock.faultharness.checker;

import static io.interlock.faultharness.checker.ScriptedRecord.toNanos;

import io.interlock.faultharness.recording.RecordedObservation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The fault lasts from second 10 to 20, so a station without a quarantine must be fresh by second 25. */
class QuarantineRecoveryTest {
    private final ScriptedRecord run = new ScriptedRecord();

    @TempDir
    Path directory;

    @BeforeEach
    void addFault() {
        run.addObservation(new RecordedObservation.HealedFault("a partition", toNanos(10), toNanos(20), true));
    }

    @ParameterizedTest
    @CsvSource({
        "STATION_WIDE_CACHE, A, 21, 27.9,",
        "LAGGING_IMAGE, A, 21, 27.9,",
        "STATION_WIDE_CACHE, A, 21, 28.1, RECOVERY",
        "LAGGING_IMAGE, A, 21, 28.1, RECOVERY",
        // The quarantine starts during the fault.
        "STATION_WIDE_CACHE, A, 19, 25.9,",
        "STATION_WIDE_CACHE, A, 19, 26.1, RECOVERY",
        "STATION_WIDE_CACHE, A, 11, 24.9,",
        "STATION_WIDE_CACHE, A, 11, 25.1, RECOVERY",
        // The new connection itself is due by second 25.
        "STATION_WIDE_CACHE, A, 24.9, 31.8,",
        "STATION_WIDE_CACHE, A, 25.1, 30.2, RECOVERY",
        // The station keeps its connection.
        "STATION_WIDE_CACHE, A, 1, 25.1, RECOVERY",
        "LAGGING_IMAGE, B, 21, 25.1, RECOVERY",
        // The station has no cache of 5 s.
        "CACHED_REPLIES, A, 21, 25.1, RECOVERY"
    })
    void allowsOnlyTheQuarantineOfANewConnection(
            String behavior, String reconnectedStation, double firstPollTime, double freshTime, Promise expected)
            throws IOException {
        run.setBehavior("A", behavior);
        run.answerFirstPoll(firstPollTime, reconnectedStation);
        recordPartialRecovery(21, 1);
        run.sampleLink(21, "A", 6_000);
        run.reportHealthy(freshTime);

        run.assertViolation(directory, expected);
    }

    @ParameterizedTest
    @CsvSource({
        "STATION_WIDE_CACHE, A, 20.1, 27,",
        "STATION_WIDE_CACHE, A, 20.1, 27.2, RECOVERY",
        "STATION_WIDE_CACHE, A, 9, 25.1, RECOVERY",
        "STATION_WIDE_CACHE, A, 25.1, 30.2, RECOVERY",
        "STATION_WIDE_CACHE, B, 20.1, 25.1, RECOVERY",
        "CACHED_REPLIES, A, 20.1, 25.1, RECOVERY"
    })
    void allowsTheSameQuarantineAfterASignaledOverflow(
            String behavior, String overflowedStation, double signalTime, double freshTime, Promise expected)
            throws IOException {
        run.setBehavior("A", behavior);
        run.signalOverflow(signalTime, overflowedStation);
        recordPartialRecovery(21, 1);
        run.sampleLink(21, "A", 6_000);
        run.reportHealthy(freshTime);

        run.assertViolation(directory, expected);
    }

    @ParameterizedTest
    @CsvSource({"24.9, 24.9,", "25.1, 24.9, RECOVERY", "24.9, 25.1, RECOVERY"})
    void quarantineExcusesNoOtherStationAndNoLatePermit(double permitTime, double otherFreshTime, Promise expected)
            throws IOException {
        run.setBehavior("A", "STATION_WIDE_CACHE");
        run.setBehavior("B", "STATION_WIDE_CACHE");
        run.answerFirstPoll(21, "A");
        recordPartialRecovery(permitTime, 1);
        run.sampleLink(otherFreshTime, "A", 6_000);
        run.reportHealthy(27);

        run.assertViolation(directory, expected);
    }

    @ParameterizedTest
    @CsvSource({"27.9,", "28.1, RECOVERY"})
    void laterQuarantineDoesNotExtendAnEarlierOne(double freshTime, Promise expected) throws IOException {
        run.setBehavior("A", "STATION_WIDE_CACHE");
        run.setBehavior("B", "LAGGING_IMAGE");
        run.answerFirstPoll(21, "A");
        run.answerFirstPoll(24, "B");
        recordPartialRecovery(21, 0);
        Set<String> stations = Set.of("A", "B");
        run.addObservation(new RecordedObservation.LinkSample(toNanos(21), toNanos(21), stations, stations, Map.of()));
        run.sampleLink(freshTime, "B", 6_000);
        run.reportHealthy(30);

        run.assertViolation(directory, expected);
    }

    private void recordPartialRecovery(double permitTime, int freshStationCount) {
        run.decideClose(permitTime, "PERMITTED", "B.Q0", "p1");
        run.reportHealthy(21).put("freshStationCount", freshStationCount);
    }
}
