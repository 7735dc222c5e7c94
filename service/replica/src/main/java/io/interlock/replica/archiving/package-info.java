/** Moves committed entries to the archive off the state thread, and copies missing ones from peers. */
package io.interlock.replica.archiving;
