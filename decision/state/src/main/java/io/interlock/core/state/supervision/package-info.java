/** Replicated state that reports on the field: alarms, movements, commissioning and shadow mode. */
@NullMarked
package io.interlock.core.state.supervision;

import org.jspecify.annotations.NullMarked;
