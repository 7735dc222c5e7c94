/** The stored form of log entries. */
package io.interlock.core.state.log;
