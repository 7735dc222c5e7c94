package io.interlock.systemtests.simulation;

import io.interlock.core.api.Resource;
import io.interlock.core.state.InterlockState;
import io.interlock.simulator.recording.FieldEvent;

/** Checks one promise against true time and the true field, which no simulated process can read. */
interface PromiseChecker {
    /** Checks a committed reply, which the leader decided on {@code state} at the true time {@code decidedNs}. */
    default void checkReply(InterlockState state, Resource reply, long decidedNs) {}

    void checkFieldEvent(FieldEvent event, long timeNs);
}
