/** Measures where each logged request spends its time. Nothing here affects a decision. See journal/request-trace.md. */
package io.interlock.replica.tracing;
