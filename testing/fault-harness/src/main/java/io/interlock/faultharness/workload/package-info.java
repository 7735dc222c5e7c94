/** Operators who try to make the service break each guarantee. */
package io.interlock.faultharness.workload;
