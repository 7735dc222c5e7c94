/** The fault harness: runs a cluster under load and faults, and checks the record against each guarantee. */
package io.interlock.faultharness;
