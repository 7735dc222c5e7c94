/** The parts of a SCADA proxy that no protocol affects: the buffer of events, its replication, and the life of a switch command. */
@NullMarked
package io.interlock.gateway.relay;

import org.jspecify.annotations.NullMarked;
