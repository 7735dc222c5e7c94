package io.interlock.core.kernel.network;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntLists;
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

    /** Keys are numbered by station, so a support has few blocks of this many keys. */
    public static final int BLOCK_SIZE = 16;

    private final IntArrayList keys = new IntArrayList();
    private final IntArrayList requirements = new IntArrayList();

    /** Collects the reads of one check. */
    public static final class Recorder {
        private final IntArrayList keys = new IntArrayList();
        private final IntArrayList requirements = new IntArrayList();

        /** Returns the key of each read. */
        public IntList getKeys() {
            return IntLists.unmodifiable(keys);
        }

        public int getReadCount() {
            return keys.size();
        }

        public void clear() {
            keys.clear();
            requirements.clear();
        }

        /** Of the reads from {@code firstIndex} to before {@code endIndex}, those whose requirement {@code isNeedless} do not matter. */
        public void discardReads(int firstIndex, int endIndex, IntPredicate isNeedless) {
            for (int index = firstIndex; index < endIndex; index++) {
                if (isNeedless.test(requirements.getInt(index))) {
                    requirements.set(index, ANY_STATUS);
                }
            }
        }

        void recordRequirement(int key, int requirement) {
            keys.add(key);
            requirements.add(requirement);
        }
    }

    public Support(Recorder recorder) {
        for (int index = 0; index < recorder.keys.size(); index++) {
            if (recorder.requirements.getInt(index) != ANY_STATUS) {
                keys.add(recorder.keys.getInt(index));
                requirements.add(recorder.requirements.getInt(index));
            }
        }
    }

    /** Returns the distinct blocks of the keys. */
    public IntList listBlocks() {
        IntList blocks = new IntArrayList();
        for (int index = 0; index < keys.size(); index++) {
            if (blocks.lastIndexOf(keys.getInt(index) / BLOCK_SIZE) < 0) {
                blocks.add(keys.getInt(index) / BLOCK_SIZE);
            }
        }
        return blocks;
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
        return IntLists.unmodifiable(keys);
    }

    public boolean agreesWith(Facts facts) {
        for (int index = 0; index < keys.size(); index++) {
            if ((requirements.getInt(index) & (1 << facts.getStatus(keys.getInt(index)))) == 0) {
                return false;
            }
        }
        return true;
    }
}
