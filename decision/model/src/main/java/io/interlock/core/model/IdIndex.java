package io.interlock.core.model;

import io.interlock.core.InvalidInputException;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Maps the ids of one namespace to dense indices, and indices to ids and display names. */
public final class IdIndex {
    public static final int ABSENT = -1;
    public static final int MAX_TEXT_LENGTH = 1024;

    private final String elementType;
    private final String[] ids;
    private final String[] names;
    /** All ids in sequence. A lookup then reads three compact arrays, and no scattered objects. */
    private final String joinedIds;

    private final int[] offsets;
    /** An open-addressing table of indices, at most half full. */
    private final int[] slots;

    /** The ids of {@code elements} must be distinct. */
    <T> IdIndex(
            String elementType, List<T> elements, Function<T, String> getId, Function<T, @Nullable String> getName) {
        this.elementType = elementType;
        ids = new String[elements.size()];
        names = new String[ids.length];
        offsets = new int[ids.length + 1];
        slots = new int[HashCommon.arraySize(ids.length, 0.5f)];
        Arrays.fill(slots, ABSENT);
        for (int index = 0; index < ids.length; index++) {
            ids[index] = getId.apply(elements.get(index));
            names[index] = getDisplayName(ids[index], getName.apply(elements.get(index)));
            offsets[index + 1] = offsets[index] + ids[index].length();
        }
        joinedIds = String.join("", ids);
        for (int index = 0; index < ids.length; index++) {
            slots[findSlot(ids[index])] = index;
        }
    }

    public static String getDisplayName(String id, @Nullable String name) {
        return name == null || name.isBlank() ? id : name;
    }

    public int size() {
        return ids.length;
    }

    /** Returns the index of {@code id}, or {@link #ABSENT}. */
    public int findIndex(String id) {
        return slots[findSlot(id)];
    }

    /** Returns whether the element {@code index} has {@code id}. */
    public boolean hasId(int index, String id) {
        return offsets[index + 1] - offsets[index] == id.length() && joinedIds.startsWith(id, offsets[index]);
    }

    /** Returns the index of {@code id}, or throws {@link InvalidInputException}. */
    public int requireIndex(String id) {
        int index = findIndex(id);
        if (index == ABSENT) {
            throw new InvalidInputException(elementType + " '" + id + "' is not in the model");
        }
        return index;
    }

    public String getId(int index) {
        return ids[index];
    }

    /** Returns the element's name, or its id if it has none. */
    public String getName(int index) {
        return names[index];
    }

    private int findSlot(String id) {
        int slot = HashCommon.mix(id.hashCode()) & (slots.length - 1);
        while (slots[slot] != ABSENT && !hasId(slots[slot], id)) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
