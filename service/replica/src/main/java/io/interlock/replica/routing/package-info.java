/** Delivers operations from any replica to the current leader, within a deadline. */
package io.interlock.replica.routing;
