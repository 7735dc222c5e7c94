/** The stream of server-sent events. The design is explained in journal/event-stream.md. */
package io.interlock.server.http.events;
