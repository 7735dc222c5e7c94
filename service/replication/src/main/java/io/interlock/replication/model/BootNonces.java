package io.interlock.replication.model;

import java.nio.charset.StandardCharsets;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32;

/**
 * A boot nonce is random, apart from a hash of the address in its replica's own configuration. The log therefore records where
 * each member last started, on every voter that confirmed the start. See journal/bugs/replication-142-restart-forgets-registered-address.md.
 */
public final class BootNonces {
    private static final int RANDOM_BIT_COUNT = 36;
    private static final int HASH_BIT_COUNT = 20;

    /** The highest byte. The nonces of release 4.0.0 are entirely random. */
    private static final long FORMAT_MARKER = 0x5A;

    private BootNonces() {}

    public static long createNonce(String address, RandomGenerator random) {
        CRC32 checksum = new CRC32();
        checksum.update(address.getBytes(StandardCharsets.UTF_8));
        long hash = checksum.getValue() >>> (Integer.SIZE - HASH_BIT_COUNT);
        return ((FORMAT_MARKER << HASH_BIT_COUNT | hash) << RANDOM_BIT_COUNT)
                | (random.nextLong() >>> (Long.SIZE - RANDOM_BIT_COUNT));
    }

    /** Returns false if either nonce has no address. */
    public static boolean haveDifferentAddresses(long first, long second) {
        return hasAddress(first) && hasAddress(second) && first >>> RANDOM_BIT_COUNT != second >>> RANDOM_BIT_COUNT;
    }

    private static boolean hasAddress(long nonce) {
        return nonce >>> (RANDOM_BIT_COUNT + HASH_BIT_COUNT) == FORMAT_MARKER;
    }
}
