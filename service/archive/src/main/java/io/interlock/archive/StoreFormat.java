package io.interlock.archive;

import io.interlock.archive.store.KeyValueStore;
import io.interlock.core.InvalidInputException;
import java.util.List;

/** The version of the key layout, kept in each store. */
final class StoreFormat {
    private static final long VERSION = 1;

    private StoreFormat() {}

    /** Marks a new {@code store} with the current version, and refuses one with another version. */
    static void checkVersion(KeyValueStore store, String storeName) {
        byte[] stored = store.get(Keys.FORMAT.createKey());
        if (stored == null) {
            store.write(List.of(new KeyValueStore.Row(Keys.FORMAT.createKey(), Keys.encodeNumber(VERSION))));
        } else if (Keys.readNumber(stored, 0) != VERSION) {
            throw new InvalidInputException("the %s has format version %d, expected %d"
                    .formatted(storeName, Keys.readNumber(stored, 0), VERSION));
        }
    }
}
