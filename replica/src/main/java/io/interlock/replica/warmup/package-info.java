/** Runs the replica's code on throwaway data at start, so that no real command pays for class loading or the JIT. */
package io.interlock.replica.warmup;
