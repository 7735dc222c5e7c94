package io.interlock.faultharness.checker;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.faultharness.recording.RecordedObservation;
import io.interlock.faultharness.recording.ScadaCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The judgements on openings, each beside the most similar legal history. {@link ScriptedRecord} has the diagram. */
class OpeningCheckTest {
    private final ScriptedRecord run = new ScriptedRecord();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "POSITION_UNKNOWN, false, PERMITTED, OPENING_EXCEPTION",
        "LOAD_INTERRUPTION, true, DISPATCHED, OPENING_EXCEPTION",
        "LOAD_INTERRUPTION, false, PERMITTED,",
        "BRANCH_OVERLOAD, true, PERMITTED, OPENING_EXCEPTION",
        "BRANCH_OVERLOAD, false, PERMITTED,",
        "PERMIT_CONFLICT, true, DISPATCHED,",
        "PERMIT_CONFLICT, false, PERMITTED,",
        "PERMIT_CONFLICT, true, PERMITTED, OPENING_EXCEPTION"
    })
    void findsOpeningRefusedForUnknownReading(
            String code, boolean dependsOnUnknown, String otherOutcome, Promise expected) throws IOException {
        run.decideClose(5, otherOutcome, "B.Q0", "p1");
        run.delayStation("A", 6, 20, 5_000);
        run.refuseOpen(10, "A.Q0", code, "p1").put("dependsOnUnknown", dependsOnUnknown);
        run.assertViolation(directory, expected);
    }

    /** The close of A.Q0 at second 5 moves A.QC. Only an arrival of A.Q0 that the command can have caused lifts the suspicion. */
    @ParameterizedTest
    @CsvSource({
        "8, true, OPENING_EXCEPTION",
        "8, false,",
        "30, true, OPENING_EXCEPTION",
        "30, false,",
        "100, true,",
        "100, false, OPENING_EXCEPTION"
    })
    void expectsASuspicionToEndOnlyWithATimelyArrival(double arrivalTime, boolean isRefused, Promise expected)
            throws IOException {
        run.closeAtStart("A.Q2");
        run.decideClose(5, "DISPATCHED", "A.Q0", "p1");
        run.reportPosition(6, "A.QC", "CLOSED");
        run.reportPosition(arrivalTime, "A.Q0", "CLOSED");
        double suspicionTime = arrivalTime - 1;
        run.sampleLinksAround(90, "B");
        run.refuseOpen(suspicionTime, "A.QC", "ADDRESS_UNVERIFIED", "");
        run.sampleLinksAround(140, "B");
        if (isRefused) {
            run.refuseOpen(140, "A.QC", "ADDRESS_UNVERIFIED", "");
        } else {
            run.decideOpen(140, "PERMITTED", "A.QC", "p2");
        }

        run.assertViolation(directory, expected);
    }

    /** The close of A.Q0 at second 5 does not move it. A.QC reports {@code position} at {@code time}. */
    @ParameterizedTest
    @CsvSource({
        "ADDRESS_UNVERIFIED, CLOSED, 6, A.QC,",
        "ADDRESS_UNVERIFIED, CLOSED, 6, A.Q0,",
        "ADDRESS_UNVERIFIED, INTERMEDIATE, 6, A.Q0, OPENING_EXCEPTION",
        "ADDRESS_UNVERIFIED, CLOSED, 35, A.Q0, OPENING_EXCEPTION",
        "ADDRESS_UNVERIFIED, CLOSED, 6, B.Q0, OPENING_EXCEPTION",
        "ALREADY_IN_POSITION, CLOSED, 39, A.QC,",
        "ALREADY_IN_POSITION, CLOSED, 6, A.QC, OPENING_EXCEPTION",
        "UNDELIVERABLE, CLOSED, 6, B.Q0,",
        "UNDELIVERABLE, CLOSED, 6, A.QC, OPENING_EXCEPTION",
        "SHADOW_MODE, CLOSED, 6, A.QC, OPENING_EXCEPTION"
    })
    void findsRefusalWithoutACauseInTheRecord(
            String code, String position, double time, String device, Promise expected) throws IOException {
        run.decideClose(5, "DISPATCHED", "A.Q0", "p1");
        run.reportPosition(time, "A.QC", position);
        run.sampleLinksAround(40, "B");
        run.refuseOpen(40, device, code, "");

        run.assertViolation(directory, expected);
    }

    @ParameterizedTest
    @CsvSource({
        "A, 5, 6, 8, takeover,",
        "B, 5, 6, 8, delivery deadline, OPENING_EXCEPTION",
        "A, 3, 6, 8, takeover, OPENING_EXCEPTION",
        "B, 5, 6, 5.9, delivery deadline,",
        "B, 5, 5.5, 5.9, delivery deadline,",
        "B, 5, 6, 5.9, takeover, OPENING_EXCEPTION"
    })
    void acceptsUndeliverableScadaOpeningOnlyAfterATakeoverOrDelay(
            String station, double takeoverTime, double healedTime, double sendTime, String message, Promise expected)
            throws IOException {
        run.addObservation(new RecordedObservation.HealedFault(
                "a fault", ScriptedRecord.toNanos(4), ScriptedRecord.toNanos(healedTime), true));
        run.answerFirstPoll(takeoverTime, station);
        run.decideClose(7.9, "PERMITTED", "B.Q0", "p1");
        run.reportHealthy(7);
        run.sampleLinksAround(8, "B");
        refuseScadaOpening(sendTime, message);
        run.assertViolation(directory, expected);
    }

    @ParameterizedTest
    @CsvSource({
        "4, 6, A, 5,",
        "4, 6, A, 3, OPENING_EXCEPTION",
        "4, 6, B, 5, OPENING_EXCEPTION",
        "1, 2, A, 5, OPENING_EXCEPTION",
        "9, 10, A, 5, OPENING_EXCEPTION"
    })
    void acceptsTakeoverOnlyDuringTheRecoveryFromAnExternalFault(
            double startTime, double healedTime, String station, double takeoverTime, Promise expected)
            throws IOException {
        run.addObservation(new RecordedObservation.ExternalFault(
                ScriptedRecord.toNanos(startTime), ScriptedRecord.toNanos(healedTime)));
        run.answerFirstPoll(takeoverTime, station);
        run.sampleLinksAround(8, "B");
        refuseScadaOpening(8, "takeover");
        run.assertViolation(directory, expected);
    }

    @ParameterizedTest
    @CsvSource({"7.9, OPENING_EXCEPTION", "7, ANSWER_TIME"})
    void reportsMissedDeadlineWithoutAFault(double sendTime, Promise expected) throws IOException {
        run.sampleLinksAround(8, "B");
        refuseScadaOpening(sendTime, "delivery deadline");
        run.assertViolation(directory, expected);
    }

    /** Station A gets a new connection at {@code handoverTime}, and the refusal follows in second 8. */
    @ParameterizedTest
    @CsvSource({
        "6.1, A, 5.9, 2100,",
        "6.1, A, 5.7, 1700,",
        "6.1, A, 5.7, 1500, OPENING_EXCEPTION",
        "6.1, A, 5.9, 300, OPENING_EXCEPTION",
        "6.1, A, 3.5, 300, OPENING_EXCEPTION",
        "6.1, B, 5.9, 2100, OPENING_EXCEPTION",
        "6.1, A, 6.2, 2100, OPENING_EXCEPTION",
        "2.5, A, 2.3, 2100, OPENING_EXCEPTION",
        "9.1, A, 8.9, 2100, OPENING_EXCEPTION"
    })
    void acceptsARefusalWithoutAFaultOnlyAfterAStaleGatewayWasReplaced(
            double handoverTime, String sampledStation, double sampleTime, long ageMs, Promise expected)
            throws IOException {
        run.sampleLink(sampleTime, sampledStation, ageMs);
        refuseScadaOpeningAtHandover(handoverTime, "DISCONNECTED");
        run.assertViolation(directory, expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DISCONNECTED", "NEGATIVE"})
    void reportsAHandoverAfterTheStationHadRecovered(String confirmation) throws IOException {
        run.sampleLink(5, "A", 2_100);
        run.sampleLink(5.9, "A", 300);
        refuseScadaOpeningAtHandover(6.1, confirmation);
        run.assertViolation(directory, Promise.OPENING_EXCEPTION);
    }

    @ParameterizedTest
    @CsvSource({"A, 4.3,", "A, 4.5, OPENING_EXCEPTION", "B, 4.3, OPENING_EXCEPTION"})
    void acceptsAHandoverAfterThePollsOfTheStationStopped(String station, double stopTime, Promise expected)
            throws IOException {
        run.removePolls(station, stopTime, 6.1);
        refuseScadaOpeningAtHandover(6.1, "DISCONNECTED");
        run.assertViolation(directory, expected);
    }

    /** The last sample is from second 4. */
    @ParameterizedTest
    @CsvSource({"4.5, 5.5,", "4.5, 6.5,", "3, 3.5, OPENING_EXCEPTION", "7, 7.5, OPENING_EXCEPTION"})
    void acceptsAHandoverByALeaderThatWasNotSeenToFollowTheGateway(
            double firstLeaderEndTime, double secondLeaderStartTime, Promise expected) throws IOException {
        run.reportLeadership(1, 0, firstLeaderEndTime);
        run.reportLeadership(2, secondLeaderStartTime, 60);
        run.sampleLink(4, "A", 300);
        refuseScadaOpeningAtHandover(6.1, "DISCONNECTED");
        run.assertViolation(directory, expected);
    }

    private void refuseScadaOpeningAtHandover(double handoverTime, String confirmation) {
        run.answerFirstPoll(handoverTime, "A");
        run.addObservation(new RecordedObservation.GatewayChange("A", ScriptedRecord.toNanos(handoverTime + 0.2)));
        run.sampleLinksAround(8, "B");
        refuseScadaOpening(7.9, "takeover", confirmation);
    }

    private void refuseScadaOpening(double sendTime, String message) {
        refuseScadaOpening(sendTime, message, "NEGATIVE");
    }

    private void refuseScadaOpening(double sendTime, String message, String confirmation) {
        ObjectNode refusal = run.createDecision("REFUSED", "A.QC", "")
                .put("action", "OPEN")
                .put("user", ScadaCommand.USER)
                .put("requestId", "00");
        refusal.putArray("reasons").addObject().put("code", "UNDELIVERABLE").put("message", message);
        run.logDecision(refusal);
        run.addObservation(new ScadaCommand(
                "00", "SELECT", ScriptedRecord.toNanos(sendTime), ScriptedRecord.toNanos(8.01), confirmation));
        run.decideClose(8.1, "REFUSED", "B.Q9", "");
    }

    /** The dispatch is at second 5. The first leader ends at second 10. */
    @ParameterizedTest
    @CsvSource({
        "B.Q9, p1, 10, 39.6,",
        "B.Q9, p1, 10, 39.8, OPERATING_WINDOW",
        "B.Q0, p1, 10, 19.2,",
        "B.Q0, p1, 10, 19.4, OPERATING_WINDOW",
        "B.Q9, p1, 15, 44.6,",
        "B.Q9, p1, 15, 44.8, OPERATING_WINDOW",
        "B.Q9, iec104-1, 10, 49.8,",
        "B.Q9, iec104-1, 10, 50, OPERATING_WINDOW"
    })
    void findsOpeningBlockedBeyondOperatingWindow(
            String device, String operationId, double secondLeaderTime, double time, Promise expected)
            throws IOException {
        run.reportLeadership(1, 0, 10);
        run.reportLeadership(2, secondLeaderTime, 60);
        run.decideClose(5, "DISPATCHED", device, "p1");
        run.acceptCommand(5.1, operationId);
        run.refuseOpen(time, "A.Q0", "PERMIT_CONFLICT", "p1");
        run.assertViolation(directory, expected);
    }

    @ParameterizedTest
    @CsvSource({"PERMITTED,", "DISPATCHED, OPERATING_WINDOW"})
    void findsDeviceReservedByDispatchedCommand(String otherOutcome, Promise expected) throws IOException {
        run.decideClose(5, otherOutcome, "A.Q0", "p1");
        run.refuseOpen(6, "A.Q0", "DEVICE_RESERVED", "p1");
        run.assertViolation(directory, expected);
    }

    @ParameterizedTest
    @CsvSource({"PERMITTED, REFUSED,", "REFUSED, REFUSED, PREEMPTION", "PERMITTED, DISPATCHED, PREEMPTION"})
    void findsPreemptionWithoutOpeningOrWithoutEffect(
            String openingOutcome, String secondDispatchOutcome, Promise expected) throws IOException {
        run.decideClose(5, "PERMITTED", "B.Q0", "p1");
        run.decideOpen(6, openingOutcome, "A.QC", "p2");
        ObjectNode refusal = run.createDecision("REFUSED", "B.Q0", "p1");
        refusal.putArray("reasons").addObject().put("code", "PERMIT_PREEMPTED");
        run.logAndAnswer(7, refusal);
        run.decideClose(8, secondDispatchOutcome, "B.Q0", "p1");
        run.assertViolation(directory, expected);
    }

    @ParameterizedTest
    @CsvSource({"9, PERMITTED, RETAINED_READINGS", "9, REFUSED,", "11, PERMITTED,"})
    void findsOpeningThatEndangersCommandUnderWayAtSilentStation(double time, String outcome, Promise expected)
            throws IOException {
        run.closeAtStart("A.QC");
        run.decideClose(5, "DISPATCHED", "A.Q2", "p1");
        run.startClosing(5.1, "p1", "A.Q2");
        run.delayStation("A", 5.1, 30, 30_000);
        run.finishClosing(10, "p1", "A.Q2");
        run.decideOpen(time, outcome, "A.QC", "p2");
        run.assertViolation(directory, expected);
    }

    @ParameterizedTest
    @CsvSource({
        "INTERMEDIATE, 2, B, PERMITTED, BYPASS_REMOVAL",
        "INTERMEDIATE, 2, B, REFUSED,",
        "INTERMEDIATE, 2, A, PERMITTED,",
        "INTERMEDIATE, 4, B, PERMITTED,",
        "BAD_QUALITY, 2, B, PERMITTED,"
    })
    void findsRemovalOfBypass(String report, double reportTime, String lateStation, String outcome, Promise expected)
            throws IOException {
        run.closeAtStart("A.QC");
        run.reportPosition(reportTime, "A.Q2", report);
        run.sampleLinksAround(5, lateStation);
        run.decideOpen(5, outcome, "A.QC", "p1");
        run.assertViolation(directory, expected);
    }

    @ParameterizedTest
    @CsvSource({"none, TAGS", "A,", "B,"})
    void appliesHoldToOpeningOnlyOnKnownReadings(String lateStation, Promise expected) throws IOException {
        run.closeAtStart("B.QE", "B.Q8");
        run.createResource(3, "operator2", "/v1/tags", Map.of("kind", "HOLD", "line", "L"), "t1");
        run.sampleLinksAround(5, lateStation);
        run.decideOpen(5, "PERMITTED", "B.QE", "p1");
        run.assertViolation(directory, expected);
    }
}
