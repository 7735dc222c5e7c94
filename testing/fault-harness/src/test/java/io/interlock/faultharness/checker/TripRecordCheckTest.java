package io.interlock.faultharness.checker;

import io.interlock.faultharness.recording.RecordedObservation;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The checks that use the movements which the service recorded. */
class TripRecordCheckTest {
    private final ScriptedRecord run = new ScriptedRecord();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"A.Q0,", "B.Q9, TRIP_RECORDS"})
    void findsMissingTrip(String recordedDevice, Promise expected) throws IOException {
        tripBreaker();
        run.recordMovement(recordedDevice, "OPEN", null);
        run.assertViolation(directory, expected);
    }

    @ParameterizedTest
    @CsvSource({"39,", "41, TRIP_RECORDS", "5, TRIP_RECORDS"})
    void findsTripAttributedToACommandThatCouldNotAct(double dispatchTime, Promise expected) throws IOException {
        tripBreaker();
        run.reportLeadership(1, 0, 50);
        run.decideOpen(dispatchTime, "DISPATCHED", "A.Q0", "p1");
        run.acceptCommand(dispatchTime + 0.1, "p1");
        run.recordMovement("A.Q0", "OPEN", "p1");
        run.assertViolation(directory, expected);
    }

    @ParameterizedTest
    @CsvSource({
        "p1, none,",
        ", none, COMMAND_RECORDS",
        ", staleStation,",
        ", gatewayChange,",
        ", leaderChange,",
        ", newConnection,",
        ", slowBreaker,"
    })
    void findsCommandedOpeningRecordedAsTrip(String permitId, String disturbance, Promise expected) throws IOException {
        run.closeAtStart("A.Q0");
        for (int step = 30; step < 60; step++) {
            run.sampleLinksAround(step * 0.8, step == 51 && disturbance.equals("staleStation") ? "A" : "B");
        }
        run.reportLeadership(1, 0, 41);
        run.reportLeadership(disturbance.equals("leaderChange") ? 2 : 1, 41, 50);
        switch (disturbance) {
            case "gatewayChange" ->
                run.addObservation(new RecordedObservation.GatewayChange("A", ScriptedRecord.toNanos(41)));
            case "newConnection" -> run.answerFirstPoll(41, "A");
            default -> {}
        }
        run.decideOpen(40, "DISPATCHED", "A.Q0", "p1");
        run.executeOpening(40.1, disturbance.equals("slowBreaker") ? 0.3 : 0.05, "p1", "A.Q0");
        run.recordMovement("A.Q0", "OPEN", permitId);
        run.assertViolation(directory, expected);
    }

    @Test
    void findsTripRecordedTwice() throws IOException {
        tripBreaker();
        run.recordMovement("A.Q0", "OPEN", null);
        run.recordMovement("A.Q0", "OPEN", null);
        run.assertViolation(directory, Promise.TRIP_RECORDS);
    }

    @ParameterizedTest
    @CsvSource({",", "p1, TRIP_RECORDS"})
    void findsSecondMovementUnderOnePermit(String secondPermitId, Promise expected) throws IOException {
        run.decideClose(5, "DISPATCHED", "A.Q0", "p1");
        run.recordMovement("A.Q0", "CLOSE", "p1");
        run.recordMovement("A.Q0", "CLOSE", secondPermitId);
        run.assertViolation(directory, expected);
    }

    @ParameterizedTest
    @CsvSource({"false,", "true, NO_ACCIDENTS"})
    void excusesNoAccidentWhoseTripWasRecordedBeforeTheDispatch(boolean isRecordedFirst, Promise expected)
            throws IOException {
        run.addObservation(new RecordedObservation.Storm(0));
        run.reportPosition(4.5, "B.Q9", "CLOSED");
        if (isRecordedFirst) {
            run.recordMovement("B.Q9", "CLOSE", null);
        }
        run.decideClose(5, "DISPATCHED", "A.Q8", "p1");
        if (!isRecordedFirst) {
            run.recordMovement("B.Q9", "CLOSE", null);
        }
        run.startClosing(6, "p1", "A.Q8");
        run.reportAccident(6, "p1");
        run.assertViolation(directory, expected);
    }

    @ParameterizedTest
    @CsvSource({"30000, true, NO_ACCIDENTS", "30000, false,", "1000, true,"})
    void excusesNoRecloseThatTheDispatchHadToAnticipate(int autoRecloseMs, boolean isRecordedFirst, Promise expected)
            throws IOException {
        run.setAutoReclose("A.Q0", autoRecloseMs);
        run.closeAtStart("A.Q0", "B.Q0", "B.Q9");
        run.addObservation(new RecordedObservation.Storm(0));
        run.reportPosition(4.5, "A.Q0", "OPEN");
        if (isRecordedFirst) {
            run.recordMovement("A.Q0", "OPEN", null);
        }
        run.decideClose(5, "DISPATCHED", "A.Q9", "p1");
        if (!isRecordedFirst) {
            run.recordMovement("A.Q0", "OPEN", null);
        }
        run.reportPosition(5.8, "A.Q0", "CLOSED");
        run.recordMovement("A.Q0", "CLOSE", null);
        run.startClosing(6, "p1", "A.Q9");
        run.reportAccident(6, "p1");
        run.assertViolation(directory, expected);
    }

    @Test
    void excusesNoAccidentOfACommandThatFollowedTheTrip() throws IOException {
        run.addObservation(new RecordedObservation.Storm(0));
        run.reportPosition(4, "B.Q9", "CLOSED");
        run.reportPosition(4.5, "B.Q9", "OPEN");
        run.decideClose(5, "DISPATCHED", "A.Q8", "p1");
        run.finishClosing(5.5, "p2", "B.Q9");
        run.startClosing(6, "p1", "A.Q8");
        run.reportAccident(6, "p1");
        run.assertViolation(directory, Promise.NO_ACCIDENTS);
    }

    private void tripBreaker() {
        run.closeAtStart("A.Q0");
        run.sampleLinksAround(30, "B");
        run.reportPosition(40, "A.Q0", "OPEN");
        run.sampleLinksAround(45, "B");
    }
}
