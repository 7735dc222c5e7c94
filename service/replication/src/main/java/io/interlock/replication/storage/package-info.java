/** The write-ahead log and the snapshot files of one replica. */
package io.interlock.replication.storage;
