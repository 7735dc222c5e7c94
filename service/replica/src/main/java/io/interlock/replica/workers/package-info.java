/** Threads with their own copies of the committed state, which verify decisions and search for hard proofs. */
package io.interlock.replica.workers;
