package io.interlock.core.state;

import io.interlock.core.api.EncodedModel;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.state.table.CompiledModel;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Compiles models and keeps the most recently used. It is thread-safe, so that a worker can compile a model before the
 * state thread needs it. A miss costs time only.
 */
public final class ModelCache {
    /** The most models that may await approval at once. */
    public static final int MAX_PROPOSED_MODEL_COUNT = 1;

    private static final int CAPACITY = MAX_PROPOSED_MODEL_COUNT + 2;

    private final Function<EncodedModel, ModelDefinition> decoder;
    private final LinkedHashMap<String, CompiledModel> modelsByHash = new LinkedHashMap<>(CAPACITY, 1, true);

    private final Map<String, CompiledModel> compilationsByHash = new ConcurrentHashMap<>();

    private final Map<String, PreparedActivation> preparationsByHash = new ConcurrentHashMap<>();

    public ModelCache(Function<EncodedModel, ModelDefinition> decoder) {
        this.decoder = decoder;
    }

    /** Compiles {@code model} unless it is cached. Throws InvalidInputException if it is invalid. */
    public GridModel prepareModel(EncodedModel model) {
        return getCompiledModel(model).getGrid();
    }

    /** Returns a cache with the same decoder, and no model. */
    public ModelCache createEmptyCopy() {
        return new ModelCache(decoder);
    }

    /** Shares the compiled models of {@code other}, whose order of eviction stays unchanged. */
    public void addModelsOf(ModelCache other) {
        other.listModels().forEach(this::storeModel);
    }

    private synchronized List<CompiledModel> listModels() {
        return List.copyOf(modelsByHash.values());
    }

    /** As {@link #prepareModel}, and also compares it with the cached model {@code activeHash}, which it may replace. */
    public void prepareUpdate(EncodedModel model, String activeHash) {
        CompiledModel active = findModel(activeHash);
        CompiledModel compiled = getCompiledModel(model);
        if (active != null) {
            var unused = compiled.getMigration(active);
        }
    }

    public CompiledModel getCompiledModel(EncodedModel model) {
        CompiledModel cached = findModel(model.hash());
        if (cached != null) {
            return cached;
        }
        // A second thread that needs the same model waits for the first one's result.
        CompiledModel compiled = compilationsByHash.computeIfAbsent(
                model.hash(), hash -> storeModel(new CompiledModel(hash, GridModel.compile(decoder.apply(model)))));
        compilationsByHash.remove(model.hash());
        return compiled;
    }

    /** Removes the model with {@code hash}. States that use it keep it. */
    public synchronized void removeModel(String hash) {
        modelsByHash.remove(hash);
    }

    /** Frees the prepared activations of all models except the {@code proposed} ones. */
    public void retainPreparations(List<EncodedModel> proposed) {
        preparationsByHash
                .keySet()
                .retainAll(proposed.stream().map(EncodedModel::hash).toList());
    }

    @Nullable
    PreparedActivation findPreparation(EncodedModel model) {
        return preparationsByHash.get(model.hash());
    }

    void storePreparation(EncodedModel model, PreparedActivation preparation) {
        preparationsByHash.put(model.hash(), preparation);
    }

    private synchronized @Nullable CompiledModel findModel(String hash) {
        return modelsByHash.get(hash);
    }

    private synchronized CompiledModel storeModel(CompiledModel model) {
        CompiledModel stored = modelsByHash.computeIfAbsent(model.getHash(), hash -> model);
        if (modelsByHash.size() > CAPACITY) {
            modelsByHash.pollFirstEntry();
        }
        return stored;
    }
}
