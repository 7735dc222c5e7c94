package io.interlock.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.interlock.archive.store.KeyValueStore;
import io.interlock.archive.store.KeyValueStore.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds administrative changes by the prefix of their ids in the resource index, which archives of every release have. */
final class ChangeIndex {
    private static final String ID_PREFIX = "c-";
    private static final int MAX_ID_SUFFIX_LENGTH = 40;

    private ChangeIndex() {}

    /** Returns the ids of all changes, the one with the latest update first. */
    static List<String> listChangeIds(KeyValueStore store) {
        List<Row> rows = new ArrayList<>();
        // Keys sort by the length of the id first.
        for (int length = 1; length <= MAX_ID_SUFFIX_LENGTH; length++) {
            store.scan(
                    Keys.RESOURCE.createKey(ID_PREFIX + " ".repeat(length)),
                    Keys.RESOURCE.createKey(ID_PREFIX + "~".repeat(length)),
                    KeyValueStore.Order.ASCENDING,
                    rows::add);
        }
        int idOffset = Keys.RESOURCE.createKey("").length;
        return rows.stream()
                .sorted(Comparator.comparingLong(row -> -Keys.readNumber(row.value(), 0)))
                .map(row -> new String(row.key(), idOffset, row.key().length - idOffset, UTF_8))
                .toList();
    }
}
