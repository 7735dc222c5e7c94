package io.interlock.core.decider;

import static io.interlock.core.api.Rejection.Kind.INVALID;
import static io.interlock.core.decider.StateFixtures.assertAccepted;
import static io.interlock.core.decider.StateFixtures.assertRefused;
import static io.interlock.core.decider.StateFixtures.assertRejected;
import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.Rejection;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.TelemetryBatch;
import io.interlock.core.decider.check.SafetyChecker;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogValidityTest {
    private TestInterlock interlock = StateFixtures.createInterlock();

    @Test
    void appliesAnEntryOnlyInItsTermAndOnItsPredecessor() {
        InterlockState replica = interlock.getState().copy();
        Decision decision = interlock.requestAndDispatch("tie1", CLOSE);
        LogEntry entry = interlock.getLastEntry();
        assertThat(decision.networkVersion()).isEqualTo(replica.getVersion());
        assertThat(replica.applyEntry(entry, entry.term() + 1).applied()).isFalse();
        assertThat(replica.getOutstandingPermits()).isEmpty();
        assertThat(replica.applyEntry(entry, entry.term()).fieldCommands()).hasSize(1);
        assertThat(replica.applyEntry(entry, entry.term()).applied()).isFalse();
    }

    @Test
    void detectsADecisionThatDoesNotFollowFromItsState() {
        InterlockState predecessor = interlock.getState().copy();
        interlock.requestPermit("alice", "tie1", CLOSE);
        LogEntry entry = interlock.getLastEntry();
        LogEntry late =
                new LogEntry(entry.term(), entry.predecessorVersion(), entry.logTimeMs() + 2_001, 0, entry.content());
        assertThat(DecisionVerifier.findMismatch(predecessor, late)).contains("staleness");

        TestInterlock other = StateFixtures.createInterlock();
        other.requestPermit("bob", "tie2", CLOSE);
        LogEntry conflicting =
                new LogEntry(entry.term(), other.getState().getVersion(), entry.logTimeMs(), 0, entry.content());
        assertThat(DecisionVerifier.findMismatch(other.getState(), conflicting)).contains("UNSYNCHRONIZED_PARALLEL");
    }

    @Test
    void excusesAMismatchOnlyForAnotherEvaluatorVersion() {
        InterlockState predecessor = interlock.getState().copy();
        assertThat(interlock.requestPermit("alice", "c.Q0", CLOSE).evaluatorVersion())
                .isEqualTo(SafetyChecker.EVALUATOR_VERSION);
        Reason reason = Reason.of(ReasonCode.TAGGED, "A note says: too many positions are uncertain to prove it safe.");

        assertThat(verifyAsRefusal(predecessor, List.of(reason), SafetyChecker.EVALUATOR_VERSION))
                .contains("PERMITTED");
        assertThat(verifyAsRefusal(predecessor, List.of(reason), null)).contains("PERMITTED");
        assertThat(verifyAsRefusal(predecessor, List.of(reason), SafetyChecker.EVALUATOR_VERSION + 1))
                .isNull();
    }

    @Test
    void reportsARefusedOpeningThatOmitsAConflictOrCitesAPreemptibleOne() {
        interlock = new TestInterlock(new TestNetworkBuilder()
                .addSource("G", "a")
                .addBreaker("coupler", "a", "b", Position.CLOSED)
                .addDisconnector("Q1", "a", "b", Position.OPEN)
                .addLoad("D", "b")
                .buildDefinition());
        Decision closing = interlock.requestPermit("alice", "Q1", CLOSE);
        InterlockState predecessor = interlock.getState().copy();
        List<Reason> reasons =
                interlock.requestPermit("bob", "coupler", Action.OPEN).reasons();
        assertThat(reasons).extracting(Reason::code).containsExactly(ReasonCode.LOAD_INTERRUPTION);
        List<Reason> withConflict = List.of(reasons.getFirst(), Reason.of(ReasonCode.PERMIT_CONFLICT, "conflict"));
        assertThat(verifyAsRefusal(predecessor, reasons, SafetyChecker.EVALUATOR_VERSION))
                .isNull();
        assertThat(verifyAsRefusal(predecessor, withConflict, SafetyChecker.EVALUATOR_VERSION))
                .isNotNull();

        interlock.dispatchPermit(closing);
        predecessor = interlock.getState().copy();
        assertThat(interlock.requestPermit("bob", "coupler", Action.OPEN).reasons())
                .extracting(Reason::code)
                .contains(ReasonCode.PERMIT_CONFLICT, ReasonCode.LOAD_INTERRUPTION);
        assertThat(verifyAsRefusal(predecessor, reasons, SafetyChecker.EVALUATOR_VERSION))
                .isNotNull();
    }

    /** The close violates two locked rules, and a verification first looks for only one. */
    @Test
    void acceptsALockedRefusalOnlyForOneOfItsReasons() {
        interlock = new TestInterlock(new TestNetworkBuilder()
                .addSource("G", "a")
                .addDisconnector("Q1", "a", "b", Position.OPEN)
                .addEarthingSwitch("Q8", "b", Position.CLOSED)
                .addLoad("D", "b")
                .buildDefinition());
        InterlockState predecessor = interlock.getState().copy();
        List<Reason> reasons = interlock.requestPermit("alice", "Q1", CLOSE).reasons().stream()
                .filter(reason -> reason.mode() == RuleMode.LOCKED)
                .toList();
        List<Reason> unrelated = List.of(Reason.of(ReasonCode.DEVICE_RESERVED, "reserved"));

        assertThat(reasons)
                .hasSizeGreaterThan(1)
                .allSatisfy(reason -> assertThat(
                                verifyAsRefusal(predecessor, List.of(reason), SafetyChecker.EVALUATOR_VERSION))
                        .isNull());
        assertThat(unrelated.getFirst().mode()).isEqualTo(RuleMode.LOCKED);
        assertThat(verifyAsRefusal(predecessor, unrelated, SafetyChecker.EVALUATOR_VERSION))
                .isNotNull();
    }

    @Test
    void acceptsARefusalWhoseSearchLeftAnOpeningRuleAsANote() {
        InterlockState predecessor = interlock.getState().copy();
        assertThat(interlock.requestPermit("alice", "feeder", OPEN).reasons())
                .extracting(Reason::code)
                .containsExactly(ReasonCode.LOAD_INTERRUPTION);
        List<Reason> reasons = List.of(Reason.of(ReasonCode.NETWORK_SPLIT, "split"));
        String note =
                "Warning: too many positions are uncertain to decide LOAD_INTERRUPTION, so this opening could interrupt supply.";

        assertThat(verifyAsRefusal(predecessor, reasons, List.of(note), SafetyChecker.EVALUATOR_VERSION))
                .isNull();
        assertThat(verifyAsRefusal(predecessor, reasons, List.of("Warning: other"), SafetyChecker.EVALUATOR_VERSION))
                .isNotNull();
    }

    /** Verifies the last decision with its result replaced by a refusal for {@code reasons}. */
    private String verifyAsRefusal(InterlockState predecessor, List<Reason> reasons, Integer evaluatorVersion) {
        return verifyAsRefusal(predecessor, reasons, List.of(), evaluatorVersion);
    }

    private String verifyAsRefusal(
            InterlockState predecessor, List<Reason> reasons, List<String> notes, Integer evaluatorVersion) {
        LogEntry entry = interlock.getLastEntry();
        Receipt receipt = ((EntryContent.Answer) entry.content()).receipt();
        Decision decision = (Decision) receipt.reply();
        Decision refusal = new Decision(
                decision.decisionId(),
                Outcome.REFUSED,
                decision.networkVersion(),
                null,
                reasons,
                notes,
                false,
                decision.wallTimeMs(),
                decision.user(),
                decision.requestId(),
                decision.station(),
                decision.device(),
                decision.action(),
                false,
                null,
                List.of(),
                evaluatorVersion,
                null);
        EntryContent answer = new EntryContent.Answer(new Receipt(receipt.submission(), refusal), null);
        return DecisionVerifier.findMismatch(
                predecessor,
                new LogEntry(entry.term(), entry.predecessorVersion(), entry.logTimeMs(), entry.wallTimeMs(), answer));
    }

    @Test
    void restoresIntoANewIncarnation() {
        Decision issued = interlock.requestPermit("alice", "tie1", CLOSE);
        Decision dispatched = interlock.requestAndDispatch("c.Q0", CLOSE);
        interlock.submitRequest(
                "alice",
                new Request.RequestOverride(
                        null, interlock.requestPermit("alice", "feeder", OPEN).decisionId(), "test"));
        StationReport unfenced = interlock.createSnapshotReport("A");
        assertRejected(
                INVALID,
                "incarnation",
                () -> interlock.getDecider().decideRestore(new EntryContent.Restore(1, "test")));
        interlock.getDecider().decideRestore(new EntryContent.Restore(2, "test"));

        assertThat(interlock.getPermitState(issued)).isEqualTo(PermitState.VOIDED);
        assertThat(interlock.getPermitState(dispatched)).isEqualTo(PermitState.IN_DOUBT);
        assertThat(interlock.getState().getOverrides()).isEmpty();
        interlock
                .getDecider()
                .decideTelemetry(new TelemetryBatch("g1", List.of(unfenced), List.of("A"), List.of(), false));
        assertThat(interlock.getReading("tie1").isUnknown()).isTrue();

        // The lost entries had dispatched the permit on tie1.
        interlock.connectStations();
        interlock.sendReports(
                "g1", interlock.createSnapshotReport("A", "tie1"), interlock.createSnapshotReport("C", "c.Q0"));
        assertThat(interlock.getReading("c.Q0")).isEqualTo(Reading.COMMAND_PENDING);
        Decision refusal = interlock.requestPermit("bob", "tie2", CLOSE);
        assertRefused(refusal, ReasonCode.UNSYNCHRONIZED_PARALLEL);
        assertThat(refusal.decisionId()).startsWith("d-2-");
        assertRejected(
                Rejection.Kind.CONFLICT,
                "pending",
                () -> interlock.submitRequest(
                        "bob", new Request.AddTag(null, TagKind.HOLD, null, null, "TIE", "test")));
        interlock.sendReports("g1", interlock.createSnapshotReport("A"));
        assertAccepted(interlock.requestPermit("bob", "tie2", CLOSE));
    }
}
