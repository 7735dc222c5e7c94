/** A cluster in memory, on which a starting replica exercises its code. */
package io.interlock.replica.warmup;
