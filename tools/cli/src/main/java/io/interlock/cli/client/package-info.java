/** The commands that call a running cluster through its HTTP API. */
package io.interlock.cli.client;
