package io.interlock.benchmarks.connectivity;

/** A conducting graph in which each switch is open or closed. All switches start open. */
interface TwoValuedGraph {
    /** Called only when the position changes. */
    void setClosed(int device, boolean closed);

    boolean isBypassed(int device, boolean closed);
}
