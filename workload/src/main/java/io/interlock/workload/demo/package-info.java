/** A narrated, self-checking tour of a running cluster. */
package io.interlock.workload.demo;
