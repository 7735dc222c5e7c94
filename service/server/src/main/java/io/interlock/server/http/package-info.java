/** The HTTP server of a replica: settings, authentication and start-up. */
package io.interlock.server.http;
