/** The protobuf link between stations and gateways. */
package io.interlock.protocol.station;
