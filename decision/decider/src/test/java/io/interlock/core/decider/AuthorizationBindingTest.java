package io.interlock.core.decider;

import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.decider.check.SafetyChecker;
import io.interlock.core.explain.CommandEvaluator;
import io.interlock.core.explain.ReadingAges;
import io.interlock.core.explain.Verdict;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.kernel.CommandRequest;
import io.interlock.core.kernel.network.Command;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A faulty evaluator must not decide what an authorization covers. */
class AuthorizationBindingTest {
    private final TestInterlock interlock = StateFixtures.createRing(FormatLevel.NEWEST);

    @Test
    void voidsThePermitsThatTheKernelNamesAndNoOthers() {
        String permitId = interlock.requestPermit("alice", "Q2", CLOSE).permitId();
        interlock.advanceSilently(3_000);
        CommandRequest request = createOpening("coupler");
        Verdict verdict = checkRequest(request);
        Verdict faulty = new Verdict(
                verdict.reasons(),
                verdict.approval(),
                List.of(new Verdict.Preemption("other", ReasonCode.TAGGED, false)),
                verdict.notes());

        assertThat(SafetyChecker.bindToAuthorization(faulty, request).preemptions())
                .extracting(Verdict.Preemption::permitId)
                .containsExactly(permitId);
    }

    @Test
    void rejectsAnAuthorizationForAWiderOverride() {
        interlock.advanceSilently(3_000);
        CommandRequest request = createOpening("coupler");
        Verdict verdict = checkRequest(new CommandRequest(
                request.command(), null, Map.of(ReasonCode.NETWORK_SPLIT, IntSet.of()), request.modes()));

        assertThatIllegalStateException()
                .isThrownBy(() -> SafetyChecker.bindToAuthorization(verdict, request))
                .withMessageContaining("NETWORK_SPLIT");
    }

    private CommandRequest createOpening(String device) {
        int index = interlock.getState().getModel().getPoints().requireIndex(device);
        return new CommandRequest(new Command(index, OPEN, false), null, Map.of(), RuleModes.DEFAULTS);
    }

    private Verdict checkRequest(CommandRequest request) {
        return new CommandEvaluator(interlock.getState().getTopology(), request.modes(), ReadingAges.UNAVAILABLE)
                .checkRequest(request);
    }
}
