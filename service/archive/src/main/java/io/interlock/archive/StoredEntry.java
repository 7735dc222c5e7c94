package io.interlock.archive;

import io.interlock.archive.store.CorruptStoreException;
import io.interlock.archive.store.KeyValueStore.Row;
import io.interlock.protocol.codec.BinaryCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;

/** An encoded {@link ArchiveEntry} with its link in the {@link HashChain}. */
public record StoredEntry(long networkVersion, byte[] hash, byte[] payload) {
    /** The predecessor of the first entry. */
    public static final StoredEntry ORIGIN = new StoredEntry(0, new byte[HashChain.HASH_BYTES], new byte[0]);

    static StoredEntry fromRow(Row row) {
        byte[] value = row.value();
        return new StoredEntry(
                Keys.readNumber(row.key(), 0),
                Arrays.copyOf(value, HashChain.HASH_BYTES),
                Arrays.copyOfRange(value, HashChain.HASH_BYTES, value.length));
    }

    Row toRow() {
        return new Row(
                Keys.ENTRY.createKey(networkVersion),
                ByteBuffer.allocate(hash.length + payload.length)
                        .put(hash)
                        .put(payload)
                        .array());
    }

    StoredEntry createSuccessor(long successorVersion, byte[] successorPayload) {
        return new StoredEntry(successorVersion, HashChain.computeHash(hash, successorPayload), successorPayload);
    }

    void checkPredecessor(StoredEntry predecessor) {
        if (!Arrays.equals(hash, HashChain.computeHash(predecessor.hash, payload))) {
            throw new CorruptStoreException(
                    "the hash chain of the archive breaks at network version " + networkVersion);
        }
    }

    public ArchiveEntry decodeEntry() {
        return BinaryCodec.decode(payload, ArchiveEntry.class);
    }

    public String formatHash() {
        return HexFormat.of().formatHex(hash);
    }
}
