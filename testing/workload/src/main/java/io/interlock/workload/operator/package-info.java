/** Simulated operators, who send an open-loop stream of switching commands. */
package io.interlock.workload.operator;
