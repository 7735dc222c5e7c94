package io.interlock.core.kernel.network;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the check of a proof read from its {@link Facts}. The check is deterministic, so the proof is valid on
 * all facts of the same model that agree with its support. Immutable.
 */
public final class Support {
    private final int[] keys;
    private final int[] statuses;
    private final @Nullable IntList earthedNodes;

    /** Collects the reads of one check. */
    public static final class Recorder {
        private final IntList keys = new IntArrayList();
        private final IntList statuses = new IntArrayList();
        private @Nullable IntList earthedNodes;

        void recordStatus(int key, int status) {
            keys.add(key);
            statuses.add(status);
        }

        void recordEarthedNodes(IntList nodes) {
            earthedNodes = nodes;
        }
    }

    public Support(Recorder recorder) {
        keys = recorder.keys.toIntArray();
        statuses = recorder.statuses.toIntArray();
        earthedNodes = recorder.earthedNodes;
    }

    /** Returns the key of each read. */
    public IntList getKeys() {
        return new IntImmutableList(keys);
    }

    public boolean agreesWith(Facts facts) {
        for (int index = 0; index < keys.length; index++) {
            if (facts.getStatus(keys[index]) != statuses[index]) {
                return false;
            }
        }
        return earthedNodes == null || earthedNodes.equals(facts.getEarthedNodes());
    }
}
