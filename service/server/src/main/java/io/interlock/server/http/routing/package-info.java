/** Matches requests to routes, enforces access and limits, and writes responses. */
package io.interlock.server.http.routing;
