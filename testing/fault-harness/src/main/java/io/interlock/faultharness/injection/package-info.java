/** The faults, and their schedule. */
package io.interlock.faultharness.injection;
