/** Format levels, which keep stored records and messages readable during a rolling upgrade. */
@NullMarked
package io.interlock.core.format;

import org.jspecify.annotations.NullMarked;
