/** Loads and compiles the code that a replica needs as leader, before it leads. */
package io.interlock.server.warmup;
