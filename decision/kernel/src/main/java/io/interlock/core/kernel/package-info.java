/** The kernel, which alone authorizes a permit. See docs/safety.md. */
package io.interlock.core.kernel;
