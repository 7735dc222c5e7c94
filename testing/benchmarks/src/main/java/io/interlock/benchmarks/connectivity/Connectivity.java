package io.interlock.benchmarks.connectivity;

import io.interlock.core.api.Certainty;
import io.interlock.core.api.Reading;

/** The operation that dominates a check, for comparing designs. */
interface Connectivity {
    void setReading(int device, Reading reading);

    /** Returns whether the terminals of {@code device} are connected in {@code graph} without the device itself. */
    boolean isBypassed(int device, Certainty graph);
}
