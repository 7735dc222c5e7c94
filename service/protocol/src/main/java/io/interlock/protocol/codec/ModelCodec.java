package io.interlock.protocol.codec;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.Sha256;
import io.interlock.core.model.ModelDefinition;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Base64;
import java.util.zip.GZIPInputStream;

/** Converts a model to and from its form in the log: {@link BinaryCodec}, then gzip, then Base64. */
public final class ModelCodec {
    private ModelCodec() {}

    public static EncodedModel encodeModel(ModelDefinition model) {
        byte[] bytes = BinaryCodec.encode(model.requireKilovolts());
        return new EncodedModel(Sha256.computeHex(bytes), Base64.getEncoder().encodeToString(Gzip.compress(bytes)));
    }

    /** {@code model} must be inline. */
    public static ModelDefinition decodeModel(EncodedModel model) {
        try (GZIPInputStream input =
                new GZIPInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(model.content())))) {
            return BinaryCodec.decode(input.readAllBytes(), ModelDefinition.class);
        } catch (IOException | IllegalArgumentException e) {
            throw new InvalidInputException("cannot decode model " + model.hash() + ": " + e.getMessage(), e);
        }
    }
}
