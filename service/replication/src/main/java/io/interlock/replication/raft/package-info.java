/** The adapter to MicroRaft. It uses classes of {@code io.microraft.impl}, so the library's version is pinned. */
package io.interlock.replication.raft;
