package io.interlock.dnp3.application;

import java.util.List;

/**
 * An object header with the objects that follow it.
 *
 * @param startIndex the first index of a range, and otherwise 0
 * @param count the number of points that the header names, also if no objects follow
 */
public record ObjectBlock(
        ObjectVariation variation,
        ObjectQualifier qualifier,
        long startIndex,
        long count,
        List<EncodedObject> objects) {
    /** The index of an object whose header has only a count. */
    public static final long NO_INDEX = -1;

    /** One object without its prefix. A packed one has its bits in one byte. */
    public record EncodedObject(long index, byte[] bytes) {}

    public static ObjectBlock ofAllPoints(ObjectVariation variation) {
        return new ObjectBlock(variation, ObjectQualifier.ALL_POINTS, 0, 0, List.of());
    }

    /** For a {@code qualifier} with a range, {@code objects} must have consecutive indexes. */
    public static ObjectBlock ofObjects(
            ObjectVariation variation, ObjectQualifier qualifier, List<EncodedObject> objects) {
        long startIndex = qualifier.hasStartAndStop() ? objects.getFirst().index() : 0;
        return new ObjectBlock(variation, qualifier, startIndex, objects.size(), objects);
    }
}
