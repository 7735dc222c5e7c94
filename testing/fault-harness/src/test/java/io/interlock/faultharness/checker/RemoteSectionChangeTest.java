package io.interlock.faultharness.checker;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes in affected sections beyond a device's terminals. {@link ScriptedRecord} has the diagram. */
class RemoteSectionChangeTest {
    private final ScriptedRecord run = new ScriptedRecord();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "A.Q9, CLOSE, A.Q0, B.Q9, none, REMOTE_SECTION_CHANGE",
        "A.Q9, CLOSE, A.Q0, B.Q9, B,",
        "A.Q9, CLOSE, A.Q0, B.Q8, none,",
        "B.Q0, CLOSE, A.Q0, B.Q9, none,",
        "A.Q0 A.Q9, OPEN, A.Q0, B.Q9, none, REMOTE_SECTION_CHANGE",
        "A.Q0 A.Q9, OPEN, A.Q0, B.Q8, none,",
        "A.QC, CLOSE, A.Q8, B.Q8, none, REMOTE_SECTION_CHANGE",
        "A.QC, CLOSE, A.Q8, B.Q0, none,"
    })
    void findsDispatchAfterChangeInARecoloredSectionOrEarthedZone(
            String closedDevices,
            String action,
            String device,
            String changedDevice,
            String lateStation,
            Promise expected)
            throws IOException {
        run.closeAtStart(closedDevices.split(" "));
        dispatchAfterChange(action, device, changedDevice, lateStation);
        run.assertViolation(directory, expected);
    }

    /** With a permit on B.Q0, a source possibly reaches the line before A.Q0 closes. */
    @ParameterizedTest
    @CsvSource({"REFUSED, REMOTE_SECTION_CHANGE", "PERMITTED,"})
    void ignoresSectionsThatAnotherPermitMayColor(String otherOutcome, Promise expected) throws IOException {
        run.closeAtStart("A.Q9", "B.Q9");
        run.decideClose(3, otherOutcome, "B.Q0", "p0");
        dispatchAfterChange("CLOSE", "A.Q0", "B.QE", "none");
        run.assertViolation(directory, expected);
    }

    private void dispatchAfterChange(String action, String device, String changedDevice, String lateStation) {
        run.sampleLinksAround(5, lateStation);
        run.logAndAnswer(5, run.createDecision("PERMITTED", device, "p1").put("action", action));
        run.reportPosition(6, changedDevice, "INTERMEDIATE");
        run.reportPosition(6.001, changedDevice, "OPEN");
        run.logAndAnswer(9, run.createDecision("DISPATCHED", device, "p1").put("action", action));
    }
}
