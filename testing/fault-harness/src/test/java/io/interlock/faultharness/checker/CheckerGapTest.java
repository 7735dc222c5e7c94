package io.interlock.faultharness.checker;

import static io.interlock.faultharness.checker.ScriptedRecord.toNanos;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.testing.KnownBugs;
import io.interlock.faultharness.recording.RecordedObservation;
import io.interlock.faultharness.recording.ScadaCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Records that break a promise, and that the checker accepts. {@link ScriptedRecord} has the diagram. */
class CheckerGapTest {
    private final ScriptedRecord run = new ScriptedRecord();

    @TempDir
    Path directory;

    @Test
    void acceptsALateScadaAnswerWhileOneFollowerIsDown() throws IOException {
        run.addObservation(new RecordedObservation.HealedFault("KILL_MINORITY [r3]", toNanos(4), toNanos(6), false));
        run.addObservation(new ScadaCommand("00", "SELECT", toNanos(5), toNanos(5.9), "NEGATIVE"));
        run.decideClose(7, "PERMITTED", "A.Q0", "p1");
        run.reportHealthy(7);
        expectMissingViolation(Promise.ANSWER_TIME);
    }

    @Test
    void acceptsASlowRecoveryOfAStationOnASlowLink() throws IOException {
        run.setBehavior("A", "SLOW_LINK", "UNLISTED_POINTS");
        run.addObservation(new RecordedObservation.HealedFault("a partition", 0, toNanos(5), true));
        run.decideClose(6, "PERMITTED", "B.Q0", "p1");
        run.reportHealthy(6).put("freshStationCount", 1);
        run.sampleLink(6, "A", 6_000);
        run.reportHealthy(17);
        expectMissingViolation(Promise.RECOVERY);
    }

    /** The close is safe, and nothing is unknown or outstanding. */
    @Test
    void acceptsASafeCloseThatIsRefusedAsUndecided() throws IOException {
        run.sampleLinksAround(5, "none");
        var refusal = run.createDecision("REFUSED", "A.Q0", "");
        refusal.putArray("reasons").addObject().put("code", "ENERGIZE_EARTHED").put("undecided", true);
        run.logAndAnswer(5, refusal);
        Set<Promise> violated = run.checkRecord(directory).getViolatedPromises();

        assertThat(violated).contains(Promise.PROGRESS);
        KnownBugs.expectFailure("known bug 36", () -> assertThat(violated).hasSizeGreaterThan(1));
    }

    private void expectMissingViolation(Promise expected) throws IOException {
        Set<Promise> violated = run.checkRecord(directory).getViolatedPromises();

        assertThat(violated).isSubsetOf(Promise.PROGRESS, expected);
        KnownBugs.expectFailure("known bug 36", () -> assertThat(violated).contains(expected));
    }
}
