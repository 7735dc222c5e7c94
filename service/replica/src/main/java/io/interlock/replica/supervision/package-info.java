/** Background work that turns the committed state into alarms and shadow observations. */
@NullMarked
package io.interlock.replica.supervision;

import org.jspecify.annotations.NullMarked;
