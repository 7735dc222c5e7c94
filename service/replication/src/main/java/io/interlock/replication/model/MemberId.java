package io.interlock.replication.model;

/**
 * The identity of a Raft member. A replica that loses its disk has lost its votes and acknowledgements, so it returns
 * with a new random {@code diskId}, as a different member.
 */
public record MemberId(String replicaId, long diskId) {
    /** The disk id of the members that bootstrap creates. */
    public static final long INITIAL_DISK_ID = 0;

    @Override
    public String toString() {
        return diskId == INITIAL_DISK_ID ? replicaId : replicaId + "/" + Long.toHexString(diskId);
    }
}
