package io.interlock.archive;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A direct-mapped cache of keys that a store lacks. Thread-safe. */
final class AbsentKeyCache {
    private static final int SLOT_COUNT = 1 << 15;

    private final AtomicReferenceArray<@Nullable Probe> probes = new AtomicReferenceArray<>(SLOT_COUNT);

    private static final class Probe {
        final byte[] key;
        volatile boolean isAbsent;

        Probe(byte[] key) {
            this.key = key;
        }
    }

    /** The probe is published before {@code isAbsentFromStore} runs, so a write that the test misses invalidates it. */
    void probeKey(byte[] key, Predicate<byte[]> isAbsentFromStore) {
        Probe probe = new Probe(key);
        probes.set(computeSlotIndex(key), probe);
        probe.isAbsent = isAbsentFromStore.test(key);
    }

    /** Call it after each write of {@code key} to the store. */
    void invalidateKey(byte[] key) {
        int index = computeSlotIndex(key);
        Probe probe = probes.get(index);
        if (probe != null && Arrays.equals(probe.key, key)) {
            probes.set(index, null);
        }
    }

    /** Returns false if the store has {@code key}, or if that is unknown. */
    boolean isKnownAbsent(byte[] key) {
        Probe probe = probes.get(computeSlotIndex(key));
        return probe != null && probe.isAbsent && Arrays.equals(probe.key, key);
    }

    private static int computeSlotIndex(byte[] key) {
        return Math.floorMod(Arrays.hashCode(key), SLOT_COUNT);
    }
}
