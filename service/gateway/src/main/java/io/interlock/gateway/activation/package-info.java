/** Starts data transfer only on the one connection of an outstation that the leader chooses. */
@NullMarked
package io.interlock.gateway.activation;

import org.jspecify.annotations.NullMarked;
