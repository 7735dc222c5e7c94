/** The interlocking rules and their modes. */
package io.interlock.core.kernel.rules;
