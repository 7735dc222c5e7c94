package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import java.util.List;

/**
 * A model in compressed form, so that no thread that orders the log parses or serializes its elements. It is either inline,
 * or a reference to chunks in the archive, which keeps a large model out of snapshots and out of any single log entry.
 *
 * @param hash identifies the model
 * @param content empty in a reference
 * @param chunkHashes the SHA-256 of each consecutive part of the content; empty if the model is inline
 */
public record EncodedModel(
        String hash,
        String content,
        @SinceLevel(EncodedModel.CHUNK_LEVEL) List<String> chunkHashes) {
    /** The first format level with references. */
    public static final int CHUNK_LEVEL = 5;

    public EncodedModel(String hash, String content) {
        this(hash, content, List.of());
    }

    @Override
    public String toString() {
        return "EncodedModel[" + hash + "]";
    }
}
