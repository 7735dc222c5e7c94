package io.interlock.core.decider;

import static io.interlock.core.decider.StateFixtures.assertAccepted;
import static io.interlock.core.decider.StateFixtures.assertRejected;
import static io.interlock.core.model.Action.CLOSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.Rejection;
import io.interlock.core.api.Request;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.decider.concurrent.CheckResult;
import io.interlock.core.state.log.ConcurrentCheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Entries between the check of a hold or portable earth and its own entry, on {@link StateFixtures#createNetwork}. */
class ConcurrentTagTest {
    private final TestInterlock interlock = StateFixtures.createInterlock();
    private final ConcurrentLeader leader = new ConcurrentLeader(interlock);

    @ParameterizedTest
    @EnumSource(names = {"HOLD", "PORTABLE_EARTH"})
    void repeatsTheCheckAfterADispatchThatViolatesTheTag(TagKind kind) {
        CheckResult.Completed checked = checkTag(kind, "b.spur");
        Decision closing = interlock.requestAndDispatch("b.Q9", CLOSE);
        assertAccepted(closing);

        assertThat(logTag(checked)).isNull();
        assertRejected(Rejection.Kind.CONFLICT, "cannot be added", () -> logTag(checkTag(kind, "b.spur")));
    }

    @Test
    void letsOnlyAHoldPassAnIssuedPermit() {
        CheckResult.Completed hold = checkTag(TagKind.HOLD, "b.spur");
        CheckResult.Completed earth = checkTag(TagKind.PORTABLE_EARTH, "b.spur");
        assertAccepted(interlock.requestPermit("bob", "b.Q9", CLOSE));

        assertThat(logTag(earth)).isNull();
        assertThat(logTag(hold).reply()).isInstanceOf(Tag.class);
    }

    @Test
    void repeatsTheCheckOfAnEarthOnlyAfterAChangeInItsZone() {
        CheckResult.Completed outdated = checkTag(TagKind.PORTABLE_EARTH, "b.spur");
        interlock.changePoint("a.Q9", PointValue.INTERMEDIATE);
        assertThat(logTag(outdated)).isNull();

        interlock.changePoint("a.Q9", PointValue.OPEN);
        CheckResult.Completed valid = checkTag(TagKind.PORTABLE_EARTH, "b.spur");
        interlock.changePoint("c.Q0", PointValue.CLOSED);
        assertThat(logTag(valid).reply()).isInstanceOf(Tag.class);
    }

    @Test
    void repeatsTheCheckAfterAnotherTag() {
        CheckResult.Completed first = checkTag(TagKind.HOLD, "b.spur");
        CheckResult.Completed second = checkTag(TagKind.HOLD, "c.end");

        assertThat(logTag(first)).isNotNull();
        assertThat(logTag(second)).isNull();
    }

    @Test
    void repeatsTheCheckOnceAStationReportsAPendingCommand() {
        CheckResult.Completed checked = checkTag(TagKind.HOLD, "b.spur");
        interlock.sendReports("g1", interlock.createSnapshotReport("B", "b.Q9"));

        assertThat(logTag(checked)).isNull();
    }

    @Test
    void repeatsACheckThatIsTooOld() {
        CheckResult.Completed checked = checkTag(TagKind.HOLD, "b.spur");
        interlock.advanceTime(ConcurrentCheck.MAX_AGE_MS + 1);

        assertThat(logTag(checked)).isNull();
    }

    @Test
    void takesEffectOnTheReadingsThatItChecked() {
        CheckResult.Completed checked = checkTag(TagKind.HOLD, "a.load");
        interlock.changePoint("feeder", PointValue.OPEN);

        assertThat(((Tag) logTag(checked).reply()).liveWarning()).contains("was live");
    }

    private CheckResult.Completed checkTag(TagKind kind, String node) {
        return (CheckResult.Completed) leader.checkRequest(new Request.AddTag(null, kind, null, node, null, "crew"));
    }

    private Receipt logTag(CheckResult.Completed checked) {
        return interlock.getDecider().decideCheckedRequest(checked);
    }
}
