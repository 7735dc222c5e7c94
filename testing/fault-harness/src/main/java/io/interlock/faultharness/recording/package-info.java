/** The files of a run, and the clock of their timestamps. */
package io.interlock.faultharness.recording;
