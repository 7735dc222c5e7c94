package io.interlock.cli.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats records as aligned columns. */
final class Table<T> {
    private final Map<String, Function<T, @Nullable Object>> columns = new LinkedHashMap<>();

    Table<T> addColumn(String heading, Function<T, @Nullable Object> getter) {
        columns.put(heading, getter);
        return this;
    }

    Stream<String> formatRows(List<T> rows) {
        List<List<String>> lines = new ArrayList<>(List.of(List.copyOf(columns.keySet())));
        rows.forEach(row -> lines.add(columns.values().stream()
                .map(getter -> formatCell(getter.apply(row)))
                .toList()));
        String format = IntStream.range(0, columns.size())
                .map(column -> lines.stream()
                        .mapToInt(line -> line.get(column).length())
                        .max()
                        .orElseThrow())
                .mapToObj(width -> "%-" + width + "s")
                .collect(Collectors.joining("  "));
        return lines.stream().map(line -> format.formatted(line.toArray()).stripTrailing());
    }

    private static String formatCell(@Nullable Object value) {
        return value instanceof Collection<?> values
                ? values.stream().map(Object::toString).collect(Collectors.joining(","))
                : Objects.toString(value, "-");
    }
}
