/** Replays the decisions of recorded cluster runs, and counts their work. See journal/local-proofs.md. */
package io.interlock.benchmarks.trace;
