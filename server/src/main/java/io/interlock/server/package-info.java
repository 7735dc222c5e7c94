/** Replica process: HTTP API, configuration and wiring. */
package io.interlock.server;
