package io.interlock.core.kernel.network;

import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;

/**
 * What the check of a proof needed from its {@link Facts}: for some keys, a <em>requirement</em>, which has one bit for
 * each status that the key may have. The proven claim is true on all facts of the same model that meet them. Immutable.
 */
public final class Support {
    public static final int STATUS_COUNT = Integer.SIZE;
    public static final int ANY_STATUS = -1;
    public static final Support EMPTY = new Support(new Recorder());

    /** Stands for the reads of a check that recorded none. */
    public static final Support UNWATCHABLE = new Support(Recorder.ofUnwatchableRead());

    /** Keys are numbered by station, so a support has few blocks of this many keys. */
    public static final int BLOCK_SIZE = 16;

    private final int[] keys;
    private final boolean isWatchable;
    private final int[] requirements;

    /** Collects the reads of one check. */
    public static final class Recorder {
        private int[] keys = new int[BLOCK_SIZE];
        private int[] requirements = new int[BLOCK_SIZE];
        private int readCount;
        private boolean isWatchable = true;

        private static Recorder ofUnwatchableRead() {
            Recorder recorder = new Recorder();
            recorder.recordRequirement(0, 0);
            return recorder;
        }

        /** Returns the key of each read so far. */
        public IntList getKeys() {
            return new IntImmutableList(keys, 0, readCount);
        }

        public int getReadCount() {
            return readCount;
        }

        /** Returns false once no facts can agree with the reads. */
        public boolean isWatchable() {
            return isWatchable;
        }

        public void clear() {
            isWatchable = true;
            readCount = 0;
        }

        /** Of the reads from {@code firstIndex} to before {@code endIndex}, those whose requirement {@code isNeedless} do not matter. */
        public void discardReads(int firstIndex, int endIndex, IntPredicate isNeedless) {
            for (int index = firstIndex; index < endIndex; index++) {
                requirements[index] = isNeedless.test(requirements[index]) ? ANY_STATUS : requirements[index];
            }
        }

        void recordRequirement(int key, int requirement) {
            if (readCount == keys.length) {
                keys = Arrays.copyOf(keys, 2 * readCount);
                requirements = Arrays.copyOf(requirements, 2 * readCount);
            }
            keys[readCount] = key;
            requirements[readCount++] = requirement;
            isWatchable &= requirement != 0;
        }
    }

    public Support(Recorder recorder) {
        int count = 0;

        for (int index = 0; index < recorder.readCount; index++) {
            count += recorder.requirements[index] == ANY_STATUS ? 0 : 1;
        }
        isWatchable = recorder.isWatchable;
        keys = new int[count];
        requirements = new int[count];
        for (int index = 0, next = 0; next < count; index++) {
            keys[next] = recorder.keys[index];
            requirements[next] = recorder.requirements[index];
            next += requirements[next] == ANY_STATUS ? 0 : 1;
        }
    }

    /** Returns the blocks of the keys of {@code supports}. */
    public static IntSet listBlocks(List<Support> supports) {
        IntSet blocks = new IntOpenHashSet();
        for (Support support : supports) {
            for (int key : support.keys) {
                blocks.add(key / BLOCK_SIZE);
            }
        }
        return blocks;
    }

    public boolean hasKey(int key) {
        return getKeys().contains(key);
    }

    /** Returns, for each status, the set of the statuses that {@code allows} in its place. */
    public static int[] createRequirements(BiPredicate<Integer, Integer> allows) {
        int[] result = new int[STATUS_COUNT];
        for (int pair = 0; pair < STATUS_COUNT * STATUS_COUNT; pair++) {
            result[pair / STATUS_COUNT] |=
                    allows.test(pair / STATUS_COUNT, pair % STATUS_COUNT) ? 1 << (pair % STATUS_COUNT) : 0;
        }
        return result;
    }

    /** Returns the key of each requirement. */
    public IntList getKeys() {
        return new IntImmutableList(keys);
    }

    /** Returns false if no facts can agree with it. */
    public boolean isWatchable() {
        return isWatchable;
    }

    public boolean agreesWith(Facts facts) {
        for (int index = 0; isWatchable && index < keys.length; index++) {
            if ((requirements[index] & (1 << facts.getStatus(keys[index]))) == 0) {
                return false;
            }
        }
        return isWatchable;
    }
}
