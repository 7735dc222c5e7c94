package io.interlock.core.state.table;

import io.interlock.core.api.EncodedModel;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures a tree of records by reflection, so that a limit covers a new component without a change of its own. */
public final class RecordSizes {
    private static final int OBJECT_BYTES = 40;

    private static final ClassValue<List<Method>> ACCESSORS = new ClassValue<>() {
        @Override
        protected List<Method> computeValue(Class<?> type) {
            return Stream.of(type.getRecordComponents())
                    .map(RecordComponent::getAccessor)
                    .toList();
        }
    };

    private RecordSizes() {}

    /** Returns an estimate of the heap size of {@code record}, which is the same on every replica. */
    public static long estimateBytes(Record record) {
        return estimateBytes(record, (field, value) -> {});
    }

    /** Also passes each string and collection to {@code visitor}, with the name of its record component. */
    public static long estimateBytes(Record record, BiConsumer<String, Object> visitor) {
        long bytes = OBJECT_BYTES;
        for (Method accessor : ACCESSORS.get(record.getClass())) {
            try {
                bytes += estimateBytes(accessor.getName(), accessor.invoke(record), visitor);
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException("cannot call " + accessor, e);
            }
        }
        return bytes;
    }

    private static long estimateBytes(String field, @Nullable Object value, BiConsumer<String, Object> visitor) {
        return switch (value) {
            case String text -> {
                visitor.accept(field, text);
                yield OBJECT_BYTES + (long) Character.BYTES * text.length();
            }
            case Collection<?> elements -> {
                visitor.accept(field, elements);
                long bytes = OBJECT_BYTES;
                for (Object element : elements) {
                    bytes += Integer.BYTES + estimateBytes(field, element, visitor);
                }
                yield bytes;
            }
            case Map<?, ?> map ->
                estimateBytes(field, map.keySet(), visitor) + estimateBytes(field, map.values(), visitor);
            // The upload of a model has its own limit, and only one model can await approval.
            case EncodedModel ignored -> 0;
            case Record record -> estimateBytes(record, visitor);
            case null, default -> 0;
        };
    }
}
