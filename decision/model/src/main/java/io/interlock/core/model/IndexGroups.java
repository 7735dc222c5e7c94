package io.interlock.core.model;

import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntUnaryOperator;

/** An immutable inverse of a function from member index to group index. */
final class IndexGroups {
    private final int[] offsets;
    private final IntList members;

    /** A member for which {@code groupOf} returns {@link IdIndex#ABSENT} is in no group. */
    IndexGroups(int groupCount, int memberCount, IntUnaryOperator groupOf) {
        offsets = new int[groupCount + 1];
        int[] groups = new int[memberCount];
        for (int member = 0; member < memberCount; member++) {
            groups[member] = groupOf.applyAsInt(member);
            if (groups[member] != IdIndex.ABSENT) {
                offsets[groups[member]]++;
            }
        }
        for (int group = 1; group <= groupCount; group++) {
            offsets[group] += offsets[group - 1];
        }
        int[] sortedMembers = new int[offsets[groupCount]];
        for (int member = memberCount - 1; member >= 0; member--) {
            if (groups[member] != IdIndex.ABSENT) {
                sortedMembers[--offsets[groups[member]]] = member;
            }
        }
        members = new IntImmutableList(sortedMembers);
    }

    IntList getMembers(int group) {
        // Most groups are empty, and a scan of all nodes would otherwise allocate a view for each.
        return offsets[group] == offsets[group + 1]
                ? IntList.of()
                : members.subList(offsets[group], offsets[group + 1]);
    }

    /** Returns the number of members in all groups before {@code group}. */
    int getOffset(int group) {
        return offsets[group];
    }
}
