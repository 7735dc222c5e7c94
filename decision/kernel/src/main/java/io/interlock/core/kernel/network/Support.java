package io.interlock.core.kernel.network;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntLists;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * What the check of a proof needed from its {@link Facts}: for some keys, a <em>requirement</em>, which has one bit for
 * each status that the key may have. The proven claim is true on all facts of the same model that meet them. Immutable.
 */
public final class Support {
    public static final int STATUS_COUNT = Integer.SIZE;
    public static final int ANY_STATUS = -1;

    /** Keys are numbered by station, so a support has few blocks of this many keys. */
    public static final int BLOCK_SIZE = 16;

    private final IntList blocks;
    private final int[] keys;
    private final int[] requirements;

    /** Collects the reads of one check. */
    public static final class Recorder {
        private final IntArrayList keys = new IntArrayList();
        private final IntArrayList requirements = new IntArrayList();

        /** Returns the key of each read. */
        public IntList getKeys() {
            return IntLists.unmodifiable(keys);
        }

        /** Of the reads from {@code firstIndex} on, those with {@code requirement} turned out not to matter. */
        public void discardReads(int firstIndex, int requirement) {
            for (int index = firstIndex; index < keys.size(); index++) {
                if (requirements.getInt(index) == requirement) {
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
        IntList neededKeys = new IntArrayList(recorder.keys.size());
        IntList neededRequirements = new IntArrayList(recorder.keys.size());
        IntSet blockSet = new IntOpenHashSet();
        for (int index = 0; index < recorder.keys.size(); index++) {
            if (recorder.requirements.getInt(index) != ANY_STATUS) {
                neededKeys.add(recorder.keys.getInt(index));
                neededRequirements.add(recorder.requirements.getInt(index));
                blockSet.add(recorder.keys.getInt(index) / BLOCK_SIZE);
            }
        }
        keys = neededKeys.toIntArray();
        requirements = neededRequirements.toIntArray();
        blocks = new IntImmutableList(blockSet);
    }

    /** Returns the distinct blocks of the keys. */
    public IntList getBlocks() {
        return blocks;
    }

    /** Returns, for each status, the set of statuses for which {@code function} has the same result. */
    public static int[] createRequirements(IntUnaryOperator function) {
        return IntStream.range(0, STATUS_COUNT)
                .map(status -> IntStream.range(0, STATUS_COUNT)
                        .map(other -> function.applyAsInt(other) == function.applyAsInt(status) ? 1 << other : 0)
                        .sum())
                .toArray();
    }

    /** Returns the key of each requirement. */
    public IntList getKeys() {
        return new IntImmutableList(keys);
    }

    public boolean agreesWith(Facts facts) {
        for (int index = 0; index < keys.length; index++) {
            if ((requirements[index] & (1 << facts.getStatus(keys[index]))) == 0) {
                return false;
            }
        }
        return true;
    }
}
