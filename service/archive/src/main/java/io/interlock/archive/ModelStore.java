package io.interlock.archive;

import io.interlock.archive.store.KeyValueStore;
import io.interlock.archive.store.KeyValueStore.Order;
import io.interlock.archive.store.KeyValueStore.Row;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.state.log.EntryContent.ModelChunk;
import io.interlock.protocol.codec.ModelCodec;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The models in an archive, as chunks under their hashes. Whatever copies the archive, such as a backup or a rebuilt replica,
 * thereby has every model that its snapshot or history refers to. Thread-safe.
 */
public final class ModelStore {
    /** A command waits for the replication of at most one chunk, which takes about 1 ms at 1 Gbit/s. */
    public static final int CHUNK_LENGTH = 128 << 10;

    private final KeyValueStore store;
    private final LongFunction<ArchiveEntry> entryReader;

    ModelStore(KeyValueStore store, LongFunction<ArchiveEntry> entryReader) {
        this.store = store;
        this.entryReader = entryReader;
    }

    /** Returns whether {@code model} is inline and longer than a chunk, and {@code formatLevel} has references. */
    public static boolean needsChunks(EncodedModel model, int formatLevel) {
        return formatLevel >= EncodedModel.CHUNK_LEVEL && model.content().length() > CHUNK_LENGTH;
    }

    /** Returns the consecutive parts of the inline {@code model}. */
    public static List<ModelChunk> splitModel(EncodedModel model) {
        String content = model.content();
        return IntStream.iterate(0, start -> start < content.length(), start -> start + CHUNK_LENGTH)
                .mapToObj(start ->
                        new ModelChunk(content.substring(start, Math.min(content.length(), start + CHUNK_LENGTH))))
                .toList();
    }

    /** The key ends with the version, so that removing a later copy of a chunk keeps the earlier one. */
    static void addIndexRows(ArchiveEntry entry, List<Row> rows) {
        if (entry.modelChunk() != null) {
            byte[] prefix = Keys.MODEL_CHUNK.createKey(entry.modelChunk().computeHash());
            rows.add(new Row(Keys.appendNumber(prefix, entry.networkVersion()), new byte[0]));
        }
    }

    public boolean hasChunk(String chunkHash) {
        return findIndexRow(chunkHash) != null;
    }

    /** Throws {@link InvalidInputException} if a chunk of {@code model} is missing. */
    public void requireChunks(EncodedModel model) {
        model.chunkHashes().forEach(chunkHash -> requireChunkVersion(model, chunkHash));
    }

    /** Decodes a reference or an inline {@code model}, or throws {@link InvalidInputException}. */
    public ModelDefinition loadModel(EncodedModel model) {
        String content = model.chunkHashes().isEmpty()
                ? model.content()
                : model.chunkHashes().stream()
                        .map(chunkHash -> entryReader.apply(requireChunkVersion(model, chunkHash)))
                        .map(entry -> Objects.requireNonNull(entry.modelChunk()).content())
                        .collect(Collectors.joining());
        return ModelCodec.decodeModel(new EncodedModel(model.hash(), content));
    }

    private long requireChunkVersion(EncodedModel model, String chunkHash) {
        Row row = findIndexRow(chunkHash);
        if (row == null) {
            throw new InvalidInputException("the archive lacks chunk " + chunkHash + " of model " + model.hash());
        }
        return Keys.readNumber(row.key(), 0);
    }

    private @Nullable Row findIndexRow(String chunkHash) {
        byte[] prefix = Keys.MODEL_CHUNK.createKey(chunkHash);
        return store.findFirst(prefix, Keys.appendNumber(prefix, Long.MAX_VALUE), Order.ASCENDING);
    }
}
