package io.interlock.core.prover.topology;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** For each node and {@link ColorFact}, whether the fact is known to be true, known to be false, or neither. */
final class KnownFacts {
    /** The low byte has one bit for each false fact, and the high byte one for each true fact. */
    private final char[] flags;

    private final IntArrayList nodesWithTrueFacts = new IntArrayList();

    KnownFacts(int nodeCount) {
        flags = new char[nodeCount];
    }

    /** Returns the bit {@code 1 << fact.index} for each fact that is known to be false. */
    int getFalseFacts(int node) {
        return flags[node] & 0xff;
    }

    boolean isFalse(ColorFact fact, int node) {
        return (flags[node] & (1 << fact.index)) != 0;
    }

    boolean isTrue(ColorFact fact, int node) {
        return (flags[node] & (0x100 << fact.index)) != 0;
    }

    void markTrue(ColorFact fact, IndexSet nodes) {
        for (int position = 0; position < nodes.size(); position++) {
            int node = nodes.getMember(position);
            flags[node] |= (char) (0x100 << fact.index);
            nodesWithTrueFacts.add(node);
        }
    }

    void clearTrueFacts() {
        for (int index = 0; index < nodesWithTrueFacts.size(); index++) {
            flags[nodesWithTrueFacts.getInt(index)] &= (char) 0xff;
        }
        nodesWithTrueFacts.clear();
    }

    void setKnownFalse(ColorFact fact, IndexSet nodes, boolean isKnown) {
        for (int position = 0; position < nodes.size(); position++) {
            setFlag(nodes.getMember(position), 1 << fact.index, isKnown);
        }
    }

    void forgetFalse(ColorFact fact) {
        for (int node = 0; node < flags.length; node++) {
            setFlag(node, 1 << fact.index, false);
        }
    }

    /** Marks the two facts as false at all nodes. */
    void markFalse(ColorFact fact, ColorFact otherFact) {
        char bits = (char) ((1 << fact.index) | (1 << otherFact.index));
        for (int node = 0; node < flags.length; node++) {
            flags[node] |= bits;
        }
    }

    /** Marks the two facts as false at all nodes, and forgets all others. */
    void resetToFalse(ColorFact fact, ColorFact otherFact) {
        Arrays.fill(flags, (char) ((1 << fact.index) | (1 << otherFact.index)));
    }

    private void setFlag(int node, int flag, boolean isSet) {
        flags[node] = (char) (isSet ? flags[node] | flag : flags[node] & ~flag);
    }
}
