/** The HTTP API of a replica: server, route table, authentication, event stream and API description. */
package io.interlock.server.http;
