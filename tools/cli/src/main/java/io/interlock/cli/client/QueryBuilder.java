package io.interlock.cli.client;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Collects the options that a user gave as query parameters. */
final class QueryBuilder {
    private final Map<String, String> parameters = new LinkedHashMap<>();

    /** Ignores a null {@code value}. */
    QueryBuilder addParameter(String name, @Nullable Object value) {
        if (value != null) {
            parameters.put(name, value.toString());
        }
        return this;
    }

    Map<String, String> build() {
        return parameters;
    }
}
