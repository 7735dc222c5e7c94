package io.interlock.core.kernel.network;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntLists;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * What the check of a proof needed from its {@link Facts}: for some keys, a <em>requirement</em>, which has one bit for
 * each status that the key may have. The proven claim is true on all facts of the same model that meet them. Immutable.
 */
public final class Support {
    public static final int STATUS_COUNT = Integer.SIZE;
    public static final int ANY_STATUS = -1;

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
        int[] indices = IntStream.range(0, recorder.keys.size())
                .filter(index -> recorder.requirements.getInt(index) != ANY_STATUS)
                .toArray();
        keys = new int[indices.length];
        requirements = new int[indices.length];
        Arrays.setAll(keys, index -> recorder.keys.getInt(indices[index]));
        Arrays.setAll(requirements, index -> recorder.requirements.getInt(indices[index]));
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
