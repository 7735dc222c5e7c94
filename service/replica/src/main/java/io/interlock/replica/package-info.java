/** The interface, settings and environment of a replica. */
package io.interlock.replica;
