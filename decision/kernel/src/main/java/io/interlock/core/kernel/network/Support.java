package io.interlock.core.kernel.network;

import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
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
        private final Int2IntLinkedOpenHashMap statusesByKey = new Int2IntLinkedOpenHashMap();
        private @Nullable IntList earthedNodes;

        void recordStatus(int key, int status) {
            statusesByKey.put(key, status);
        }

        void recordEarthedNodes(IntList nodes) {
            earthedNodes = nodes;
        }
    }

    public Support(Recorder recorder) {
        keys = recorder.statusesByKey.keySet().toIntArray();
        statuses = recorder.statusesByKey.values().toIntArray();
        earthedNodes = recorder.earthedNodes;
    }

    /** Returns the keys in the order of their first read. */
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
