/** Reads of the committed state and the archive, kept off the path of decisions. */
package io.interlock.replica.reads;
