package io.interlock.benchmarks.trace;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.state.order.CircuitSearch;
import io.interlock.core.state.order.RestrictedSwitches;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;

/** The decider's search for unreleased trips behind a permitted close. Nobody releases the trips of a trace. */
final class TripNotes {
    private static final int MAX_NOTE_COUNT = 3;

    private final TopologyState state;
    private final BitSet trippedBreakers = new BitSet();

    TripNotes(TopologyState state) {
        this.state = state;
    }

    void applyChange(Trace.Change change) {
        if (change.trippedBreaker() != IdIndex.ABSENT) {
            trippedBreakers.set(change.trippedBreaker());
        }
    }

    IntSet findNotedBreakers(Command command) {
        RestrictedSwitches trips = new RestrictedSwitches(
                device -> trippedBreakers.get(device) && state.getReading(device) != Reading.CLOSED,
                trippedBreakers::stream);
        return command.isClose()
                ? CircuitSearch.assumeUnknownSwitchesOpen(state)
                        .findRestrictedEnds(command.device(), trips, MAX_NOTE_COUNT)
                : IntSet.of();
    }
}
