package io.interlock.core.decider;

import static io.interlock.core.decider.StateFixtures.assertAccepted;
import static io.interlock.core.decider.StateFixtures.assertRefused;
import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.decider.concurrent.CheckResult;
import io.interlock.core.decider.concurrent.CheckedRequest;
import io.interlock.core.decider.concurrent.RecentEntries;
import io.interlock.core.state.IdType;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateVersion;
import io.interlock.core.state.log.ConcurrentCheck;
import io.interlock.core.state.log.LogEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries between a check and its own entry, on {@link StateFixtures#createNetwork}. The follower verifies each decision. */
class ConcurrentCheckTest {
    private final TestInterlock interlock = StateFixtures.createInterlock();
    private final ConcurrentLeader leader = new ConcurrentLeader(interlock);

    @Test
    void blocksTheSecondOfTwoTiesUntilTheFirstIsLogged() {
        CheckResult first = leader.checkCommand("tie1", CLOSE, false);

        assertThat(leader.checkCommand("tie2", CLOSE, false)).isInstanceOf(CheckResult.Blocked.class);

        assertAccepted(leader.logResult(first));
        assertRefused(leader.logResult(leader.checkCommand("tie2", CLOSE, false)), ReasonCode.UNSYNCHRONIZED_PARALLEL);
    }

    @Test
    void rejectsTheSecondOfTwoChecksThatMissedEachOther() {
        CheckResult first = leader.checkCommand("tie1", CLOSE, false);
        leader.dropResult(first);
        CheckResult second = leader.checkCommand("tie2", CLOSE, false);

        assertAccepted(leader.logResult(second));
        assertThat(leader.logResult(first)).isNull();
    }

    @Test
    void rejectsACheckThatACommandOfTheStateThreadHasPassed() {
        CheckResult first = leader.checkCommand("tie1", CLOSE, false);

        assertAccepted(interlock.requestPermit("bob", "tie2", CLOSE));

        assertThat(leader.logResult(first)).isNull();
    }

    @Test
    void logsIndependentChecksInAnyOrderWithTheirOwnVersions() {
        long version = interlock.getState().getVersion();
        CheckResult first = leader.checkCommand("tie1", CLOSE, true);
        interlock.advanceTime(100);
        long laterVersion = interlock.getState().getVersion();

        assertThat(leader.logResult(leader.checkCommand("c.Q0", CLOSE, true)).networkVersion())
                .isEqualTo(laterVersion);
        Decision decision = leader.logResult(first);

        assertThat(decision.networkVersion())
                .isEqualTo(version)
                .isEqualTo(decision.permit().networkVersion());
        assertThat(IdType.parseVersion(decision.permitId()))
                .isEqualTo(interlock.getState().getVersion());
        assertThat(interlock.getFieldCommands().getLast().deadlineStationClockMs())
                .as("the delivery window starts at the check")
                .isEqualTo(interlock.getFieldCommands().getFirst().deadlineStationClockMs() - 100);
    }

    @Test
    void neverCountsACommandThatBreaksItsOwnRules() {
        CheckResult refused = leader.checkCommand("feeder", OPEN, false);

        CheckedRequest next = (CheckedRequest) leader.checkCommand("c.Q0", CLOSE, false);

        assertThat(next.getCheck().pendingCommands()).isEmpty();
        assertRefused(leader.logResult(refused), ReasonCode.LOAD_INTERRUPTION);
    }

    @Test
    void approvesNoCommandBecauseAPendingOneAlreadyEndangersAPermit() {
        TestInterlock paths = StateFixtures.createParallelPaths();
        ConcurrentLeader pathsLeader = new ConcurrentLeader(paths);
        assertAccepted(paths.requestAndDispatch("P", OPEN));
        Runnable refusal = pathsLeader.startCheck("X", OPEN, true);

        CheckResult result = pathsLeader.checkCommand("Y", OPEN, true);
        refusal.run();

        assertRefused(pathsLeader.logResult(result), ReasonCode.PERMIT_CONFLICT);
    }

    @Test
    void usesAnOverrideBesideAnUnrelatedPendingCommand() {
        interlock.changePoint("a.Q0", PointValue.CLOSED);
        Decision refusal = interlock.requestPermit("alice", "a.Q9", CLOSE);
        assertRefused(refusal, ReasonCode.DISCONNECTOR_CHARGING);
        RuleOverride override = (RuleOverride)
                interlock.submitRequest("alice", new Request.RequestOverride(null, refusal.decisionId(), "test"));
        interlock.submitRequest("bob", new Request.ApproveOverride(null, override.id()));
        leader.checkCommand("c.Q0", CLOSE, false);

        assertAccepted(leader.logResult(
                leader.checkRequest(new Request.Command("key", "a.Q9", CLOSE, false, override.id(), true))));
    }

    @Test
    void marksARefusalAsUndecidedIfATimeoutEndsTheProofOfItsOverride() {
        Decision refusal = interlock.requestPermit("alice", "feeder", OPEN);
        assertRefused(refusal, ReasonCode.LOAD_INTERRUPTION);
        RuleOverride override = (RuleOverride)
                interlock.submitRequest("alice", new Request.RequestOverride(null, refusal.decisionId(), "test"));
        interlock.submitRequest("bob", new Request.ApproveOverride(null, override.id()));

        int pollCount = 0;
        for (; ; pollCount++) {
            Decision decision = leader.logResult(leader.checkUntilTimeout(
                    new Request.Command("key" + pollCount, "feeder", OPEN, false, override.id(), true), pollCount));
            if (decision.permit() != null) {
                break;
            }
            assertThat(decision.reasons()).as("timeout at poll %d", pollCount).anyMatch(Reason::undecided);
        }
        assertThat(pollCount).isPositive();
    }

    @Test
    void refusesTheDispatchOfAPermitWhoseSectionChangedDuringItsCheck() {
        CheckResult result = leader.checkCommand("a.Q0", CLOSE, false);
        interlock.changePoint("a.Q9", PointValue.CLOSED, PointValue.OPEN);

        assertRefused(interlock.dispatchPermit(leader.logResult(result)), ReasonCode.SECTION_CHANGED);
    }

    @Test
    void dispatchesNothingWhoseProofTheLogContradicts() {
        CheckResult result = leader.checkCommand("tie1", CLOSE, true);

        interlock.changePoint("tie2", PointValue.CLOSED);

        assertThat(leader.logResult(result)).isNull();
    }

    @ParameterizedTest
    @EnumSource(TagKind.class)
    void repeatsADispatchAfterATag(TagKind kind) {
        CheckResult result = leader.checkCommand("tie1", CLOSE, true);

        boolean isOnDevice = kind == TagKind.DO_NOT_OPERATE;
        interlock.submitRequest(
                "bob",
                new Request.AddTag(null, kind, isOnDevice ? "tie1" : null, null, isOnDevice ? null : "SPUR", "crew"));

        assertThat(leader.logResult(result)).isNull();
    }

    @Test
    void repeatsARefusalAfterTheRemovalOfItsTag() {
        Tag tag = (Tag) interlock.submitRequest(
                "bob", new Request.AddTag(null, TagKind.DO_NOT_OPERATE, "tie1", null, null, "crew"));
        CheckResult result = leader.checkCommand("tie1", CLOSE, true);

        interlock.submitRequest("bob", new Request.RemoveTag(null, tag.id()));

        assertThat(leader.logResult(result)).isNull();
    }

    @Test
    void repeatsACheckAfterAChangeOfSettingsOrTerm() {
        CheckResult first = leader.checkCommand("tie1", CLOSE, true);
        interlock.applyChange(new AdminAction.SuspendSensor("a.VT", 5));
        assertThat(leader.logResult(first)).isNull();

        CheckResult second = leader.checkCommand("tie1", CLOSE, true);
        interlock.startTerm(1);
        assertThat(leader.logResult(second)).isNull();
    }

    @Test
    void repeatsACheckThatIsTooOld() {
        CheckResult result = leader.checkCommand("tie1", CLOSE, true);

        interlock.advanceSilently(ConcurrentCheck.MAX_AGE_MS + 1);

        assertThat(leader.logResult(result)).isNull();
    }

    @Test
    void refusesTheDispatchOfAPermitThatWasCancelledDuringItsCheck() {
        String permitId = interlock.requestPermit("alice", "tie1", CLOSE).permitId();
        CheckResult result = leader.checkDispatch(permitId);

        interlock.submitRequest("alice", new Request.CancelPermit(null, permitId));

        assertRefused(leader.logResult(result), ReasonCode.PERMIT_CANCELLED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dispatchesADisconnectorAfterATripOnlyIfThatProtectsIt(boolean isTripRecorded) {
        if (isTripRecorded) {
            assertAccepted(interlock.requestAndDispatch("b.Q9", CLOSE));
        }
        interlock.changePoint("c.Q0", PointValue.CLOSED);
        CheckResult result = leader.checkCommand("a.Q9", CLOSE, true);
        interlock.changePoint("c.Q0", PointValue.OPEN);

        Decision decision = leader.logResult(result);

        assertThat(decision != null).isEqualTo(isTripRecorded);
        if (isTripRecorded) {
            InterlockState state = interlock.getState();
            long checkVersion =
                    state.getTables().permits().findPermit(decision.permitId()).checkVersion();
            assertThat(state.getTopology()
                            .getRecentTrips()
                            .hasTripAfter(state.getModel().getPoints().requireIndex("c.Q0"), checkVersion))
                    .isTrue();
        }
    }

    @Test
    void retainsAReadingThatWasLostDuringTheCheckAlsoAcrossASnapshot() {
        CheckResult result = leader.checkCommand("tie1", CLOSE, false);
        interlock.changePoint("tie2", PointValue.BAD_QUALITY);
        interlock.reloadFollower();

        assertAccepted(leader.logResult(result));

        assertThat(interlock.getState().createSnapshot().network().retainedReadings())
                .hasSize(1);
        interlock.reloadFollower();
    }

    @Test
    void verifierFindsAnEntryThatIgnoresAConcurrentPermit() {
        CheckedRequest first = (CheckedRequest) leader.checkCommand("tie1", CLOSE, false);
        RecentEntries recentEntries = new RecentEntries();
        StateVersion checkedVersion = interlock.getState().publishVersion();
        interlock.requestPermit("bob", "tie2", CLOSE);
        recentEntries.addEntry(interlock.getLastEntry(), interlock.getLastEffects(), checkedVersion);
        InterlockState state = interlock.getState().copy();
        long nowMs = interlock.getNowMs();

        LogEntry entry =
                new LogEntry(state.getTerm(), state.getVersion(), nowMs, nowMs, first.decideAgain(state, nowMs, nowMs));

        assertThat(DecisionVerifier.findMismatch(
                        state, LoggedDecision.findDecision(state.publishVersion(), entry, recentEntries)))
                .contains("counted the other's command");
    }
}
