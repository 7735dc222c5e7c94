package io.interlock.core.model;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * A set of section indices of one model. Sections are numbered by station, so run-length coding keeps the set small in
 * the log even when it covers half the grid.
 *
 * @param runs alternating counts of absent and present indices, starting at index 0
 */
public record SectionSet(int[] runs) {
    public static final SectionSet EMPTY = new SectionSet(new int[0]);

    /** Encodes {@code sections}, which may be unsorted and contain duplicates. */
    public static SectionSet of(int... sections) {
        int[] sorted = sections.clone();
        Arrays.sort(sorted);
        IntArrayList runs = new IntArrayList();
        int end = 0;
        for (int section : sorted) {
            if (runs.isEmpty() || section > end) {
                runs.add(section - end);
                runs.add(1);
            } else if (section == end) {
                runs.push(runs.popInt() + 1);
            }
            end = section + 1;
        }
        return new SectionSet(runs.toIntArray());
    }

    /** Returns the section indices in ascending order. */
    public int[] toArray() {
        IntArrayList sections = new IntArrayList();
        findFirst(section -> !sections.add(section));
        return sections.toIntArray();
    }

    /** Returns the lowest section index that satisfies {@code predicate}, or {@link IdIndex#ABSENT}. */
    public int findFirst(IntPredicate predicate) {
        int section = 0;
        for (int index = 0; index < runs.length; index += 2) {
            section += runs[index];
            for (int end = section + runs[index + 1]; section < end; section++) {
                if (predicate.test(section)) {
                    return section;
                }
            }
        }
        return IdIndex.ABSENT;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof SectionSet set && Arrays.equals(runs, set.runs);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(runs);
    }

    @Override
    public String toString() {
        return Arrays.toString(toArray());
    }
}
