/** A narrated, self-checking demonstration of a running cluster. */
package io.interlock.workload.demo;
