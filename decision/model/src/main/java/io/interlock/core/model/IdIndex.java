package io.interlock.core.model;

import io.interlock.core.InvalidInputException;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Maps the ids of one namespace to dense indices, and indices to ids and display names. */
public final class IdIndex {
    public static final int ABSENT = -1;
    public static final int MAX_TEXT_LENGTH = 1024;

    private final String elementType;
    private final List<String> ids = new ArrayList<>();
    private final List<String> names = new ArrayList<>();
    private final Object2IntOpenHashMap<String> indices = new Object2IntOpenHashMap<>();

    IdIndex(String elementType) {
        this.elementType = elementType;
        indices.defaultReturnValue(ABSENT);
    }

    void addElement(String id, @Nullable String name) {
        indices.put(id, ids.size());
        ids.add(id);
        names.add(getDisplayName(id, name));
    }

    static String getDisplayName(String id, @Nullable String name) {
        return name == null || name.isBlank() ? id : name;
    }

    public int size() {
        return ids.size();
    }

    /** Returns the index of {@code id}, or {@link #ABSENT}. */
    public int findIndex(String id) {
        return indices.getInt(id);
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
        return ids.get(index);
    }

    /** Returns the element's name, or its id if it has none. */
    public String getName(int index) {
        return names.get(index);
    }
}
