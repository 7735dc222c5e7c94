/** Writes log lines to standard error without blocking the threads that log. */
package io.interlock.cli.logging;
