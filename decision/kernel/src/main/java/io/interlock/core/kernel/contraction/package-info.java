/** The components of the switches that have the same position in every world. See docs/safety.md. */
package io.interlock.core.kernel.contraction;
