/** The SCADA proxy: an IEC 60870-5-104 server that relays monitoring data and turns switch commands into permits. */
@NullMarked
package io.interlock.gateway.proxy;

import org.jspecify.annotations.NullMarked;
