package io.interlock.core.api;

/**
 * A model in compressed form. Log entries and snapshots carry it as one string, so that they are never delayed by
 * parsing or serializing its elements.
 *
 * @param hash identifies the model
 */
public record EncodedModel(String hash, String content) {
    @Override
    public String toString() {
        return "EncodedModel[" + hash + "]";
    }
}
