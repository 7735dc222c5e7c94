/** A simulated SCADA: IEC 60870-5-104 masters that know nothing of permits. */
@NullMarked
package io.interlock.simulator.scada;

import org.jspecify.annotations.NullMarked;
