package io.interlock.systemtests.simulation;

import io.interlock.simulator.recording.FieldEvent;

/** No command causes an accident in the simulator's physical model, which shares no code with the rules. */
final class AccidentChecker implements PromiseChecker {
    @Override
    public void checkFieldEvent(FieldEvent event, long timeNs) {
        if (event instanceof FieldEvent.AccidentOccurred) {
            throw new AssertionError(event + " at " + timeNs + " ns");
        }
    }
}
