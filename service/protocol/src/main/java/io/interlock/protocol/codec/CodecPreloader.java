package io.interlock.protocol.codec;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** Builds Jackson's serializers and deserializers in advance. Each takes milliseconds, otherwise on its first use. */
public final class CodecPreloader {
    private final ObjectMapper mapper;
    private final Set<Class<?>> visitedClasses = new HashSet<>();

    private CodecPreloader(ObjectMapper mapper) {
        this.mapper = mapper;
    }

    /** Prepares {@link BinaryCodec} for {@code types}, their record components and their permitted subclasses. */
    public static void preloadBinaryTypes(Class<?>... types) {
        Stream.of(types).forEach(new CodecPreloader(BinaryCodec.MAPPER)::preloadType);
    }

    /** Prepares {@link Json} in the same way. */
    public static void preloadJsonTypes(Class<?>... types) {
        Stream.of(types).forEach(new CodecPreloader(Json.getMapper())::preloadType);
    }

    private void preloadType(Type type) {
        if (type instanceof ParameterizedType container) {
            Stream.of(container.getActualTypeArguments()).forEach(this::preloadType);
        } else if (type instanceof Class<?> value
                && (value.isRecord() || value.isSealed())
                && visitedClasses.add(value)) {
            // Both calls fill the caches of the mapper.
            mapper.writerFor(value);
            mapper.readerFor(value);
            if (value.isRecord()) {
                Stream.of(value.getRecordComponents()).forEach(component -> preloadType(component.getGenericType()));
            } else {
                Stream.of(value.getPermittedSubclasses()).forEach(this::preloadType);
            }
        }
    }
}
