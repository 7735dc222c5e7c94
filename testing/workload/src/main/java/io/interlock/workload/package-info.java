/** Open-loop operator workload for the bench and demo commands. */
package io.interlock.workload;
