package io.interlock.replication.storage;

import io.interlock.replication.model.ClusterState;
import io.interlock.replication.model.Decoder;
import io.interlock.replication.model.Encoder;
import io.interlock.replication.model.Membership;
import io.interlock.replication.model.Snapshot;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Keeps the newest snapshot in one file. Its methods block and are thread-safe. */
public final class SnapshotStore {
    private static final String TEMPORARY_NAME = FileNames.TEMPORARY_PREFIX + "snapshot";

    private final Storage storage;
    private boolean isClosed;

    public SnapshotStore(Storage storage) {
        this.storage = storage;
    }

    /** Stores {@code snapshot} durably, then deletes all but the newest. */
    public synchronized void saveSnapshot(Snapshot snapshot) throws IOException {
        if (isClosed) {
            throw new IOException("the snapshot store is closed");
        }
        storage.replaceFile(TEMPORARY_NAME, formatName(snapshot.index()), encodeSnapshot(snapshot));
        List<Long> indexes = FileNames.listNumbers(storage, FileNames.SNAPSHOT_PREFIX);
        for (long index : indexes.subList(0, indexes.size() - 1)) {
            storage.deleteFile(formatName(index));
        }
    }

    /** Returns the newest snapshot, or {@link Snapshot#EMPTY}. */
    public synchronized Snapshot loadSnapshot() throws IOException {
        List<Long> indexes = FileNames.listNumbers(storage, FileNames.SNAPSHOT_PREFIX);
        if (indexes.isEmpty()) {
            return Snapshot.EMPTY;
        }
        String name = formatName(indexes.getLast());
        return decodeSnapshot(name, storage.readFile(name));
    }

    /** Waits for a save in progress and refuses later ones. */
    public synchronized void close() {
        isClosed = true;
    }

    /** Returns the content of a snapshot file, which is also the format in which snapshots are sent. */
    public static byte[] encodeSnapshot(Snapshot snapshot) {
        ClusterState cluster = snapshot.cluster();
        byte[] applicationState = snapshot.applicationState();
        Encoder body = Frames.startFirstBody();
        body.writeLong(snapshot.index()).writeInt(snapshot.term()).writeMembership(cluster.membership());
        writeAddresses(body, cluster.addresses());
        body.writeList(
                cluster.bootNonces().entrySet(),
                nonce -> body.writeString(nonce.getKey()).writeLong(nonce.getValue()));
        body.writeBytes(snapshot.partialEntry()).writeBoolean(applicationState != null);
        if (applicationState != null) {
            body.writeBytes(applicationState);
        }
        boolean hasDemoted = !cluster.membership().demoted().isEmpty();
        if (hasDemoted || !cluster.removedAddresses().isEmpty()) { // Release 4.0.0 ignores the remaining bytes.
            writeAddresses(body, cluster.removedAddresses());
        }
        if (hasDemoted) {
            body.writeDemoted(cluster.membership());
        }
        return Frames.encodeFrame(body.toByteArray(), 0, Frames.NO_SALT);
    }

    /** Verifies and decodes {@code file}; {@code name} identifies it in error messages. */
    public static Snapshot decodeSnapshot(String name, byte[] file) throws IOException {
        Decoder body = Frames.openFirstBody(name, file);
        long index = body.readIndex();
        int term = body.readInt();
        Membership membership = body.readMembership();
        Map<String, String> addresses = body.readMap(body::readString);
        Map<String, Long> bootNonces = body.readMap(body::readLong);
        byte[] partialEntry = body.readBytes();
        byte[] applicationState = body.readBoolean() ? body.readBytes() : null;
        Map<String, String> removedAddresses = body.hasRemaining() ? body.readMap(body::readString) : Map.of();
        return new Snapshot(
                index,
                term,
                new ClusterState(
                        body.hasRemaining() ? body.readDemoted(membership) : membership,
                        addresses,
                        bootNonces,
                        removedAddresses),
                partialEntry,
                applicationState);
    }

    private static void writeAddresses(Encoder body, Map<String, String> addresses) {
        body.writeList(
                addresses.entrySet(),
                address -> body.writeString(address.getKey()).writeString(address.getValue()));
    }

    private static String formatName(long index) {
        return FileNames.formatName(FileNames.SNAPSHOT_PREFIX, index);
    }
}
