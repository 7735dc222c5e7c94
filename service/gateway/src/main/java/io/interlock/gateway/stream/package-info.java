/** The protocol-independent state of a station, shared by a driver and the uplink. */
package io.interlock.gateway.stream;
