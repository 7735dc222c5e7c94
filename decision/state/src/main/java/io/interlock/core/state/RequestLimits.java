package io.interlock.core.state;

import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds every string and list of a request, including those that its decider ignores: the log entry and the receipt
 * store the whole request. It walks the record components, so a new field is covered without a check of its own.
 */
final class RequestLimits {
    static final int MAX_LIST_SIZE = 20_000;
    static final int MAX_TOTAL_LENGTH = 1_000_000;

    private static final ClassValue<List<Method>> ACCESSORS = new ClassValue<>() {
        @Override
        protected List<Method> computeValue(Class<?> type) {
            return Stream.of(type.getRecordComponents())
                    .map(RecordComponent::getAccessor)
                    .toList();
        }
    };

    private RequestLimits() {}

    /** Throws {@link RejectedException} that names the field which exceeds a limit. */
    static void validateRequest(Request request) {
        DecisionContext.validateLength("The request", measureValue("request", request), MAX_TOTAL_LENGTH);
    }

    /** Returns the number of characters in all strings of {@code value}. */
    private static long measureValue(String field, @Nullable Object value) {
        long length = 0;
        switch (value) {
            case String text -> {
                length = text.length();
                DecisionContext.validateLength(field, length, DecisionContext.MAX_TEXT_LENGTH);
            }
            case List<?> list -> {
                if (list.size() > MAX_LIST_SIZE) {
                    throw RejectedException.createInvalid(
                            field + " has " + list.size() + " elements; the limit is " + MAX_LIST_SIZE);
                }
                for (Object element : list) {
                    length += measureValue(field, element);
                }
            }
            // The server encodes a model itself, from an upload with its own limit.
            case EncodedModel ignored -> {}
            case Record record -> {
                for (Method accessor : ACCESSORS.get(record.getClass())) {
                    length += measureValue(accessor.getName(), readComponent(record, accessor));
                }
            }
            case null, default -> {}
        }
        return length;
    }

    private static @Nullable Object readComponent(Record record, Method accessor) {
        try {
            return accessor.invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot call " + accessor, e);
        }
    }
}
