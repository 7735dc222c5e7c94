package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.explain.CommandEvaluator;
import io.interlock.core.model.Action;
import io.interlock.core.prover.search.SearchHints;
import io.interlock.core.prover.search.WorkMeter;
import io.interlock.core.state.InterlockState;
import org.junit.jupiter.api.Test;

class StateQueriesTest {
    @Test
    void searchProvesThePermitThatItWouldIssueAndLeavesItsStateUnchanged() {
        assertThat(countRenewalSteps(true)).isLessThan(countRenewalSteps(false) / 2);
    }

    /** Returns the work that the next check must do for a new permit to open a breaker. */
    private static long countRenewalSteps(boolean isSearchedBefore) {
        TestInterlock interlock = StateFixtures.createInterlock();
        interlock.changePoint("a.Q0", PointValue.CLOSED);
        Request opening = new Request.Command("key", "a.Q0", Action.OPEN, false, null, true);
        InterlockState worker = interlock.getState().copy();
        if (isSearchedBefore) {
            StateQueries.searchHints(worker, new Submission("alice", opening), ArchiveLookup.EMPTY, new SearchHints());
        }
        assertThat(worker.getTopology().listOutstanding()).isEmpty();
        assertThat(worker.createSnapshot()).isEqualTo(interlock.getState().createSnapshot());

        StateFixtures.assertAccepted((Decision) interlock.submitRequest("alice", opening));
        WorkMeter meter = interlock.getState().getTopology().getWorkMeter();
        long firstStep = meter.getStepCount();
        new CommandEvaluator(
                        interlock.getState().getTopology(), interlock.getState().getRuleModes(), point -> 0)
                .renewSupports();
        return meter.getStepCount() - firstStep;
    }
}
