/** The facts that a verdict depends on: readings, outstanding commands and tags. */
package io.interlock.core.kernel.network;
