package io.interlock.replication.storage;

import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** The names in a replica's log directory. Numbers are zero-padded, so that names sort numerically. */
final class FileNames {
    static final String SEGMENT_PREFIX = "segment-";
    static final String SNAPSHOT_PREFIX = "snapshot-";
    static final String RETAINED_PREFIX = "retained-";
    static final String HINTS = "hints";
    static final String TEMPORARY_PREFIX = "temporary-";
    static final String QUARANTINE_PREFIX = "corrupt-";

    private FileNames() {}

    static String formatName(String prefix, long number) {
        return String.format(Locale.ROOT, "%s%018d", prefix, number);
    }

    /** Returns the numbers of the files with {@code prefix}, ascending. Other files, such as copies, are ignored. */
    static List<Long> listNumbers(Storage storage, String prefix) throws IOException {
        return storage.listFiles(prefix).stream()
                .map(name -> name.substring(prefix.length()))
                .filter(suffix -> suffix.matches("[0-9]{18}"))
                .map(Long::valueOf)
                .toList();
    }
}
