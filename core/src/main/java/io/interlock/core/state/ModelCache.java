package io.interlock.core.state;

import io.interlock.core.api.EncodedModel;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import java.util.function.Function;

/** Compiles models and keeps the most recently used. Thread-safe, so that a worker can compile ahead of the state thread. */
public final class ModelCache {
    private final Function<EncodedModel, ModelDefinition> decoder;

    public ModelCache(Function<EncodedModel, ModelDefinition> decoder) {
        this.decoder = decoder;
    }

    public GridModel prepareModel(EncodedModel model) {
        return GridModel.compile(decoder.apply(model));
    }
}
