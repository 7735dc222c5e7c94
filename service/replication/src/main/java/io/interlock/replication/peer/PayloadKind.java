package io.interlock.replication.peer;

/** What an opaque payload between replicas contains. */
public enum PayloadKind {
    APPLICATION_MESSAGE,
    SNAPSHOT
}
