/** Measures a running cluster under the operator workload. */
package io.interlock.workload.bench;
