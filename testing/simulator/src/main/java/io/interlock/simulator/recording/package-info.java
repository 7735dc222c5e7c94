/** The record of what really happened in the field, for independent checkers. */
package io.interlock.simulator.recording;
