/** The interlock command line. */
package io.interlock.cli;
