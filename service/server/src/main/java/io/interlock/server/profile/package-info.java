/** Measures the threads, memory and collector pauses of a replica's process. */
package io.interlock.server.profile;
