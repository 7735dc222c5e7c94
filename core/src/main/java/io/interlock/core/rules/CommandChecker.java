package io.interlock.core.rules;

import io.interlock.core.topology.Command;
import io.interlock.core.topology.Preview;
import io.interlock.core.topology.TopologyState;
import java.util.List;

/** The entry point of the decision engine. Cheap to construct; no method changes logical state. */
@SuppressWarnings({"DoNotCallSuggester", "UnusedVariable"})
public final class CommandChecker {
    public CommandChecker(TopologyState state, RuleModes modes, ReadingAges ages) {}

    /** Checks a new command: own position, reservation, all rules and conflicts with outstanding permits. */
    public Verdict checkCommand(Command command) {
        throw new UnsupportedOperationException("not implemented yet");
    }

    /** Checks the command of the outstanding permit {@code permitId} again, as if that permit did not exist. */
    public Verdict recheckPermit(Command command, String permitId) {
        throw new UnsupportedOperationException("not implemented yet");
    }

    /** Returns the rules that closing an earthing switch at {@code node} would violate. */
    public List<Reason> checkPortableEarth(int node) {
        throw new UnsupportedOperationException("not implemented yet");
    }

    /** Returns those of {@code sections} that {@code command} newly energizes in some world. */
    public int[] findEnergizedSections(Command command, int[] sections) {
        throw new UnsupportedOperationException("not implemented yet");
    }

    /** Returns the color changes and the lost loads of {@code command}. */
    public Preview previewCommand(Command command) {
        throw new UnsupportedOperationException("not implemented yet");
    }
}
