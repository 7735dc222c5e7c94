package io.interlock.archive;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The key spaces of the stores. A key is the prefix byte, length-prefixed texts, then big-endian numbers. */
enum Keys {
    FORMAT('f'),
    ENTRY('e'),
    RECEIPT('k'),
    RESOURCE('r'),
    DECISION_BY_VERSION('v'),
    DECISION_BY_TIME('t'),
    DECISION_BY_USER('u'),
    DECISION_BY_STATION('s'),
    DECISION_BY_DEVICE('d'),
    MODEL_CHUNK('o'),
    MOVEMENT('m'),
    OBSERVATION('b'),
    JOURNAL('j'),
    JOURNAL_PROGRESS('p'),
    CLOCK_STEP('c'),
    HISTORY('h'),
    CHECKPOINT_TIME('i');

    private final byte prefix;

    Keys(char prefix) {
        this.prefix = (byte) prefix;
    }

    byte[] createKey(String... texts) {
        byte[] key = {prefix};
        for (String text : texts) {
            byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
            key = ByteBuffer.allocate(key.length + Integer.BYTES + bytes.length)
                    .put(key)
                    .putInt(bytes.length)
                    .put(bytes)
                    .array();
        }
        return key;
    }

    boolean containsKey(byte[] key) {
        return key[0] == prefix;
    }

    byte[] createKey(long number) {
        return appendNumber(createKey(), number);
    }

    /** Keys sort by {@code number} if it is not negative. */
    static byte[] appendNumber(byte[] key, long number) {
        return ByteBuffer.allocate(key.length + Long.BYTES)
                .put(key)
                .putLong(number)
                .array();
    }

    static byte[] encodeNumber(long number) {
        return appendNumber(new byte[0], number);
    }

    /** Returns the last number of {@code bytes} for {@code indexFromEnd} 0, and the one before it for 1. */
    static long readNumber(byte[] bytes, int indexFromEnd) {
        return ByteBuffer.wrap(bytes).getLong(bytes.length - (indexFromEnd + 1) * Long.BYTES);
    }
}
