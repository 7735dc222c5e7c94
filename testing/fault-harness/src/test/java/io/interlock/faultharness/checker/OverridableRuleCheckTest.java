package io.interlock.faultharness.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each violation of an overridable rule, beside the most similar legal history. {@link ScriptedRecord} has the diagram. */
class OverridableRuleCheckTest {
    private final ScriptedRecord run = new ScriptedRecord();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "A.QC, A.QC, B, PERMITTED, OVERRIDABLE_RULES",
        "A.QC, A.QC, B, REFUSED,",
        "A.QC, A.QC, A, PERMITTED,",
        "A.QC A.Q2, A.QC, B, PERMITTED,",
        "A.Q0 A.Q9 B.Q9 B.Q0, A.Q0, none, PERMITTED, OVERRIDABLE_RULES",
        "A.Q0 A.Q9 B.Q9 B.Q0, A.Q0, B, PERMITTED,",
        "A.Q0 A.Q9 B.Q9, A.Q0, none, PERMITTED,"
    })
    void findsOpeningThatInterruptsALoadOrSplitsTheNetwork(
            String closedDevices, String device, String lateStation, String outcome, Promise expected)
            throws IOException {
        run.closeAtStart(closedDevices.split(" "));
        run.sampleLinksAround(5, lateStation);
        run.decideOpen(5, outcome, device, "p1");
        run.assertViolation(directory, expected);
    }

    /** A.Q2 would be the parallel path. It was commanded to close at second 5, and has opened by itself. */
    @ParameterizedTest
    @CsvSource({
        "NO_COMMAND_TERMINATION, true, 15,",
        "NO_COMMAND_TERMINATION, true, 55, OVERRIDABLE_RULES",
        "NO_COMMAND_TERMINATION, false, 15, OVERRIDABLE_RULES",
        "TYPE_21, true, 15, OVERRIDABLE_RULES"
    })
    void countsASwitchAsUnknownOnlyWhileItsCommandIsPendingAfterATrip(
            String behavior, boolean hasTripped, double time, Promise expected) throws IOException {
        run.setBehavior("A", behavior);
        run.closeAtStart("A.QC");
        run.reportLeadership(1, 0, 60);
        run.decideClose(5, "DISPATCHED", "A.Q2", "p1");
        if (hasTripped) {
            run.finishClosing(6, "iec104-1", "A.Q2");
            run.reportPosition(8, "A.Q2", "OPEN");
        }
        run.sampleLinksAround(time, "B");
        run.decideOpen(time, "PERMITTED", "A.QC", "p2");

        assertThat(run.checkRecord(directory).getViolatedPromises().contains(Promise.OVERRIDABLE_RULES))
                .isEqualTo(expected != null);
    }

    @ParameterizedTest
    @CsvSource({"A.Q0, A.Q9, OVERRIDABLE_RULES", "B.Q0, A.Q9,"})
    void findsDisconnectorThatChargesALine(String closedDevice, String device, Promise expected) throws IOException {
        run.closeAtStart(closedDevice);
        run.decideClose(5, "PERMITTED", device, "p1");
        run.assertViolation(directory, expected);
    }

    @ParameterizedTest
    @CsvSource({"b2, OVERRIDABLE_RULES", "b1,"})
    void findsEarthOnAnInseparableLoad(String loadNode, Promise expected) throws IOException {
        run.addLoad(loadNode);
        run.decideClose(5, "PERMITTED", "A.Q8", "p1");
        run.assertViolation(directory, expected);
    }

    @Test
    void acceptsViolationWithAnOverride() throws IOException {
        run.closeAtStart("A.QC");
        run.refuseOpen(5, "A.QC", "LOAD_INTERRUPTION", "");
        run.createResource(6, "operator1", "/v1/overrides", Map.of("decisionId", "d1"), "o1");
        run.createResource(7, "operator2", "/v1/overrides/o1/approve", Map.of(), "o1");
        run.sampleLinksAround(8, "none");
        ObjectNode decision = run.createDecision("PERMITTED", "A.QC", "p1").put("action", "OPEN");
        decision.putObject("permit").put("overrideId", "o1");
        run.logAndAnswer(8, decision);
        run.assertViolation(directory, null);
    }

    /** A.Q2 is the parallel path. */
    @ParameterizedTest
    @CsvSource({
        "LOAD_INTERRUPTION, none, OPENING_EXCEPTION",
        "NETWORK_SPLIT, none, OPENING_EXCEPTION",
        "LOAD_INTERRUPTION, issued,",
        "LOAD_INTERRUPTION, cancelled, OPENING_EXCEPTION"
    })
    void findsOpeningRefusedBesideAParallelPath(String code, String parallelPermit, Promise expected)
            throws IOException {
        run.closeAtStart("A.QC", "A.Q2");
        if (!parallelPermit.equals("none")) {
            run.decideOpen(3, "PERMITTED", "A.Q2", "p1");
        }
        if (parallelPermit.equals("cancelled")) {
            run.addExchange(4, "DELETE /v1/permits/p1", "{}", 200, "{}");
        }
        run.sampleLinksAround(5, "none");
        run.refuseOpen(5, "A.QC", code, "");
        run.assertViolation(directory, expected);
    }
}
