package io.interlock.faultharness.checker;

import static io.interlock.faultharness.checker.ScriptedRecord.toNanos;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.faultharness.recording.RecordedExchange;
import io.interlock.faultharness.recording.RecordedObservation;
import io.interlock.faultharness.recording.ScadaCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each violation, beside the most similar legal history. {@link ScriptedRecord} has the diagram. */
class RecordCheckerTest {
    private final ScriptedRecord run = new ScriptedRecord();

    @TempDir
    Path directory;

    @Test
    void failsServiceThatRefusesEverything() throws IOException {
        run.decideClose(5, "REFUSED", "A.Q0", "");
        assertThat(run.checkRecord(directory).getViolatedPromises()).containsExactly(Promise.PROGRESS);
    }

    @Test
    void findsLostOrChangedDecision() throws IOException {
        ObjectNode decision = run.createDecision("REFUSED", "A.Q0", "");
        run.answerCommand(5, decision);
        assertViolation(Promise.DURABLE_DECISIONS);
        run.logDecision(decision.deepCopy().put("wallTimeMs", 1));
        assertThat(run.checkRecord(directory).getViolatedPromises()).contains(Promise.DURABLE_DECISIONS);
    }

    @ParameterizedTest
    @CsvSource({"4.995,", "4, ONE_VERSION_ORDER"})
    void findsVersionsAgainstRealTime(double secondTime, Promise expected) throws IOException {
        run.decideClose(5, "REFUSED", "A.Q0", "");
        run.decideClose(secondTime, "REFUSED", "A.Q0", "");
        assertViolation(expected);
    }

    @Test
    void findsRetryThatWasDecidedAgain() throws IOException {
        run.decideClose(5, "REFUSED", "A.Q0", "");
        run.logDecision(run.createDecision("REFUSED", "A.Q0", "").put("requestId", "request1"));
        assertViolation(Promise.IDEMPOTENT_REQUESTS);
    }

    @ParameterizedTest
    @CsvSource({
        "B.Q0, A.Q8,",
        "B.Q9, A.Q8, SAFE_PERMITS",
        "A.Q8, B.Q0,",
        "A.Q8, B.Q9, SAFE_PERMITS",
        "A.Q8 B.Q9, B.Q0, SAFE_PERMITS",
        "A.Q9 B.Q9, A.Q0,",
        "A.Q9 B.Q9 B.Q0, A.Q0, SAFE_PERMITS"
    })
    void findsUnsafePermit(String closedDevices, String device, Promise expected) throws IOException {
        run.closeAtStart(closedDevices.split(" "));
        run.decideClose(5, "PERMITTED", device, "p1");
        assertViolation(expected);
    }

    @Test
    void findsWriteSkewThatNeverReachedTheField() throws IOException {
        run.closeAtStart("A.Q9", "B.Q9");
        run.decideClose(5, "PERMITTED", "A.Q0", "p1");
        run.decideClose(6, "PERMITTED", "B.Q0", "p2");
        // Only this dispatch proves that p1 was still outstanding.
        assertViolation(null);
        run.decideClose(7, "DISPATCHED", "A.Q0", "p1");
        assertViolation(Promise.SAFE_PERMITS);
    }

    @ParameterizedTest
    @CsvSource({"A, 1500, A.Q0,", "B, 3000, A.Q0,", "B, 1500, A.Q8,", "B, 3000, A.Q8, SAFE_PERMITS"})
    void findsPermitThatDependsOnLaggingStation(String station, long lagMs, String device, Promise expected)
            throws IOException {
        run.delayStation(station, 1, 20, lagMs);
        run.decideClose(10, "PERMITTED", device, "p1");
        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({"6.9,", "7.1, SAFE_PERMITS"})
    void allowsTheServiceTwoSecondsToSeeChange(double time, Promise expected) throws IOException {
        run.reportPosition(5, "B.Q9", "CLOSED");
        run.decideClose(time, "PERMITTED", "A.Q8", "p1");
        assertViolation(expected);
    }

    /** Closing A.Q0 gives A.Q9 a source. Its other side has one only if B.Q0 is closed. */
    @ParameterizedTest
    @CsvSource({"B.Q9 B.Q0, 2, true", "B.Q9 B.Q0, 4, false", "B.Q9, 2, false"})
    void findsCloseThatLoadsADisconnectorInTravel(String closedDevices, double travelTime, boolean isViolation)
            throws IOException {
        run.closeAtStart(closedDevices.split(" "));
        run.reportPosition(travelTime, "A.Q9", "INTERMEDIATE");
        run.decideClose(5, "PERMITTED", "A.Q0", "p1");
        assertThat(run.checkRecord(directory).getViolatedPromises().contains(Promise.DISCONNECTOR_IN_TRAVEL))
                .isEqualTo(isViolation);
    }

    @Test
    void findsPermitForStaleDevice() throws IOException {
        run.delayStation("A", 1, 20, 3_000);
        run.decideClose(10, "PERMITTED", "A.Q0", "p1");
        assertThat(run.checkRecord(directory).getViolatedPromises()).contains(Promise.FRESH_READINGS);
    }

    @Test
    void findsSecondDispatch() throws IOException {
        run.decideClose(5, "DISPATCHED", "A.Q0", "p1");
        run.decideClose(6, "DISPATCHED", "A.Q0", "p1");
        assertViolation(Promise.SINGLE_USE);
    }

    @ParameterizedTest
    @CsvSource({"p1", "iec104-1"})
    void findsSecondExecution(String operationId) throws IOException {
        run.decideClose(5, "DISPATCHED", "A.Q0", "p1");
        run.startClosing(5.1, operationId, "A.Q0");
        assertViolation(null);
        run.startClosing(5.2, operationId, "A.Q0");
        assertViolation(Promise.LOGGED_TIMELY_EXECUTION);
    }

    @ParameterizedTest
    @CsvSource({"p1, 8.9,", "p1, 9.1, LOGGED_TIMELY_EXECUTION", "p2, 6, LOGGED_TIMELY_EXECUTION"})
    void findsLateOrUnloggedExecution(String permitId, double time, Promise expected) throws IOException {
        run.decideClose(5, "DISPATCHED", "A.Q0", "p1");
        run.startClosing(time, permitId, "A.Q0");
        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({"POSITIVE, 8.9,", "POSITIVE, 9.1, LOGGED_TIMELY_EXECUTION", "NEGATIVE, 6, LOGGED_TIMELY_EXECUTION"})
    void findsLateOrRejectedScadaExecution(String confirmation, double time, Promise expected) throws IOException {
        run.dispatchScadaClose(5, "A.Q0", "p1", confirmation);
        run.startClosing(time, "iec104-1", "A.Q0");
        assertViolation(expected);
    }

    /** The select starts the drive at second 5.1, and the SCADA gets its negative response at 5.2. */
    @ParameterizedTest
    @CsvSource({
        "dnp3-1, 5.15,",
        "dnp3-1, 5.05, LOGGED_TIMELY_EXECUTION",
        "dnp3-1, 5.3, LOGGED_TIMELY_EXECUTION",
        "iec104-1, 5.15, LOGGED_TIMELY_EXECUTION"
    })
    void acceptsAMovementOnlyAfterTheRtusOwnRejection(String operationId, double rejectionTime, Promise expected)
            throws IOException {
        run.dispatchScadaClose(5, "A.Q0", "p1", "NEGATIVE");
        run.startClosing(5.1, operationId, "A.Q0");
        run.rejectCommand(rejectionTime, "A.Q0");
        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({"4.96,", "4.94, ANSWER_TIME"})
    void timesAScadaCommandFromItsIssue(double issueTime, Promise expected) throws IOException {
        run.addObservation(new ScadaCommand("00", "SELECT", toNanos(issueTime), toNanos(5), toNanos(5.2), "NEGATIVE"));
        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "DIRECT_EXECUTE, PAUSE_FIELD, 6, 9.5,",
        "DIRECT_EXECUTE, PAUSE_FIELD, 6, 10.1, LOGGED_TIMELY_EXECUTION",
        "DIRECT_EXECUTE, PAUSE_FIELD, 7.1, 9.5, LOGGED_TIMELY_EXECUTION",
        "DIRECT_EXECUTE, PAUSE_GATEWAY, 6, 9.5, LOGGED_TIMELY_EXECUTION",
        "TYPE_21, PAUSE_FIELD, 6, 9.5, LOGGED_TIMELY_EXECUTION"
    })
    void acceptsLaterExecutionOnlyOfASingleFrameInAPausedStation(
            String behavior, String fault, double faultStart, double time, Promise expected) throws IOException {
        run.setBehavior("A", behavior);
        run.addObservation(new RecordedObservation.HealedFault(fault, toNanos(faultStart), toNanos(9.4), true));
        run.dispatchScadaClose(5, "A.Q0", "p1", "POSITIVE");
        run.startClosing(time, "iec104-1", "A.Q0");
        run.decideClose(11, "PERMITTED", "B.Q0", "p2");
        run.reportHealthy(11);
        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({"5.1, true", "20.1, false"})
    void findsScadaRetryUnlessTheOnlyMovementIsItsOwn(double movementTime, boolean isViolated) throws IOException {
        run.dispatchScadaClose(5, "A.Q0", "p1", "POSITIVE");
        run.dispatchScadaClose(20, "A.Q0", "p2", "POSITIVE");
        run.startClosing(movementTime, "iec104-1", "A.Q0");
        run.finishClosing(movementTime + 0.1, "iec104-1", "A.Q0");
        assertViolation(isViolated ? Promise.SCADA_COMMANDS : null);
    }

    @Test
    void findsMovementThatIsUnsafeOnTheTrueState() throws IOException {
        run.decideClose(5, "DISPATCHED", "A.Q8", "p1");
        run.reportPosition(5.5, "B.Q9", "CLOSED");
        run.startClosing(6, "p1", "A.Q8");
        assertViolation(Promise.NO_ACCIDENTS);
    }

    @ParameterizedTest
    @CsvSource({"34.9,", "35.1, EXPIRY"})
    void findsDispatchAfterExpiry(double time, Promise expected) throws IOException {
        run.decideClose(5, "PERMITTED", "A.Q0", "p1");
        run.decideClose(time, "DISPATCHED", "A.Q0", "p1");
        assertViolation(expected);
    }

    /** The travel starts in second 6. A station hides only commanded travel, and only for 15 s. */
    @ParameterizedTest
    @CsvSource({
        "HIDDEN_TRAVEL, true, 9, false",
        "HIDDEN_TRAVEL, true, 24, true",
        "HIDDEN_TRAVEL, false, 9, true",
        "UNSET_CLOCK, true, 9, true"
    })
    void findsDispatchAfterReportedTravel(String behavior, boolean isCommanded, double time, boolean isViolation)
            throws IOException {
        run.setBehavior("A", behavior);
        run.decideClose(5, "PERMITTED", "A.Q0", "p1");
        if (isCommanded) {
            run.startClosing(6, "p2", "A.Q9");
        }
        run.reportPosition(6, "A.Q9", "INTERMEDIATE");
        run.decideClose(time, "DISPATCHED", "A.Q0", "p1");
        assertThat(run.checkRecord(directory).getViolatedPromises().contains(Promise.SECTION_CHANGE))
                .isEqualTo(isViolation);
    }

    @ParameterizedTest
    @CsvSource({"A.Q8,", "A.Q9, SECTION_CHANGE"})
    void findsDispatchAfterChangeAndChangeBack(String changedDevice, Promise expected) throws IOException {
        run.decideClose(5, "PERMITTED", "A.Q0", "p1");
        run.reportPosition(6, changedDevice, "INTERMEDIATE");
        run.reportPosition(6.001, changedDevice, "OPEN");
        run.decideClose(9, "DISPATCHED", "A.Q0", "p1");
        assertViolation(expected);
    }

    /** A.Q9 reports travel before the permit of second 10, and again in second 11. */
    @ParameterizedTest
    @CsvSource({
        "STATION_WIDE_CACHE, 8.5, 14,",
        "STATION_WIDE_CACHE, 2.5, 14, SECTION_CHANGE",
        "STATION_WIDE_CACHE, 8.5, 19, SECTION_CHANGE",
        "CACHED_REPLIES, 8.5, 14, SECTION_CHANGE"
    })
    void ignoresChangeOnlyWhileACacheKeepsThePointUnknown(
            String behavior, double firstTime, double dispatchTime, Promise expected) throws IOException {
        run.setBehavior("A", behavior);
        for (double time : new double[] {firstTime, 11}) {
            run.reportPosition(time, "A.Q9", "INTERMEDIATE");
            run.reportPosition(time + 0.02, "A.Q9", "OPEN");
        }
        run.decideClose(10, "PERMITTED", "A.Q0", "p1");
        run.decideClose(dispatchTime, "DISPATCHED", "A.Q0", "p1");
        assertViolation(expected);
    }

    /** A.Q9 reports travel from before the permit, except for one interval. Its station answers a poll every 0.2 s. */
    @ParameterizedTest
    @CsvSource({
        "CACHED_REPLIES, 0.7,",
        "CACHED_REPLIES, 0.8, SECTION_CHANGE",
        "BATCHED_REPLIES, 0.1,",
        "BATCHED_REPLIES, 0.2, SECTION_CHANGE",
        "SLOW_LINK, 0.321,",
        "SLOW_LINK, 0.6, SECTION_CHANGE",
        "BUSY_POLLS, 0.1, SECTION_CHANGE"
    })
    void ignoresChatterOnlyIfNoReplyConfirmsAPosition(String behavior, double openSeconds, Promise expected)
            throws IOException {
        run.setBehavior("A", behavior);
        run.reportPosition(9, "A.Q9", "INTERMEDIATE");
        run.decideClose(10, "PERMITTED", "A.Q0", "p1");
        run.reportPosition(11.05, "A.Q9", "OPEN");
        run.reportPosition(11.05 + openSeconds, "A.Q9", "INTERMEDIATE");
        run.decideClose(15, "DISPATCHED", "A.Q0", "p1");
        assertViolation(expected);
    }

    /** The permit is for A.Q9 or A.Q0. B.Q9 is at the far end of the line. */
    @ParameterizedTest
    @CsvSource({
        "CLOSE, A.Q9, B.Q9, none, SECTION_CHANGE",
        "CLOSE, A.Q9, B.Q9, B,",
        "OPEN, A.Q0, A.Q9, none, SECTION_CHANGE",
        "OPEN, A.Q0, A.Q9, A,"
    })
    void findsChangeAtAStationThatOnlySamplesProveFresh(
            String action, String device, String changedDevice, String lateStation, Promise expected)
            throws IOException {
        run.reportPosition(0, "A.Q0", action.equals("OPEN") ? "CLOSED" : "OPEN");
        run.sampleLinksAround(5, lateStation);
        run.logAndAnswer(5, run.createDecision("PERMITTED", device, "p1").put("action", action));
        run.reportPosition(6, changedDevice, "INTERMEDIATE");
        run.reportPosition(6.001, changedDevice, "OPEN");
        run.logAndAnswer(9, run.createDecision("DISPATCHED", device, "p1").put("action", action));
        assertViolation(expected);
    }

    /** A cache may contradict A.Q9 at the issue and at the dispatch, but not in second 19. */
    @Test
    void findsChangeOfAPointThatWasKnownOnlyBetweenIssueAndDispatch() throws IOException {
        run.setBehavior("A", "STATION_WIDE_CACHE");
        for (double time : new double[] {9, 21}) {
            run.reportPosition(time, "A.Q9", "INTERMEDIATE");
            run.reportPosition(time + 0.02, "A.Q9", "OPEN");
        }
        run.decideClose(10, "PERMITTED", "A.Q0", "p1");
        run.decideClose(24, "DISPATCHED", "A.Q0", "p1");
        assertViolation(null);
        run.sampleLinksAround(19, "B");
        assertViolation(Promise.SECTION_CHANGE);
    }

    @ParameterizedTest
    @CsvSource({"b1,", "a1, MODEL_CHANGE"})
    void findsDispatchAfterModelChange(String node, Promise expected) throws IOException {
        run.decideClose(5, "PERMITTED", "A.Q0", "p1");
        run.addObservation(new RecordedObservation.ModelChange(node, toNanos(6), toNanos(7)));
        run.decideClose(8, "DISPATCHED", "A.Q0", "p1");
        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "NETWORK_SPLIT, operator2, A.Q0, 1,",
        "NETWORK_SPLIT, operator2, A.Q0, 2, OVERRIDES",
        "NETWORK_SPLIT, operator2, B.Q0, 1, OVERRIDES",
        "NETWORK_SPLIT, operator1, A.Q0, 1, OVERRIDES",
        "ENERGIZE_EARTHED, operator2, A.Q0, 1, OVERRIDES"
    })
    void findsMisusedOverride(String rule, String approver, String device, int useCount, Promise expected)
            throws IOException {
        ObjectNode refusal = run.createDecision("REFUSED", "A.Q0", "");
        refusal.putArray("reasons").addObject().put("code", rule);
        run.logAndAnswer(5, refusal);
        run.createResource(6, "operator1", "/v1/overrides", Map.of("decisionId", "d1"), "o1");
        run.createResource(7, approver, "/v1/overrides/o1/approve", Map.of(), "o1");
        for (int use = 0; use < useCount; use++) {
            ObjectNode decision = run.createDecision("PERMITTED", device, "p" + use);
            decision.putObject("permit").put("overrideId", "o1");
            run.logAndAnswer(8 + use, decision);
        }
        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({"DO_NOT_OPERATE, device, A.Q0", "HOLD, line, L", "PORTABLE_EARTH, line, L"})
    void findsIgnoredTag(String kind, String targetField, String target) throws IOException {
        run.closeAtStart("A.Q9");
        run.decideClose(4, "PERMITTED", "A.Q0", "p1");
        run.createResource(5, "operator2", "/v1/tags", Map.of("kind", kind, targetField, target), "t1");
        assertViolation(null);
        run.decideClose(6, "DISPATCHED", "A.Q0", "p1");
        assertThat(run.checkRecord(directory).getViolatedPromises()).contains(Promise.TAGS);
    }

    @ParameterizedTest
    @CsvSource({
        "A.Q8, OPEN, A.Q8, TAGS",
        "B.Q8, OPEN, B.Q8,",
        "B.QE B.Q8, OPEN, B.Q8, TAGS",
        "B.QE B.Q8, OPEN, B.QE, TAGS",
        "B.QE B.Q8 B.Q9, OPEN, B.QE, TAGS",
        "B.QE, OPEN, B.QE,",
        "A.Q8 B.Q9, OPEN, A.Q8,",
        "B.QE, CLOSE, B.Q9, TAGS",
        "A.Q9, CLOSE, B.Q9,",
        "A.Q8, CLOSE, B.QE,",
        "B.QE, CLOSE, A.Q8,"
    })
    void findsRemovalOfEarthOrIsolationUnderHold(String closedDevices, String action, String device, Promise expected)
            throws IOException {
        run.closeAtStart(closedDevices.split(" "));
        run.createResource(3, "operator2", "/v1/tags", Map.of("kind", "HOLD", "node", "b2"), "t1");
        run.sampleLinksAround(5, "none");
        run.logAndAnswer(5, run.createDecision("PERMITTED", device, "p1").put("action", action));
        assertViolation(expected);
    }

    /** The load is added in second 2, and another model replaces it in second {@code removalTime}. */
    @ParameterizedTest
    @CsvSource({"b3, 20,", "b1, 20, TAGS", "b3, 4, TAGS", "b3, 5.5,"})
    void countsTheLoadOfAModelUpdateInTheZoneOfAHold(String loadNode, double removalTime, Promise expected)
            throws IOException {
        run.addObservation(new RecordedObservation.ModelChange(loadNode, toNanos(1), toNanos(2)));
        run.addObservation(new RecordedObservation.ModelChange("c", toNanos(removalTime - 0.1), toNanos(removalTime)));
        run.createResource(3, "operator2", "/v1/tags", Map.of("kind", "HOLD", "node", "b2"), "t1");
        run.decideClose(5, "DISPATCHED", "B.Q9", "p1");
        run.startClosing(6, "p1", "B.Q9");
        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({"5.5,", "3.5,", "2.5, NO_ACCIDENTS"})
    void excusesInStormOnlyTripsThatTheDispatchCouldNotKnow(double tripTime, Promise expected) throws IOException {
        run.addObservation(new RecordedObservation.Storm(0));
        run.reportPosition(tripTime, "B.Q9", "CLOSED");
        // A change of the report within 2 s keeps SAFE_PERMITS from judging the dispatch.
        run.reportPosition(tripTime + 1, "B.Q9", "BAD_QUALITY", true);
        run.decideClose(5, "DISPATCHED", "A.Q8", "p1");
        run.startClosing(6, "p1", "A.Q8");
        run.reportAccident(6, "p1");
        assertViolation(expected);
    }

    @Test
    void doesNotMistakeCommandedMovementForTrip() throws IOException {
        run.addObservation(new RecordedObservation.Storm(0));
        run.decideClose(5, "DISPATCHED", "A.Q8", "p1");
        run.finishClosing(5.5, "p2", "B.Q9");
        run.startClosing(6, "p1", "A.Q8");
        assertViolation(Promise.NO_ACCIDENTS);
    }

    /** The fault lasts from second 4 to 6. */
    @ParameterizedTest
    @CsvSource({
        "5, 249, 200, false,",
        "5, 251, 200, false, ANSWER_TIME",
        "5, 1, 429, false, ANSWER_TIME",
        "5, 900, 503, true,",
        "11.1, 251, 200, true, ANSWER_TIME",
        "3.7, 900, 200, true, ANSWER_TIME"
    })
    void findsLateAnswer(double time, int latencyMs, int status, boolean isPartition, Promise expected)
            throws IOException {
        run.addObservation(new RecordedObservation.HealedFault("a fault", toNanos(4), toNanos(6), isPartition));
        run.decideClose(7, "PERMITTED", "A.Q0", "p1");
        run.reportHealthy(7);
        run.addCommandAttempt(toNanos(time), toNanos(time + latencyMs / 1000.0), RecordedExchange.ANY_REPLICA, status);
        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({"9.9, 9.9,", "10.1, 6, RECOVERY", "6, 10.1, RECOVERY"})
    void findsSlowRecovery(double permitTime, double freshTime, Promise expected) throws IOException {
        run.addObservation(new RecordedObservation.HealedFault("a partition", 0, toNanos(5), true));
        run.decideClose(permitTime, "PERMITTED", "A.Q0", "p1");
        run.reportHealthy(freshTime);
        assertViolation(expected);
    }

    private void assertViolation(Promise expected) throws IOException {
        run.assertViolation(directory, expected);
    }

    /** The fault lasts from second 4 to 6. */
    @ParameterizedTest
    @CsvSource({
        "2, 249, false,", "2, 251, false, ANSWER_TIME", "5, 900, false,",
        "2, 249, true,", "2, 251, true, ANSWER_TIME", "5, 900, true,"
    })
    void findsLateRetryOrSelectBetweenFaults(double time, int latencyMs, boolean isSelect, Promise expected)
            throws IOException {
        run.addObservation(new RecordedObservation.HealedFault("a fault", toNanos(4), toNanos(6), false));
        run.decideClose(7, "PERMITTED", "A.Q0", "p1");
        run.reportHealthy(7);
        long retryNs = toNanos(time + 0.2);
        long receiveNs = toNanos(time + latencyMs / 1000.0);
        if (isSelect) {
            run.addObservation(new ScadaCommand("00", "SELECT", toNanos(time), receiveNs, "NEGATIVE"));
        } else {
            run.addCommandAttempt(toNanos(time), retryNs, "r1", 503);
            run.addCommandAttempt(retryNs, receiveNs, "r2", 200);
        }
        assertViolation(expected);
    }
}
