/** Benchmarks of the HTTP API against a running cluster. */
package io.interlock.benchmarks.api;
