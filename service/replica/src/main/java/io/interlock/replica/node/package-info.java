/** Assembles a replica from its components. */
package io.interlock.replica.node;
