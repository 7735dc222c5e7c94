package io.interlock.replica.commit;

import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.codec.BinaryCodec;
import java.util.List;

/** A log entry with its stored bytes, so that it is encoded once and a leader never decodes its own entries. */
public record EncodedEntry(LogEntry entry, byte[] bytes) {
    /** The stored form of one payload of the replicated log. */
    record Batch(List<byte[]> entries) {}

    public static EncodedEntry encodeEntry(LogEntry entry) {
        return new EncodedEntry(entry, BinaryCodec.encode(entry));
    }

    public static byte[] encodeBatch(List<EncodedEntry> entries) {
        return BinaryCodec.encode(
                new Batch(entries.stream().map(EncodedEntry::bytes).toList()));
    }

    public static List<EncodedEntry> decodeBatch(byte[] payload) {
        return BinaryCodec.decode(payload, Batch.class).entries().stream()
                .map(bytes -> new EncodedEntry(BinaryCodec.decode(bytes, LogEntry.class), bytes))
                .toList();
    }
}
