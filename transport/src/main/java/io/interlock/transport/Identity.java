package io.interlock.transport;

/** The subject of a certificate: what a process is, and its replica, gateway or station id. */
public record Identity(Role role, String id) {
    /** The kind of process. */
    public enum Role {
        REPLICA,
        GATEWAY,
        STATION,
        SIMULATOR
    }
}
