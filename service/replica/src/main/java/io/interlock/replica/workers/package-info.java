/** The threads that verify decisions and search for hard proofs, on published versions of the state. */
package io.interlock.replica.workers;
