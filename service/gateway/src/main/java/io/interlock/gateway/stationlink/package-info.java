/** The driver for the Protobuf station link. */
package io.interlock.gateway.stationlink;
