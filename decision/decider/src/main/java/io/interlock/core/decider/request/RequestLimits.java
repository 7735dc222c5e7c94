package io.interlock.core.decider.request;

import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.state.table.RecordSizes;
import java.util.Collection;

/**
 * Bounds every string and list of a request, including those that its decider ignores: the log entry and the receipt
 * store the whole request.
 */
public final class RequestLimits {
    public static final int MAX_LIST_SIZE = 20_000;
    static final int MAX_REQUEST_BYTES = 4 << 20;

    private RequestLimits() {}

    /** Throws {@link RejectedException} that names the field which exceeds a limit. */
    static void validateRequest(Request request) {
        long bytes = RecordSizes.estimateBytes((Record) request, RequestLimits::validateField);
        if (bytes > MAX_REQUEST_BYTES) {
            throw RejectedException.createInvalid(
                    "The request needs " + bytes + " bytes of memory; the limit is " + MAX_REQUEST_BYTES);
        }
    }

    private static void validateField(String field, Object value) {
        if (value instanceof String text) {
            DecisionContext.validateLength(field, text.length(), DecisionContext.MAX_TEXT_LENGTH);
        } else if (value instanceof Collection<?> elements && elements.size() > MAX_LIST_SIZE) {
            throw RejectedException.createInvalid(
                    field + " has " + elements.size() + " elements; the limit is " + MAX_LIST_SIZE);
        }
    }
}
