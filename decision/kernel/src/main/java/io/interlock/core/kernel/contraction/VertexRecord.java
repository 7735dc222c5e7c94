package io.interlock.core.kernel.contraction;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * A cursor on the summary of a set of nodes, which is stored in an array of words: a header, its open breakers, its exits, its
 * branches, and its variable points. A plain open breaker conducts only in the view of isolation. A <em>branch</em> is a line or transformer to another station. An <em>exit</em> is any other edge that may
 * leave the set and conduct.
 */
public final class VertexRecord {
    private static final int PLAIN_FEATURES = 0;
    private static final int POINT_FEATURES = 1;
    private static final int BREAKER_END = 2;
    private static final int EXIT_END = 3;
    private static final int BRANCH_END = 4;
    private static final int POINT_END = 5;
    static final int HEADER_LENGTH = 6;

    private int[] words = IntArrays.EMPTY_ARRAY;
    private int offset;

    /** Collects the parts of one record. */
    static final class Builder {
        final IntArrayList openBreakers = new IntArrayList();
        final IntArrayList exits = new IntArrayList();
        final IntArrayList branches = new IntArrayList();
        final IntArrayList points = new IntArrayList();
        int plainFeatures;
        int pointFeatures;

        /** Appends the record to {@code output}, empties this builder, and returns the offset of the record. */
        int appendRecord(IntArrayList output) {
            int offset = output.size();
            int breakerEnd = offset + HEADER_LENGTH + openBreakers.size();
            int exitEnd = breakerEnd + exits.size();
            output.add(plainFeatures);
            output.add(pointFeatures);
            output.add(breakerEnd);
            output.add(exitEnd);
            output.add(exitEnd + branches.size());
            output.add(exitEnd + branches.size() + points.size());
            moveWords(openBreakers, output);
            moveWords(exits, output);
            moveWords(branches, output);
            moveWords(points, output);
            plainFeatures = 0;
            pointFeatures = 0;
            return offset;
        }

        /** Returns the record in an array of its own, at offset 0, and empties this builder. */
        int[] removeRecord() {
            IntArrayList words = new IntArrayList(exits.size() + points.size() + HEADER_LENGTH);
            appendRecord(words);
            return words.elements();
        }

        private static void moveWords(IntArrayList input, IntArrayList output) {
            for (int index = 0; index < input.size(); index++) {
                output.add(input.getInt(index));
            }
            input.clear();
        }
    }

    void setPosition(int[] newWords, int newOffset) {
        words = newWords;
        offset = newOffset;
    }

    /** Returns the features from the model, the tags and the plain points. */
    public int getPlainFeatures() {
        return words[offset + PLAIN_FEATURES];
    }

    /** Returns the features that the variable points can give. */
    public int getPointFeatures() {
        return words[offset + POINT_FEATURES];
    }

    public int getFirstBreakerIndex() {
        return offset + HEADER_LENGTH;
    }

    public int getFirstExitIndex() {
        return words[offset + BREAKER_END];
    }

    public int getFirstBranchIndex() {
        return words[offset + EXIT_END];
    }

    public int getFirstPointIndex() {
        return words[offset + BRANCH_END];
    }

    public int getEndIndex() {
        return words[offset + POINT_END];
    }

    /** Returns the edge or point at {@code index}. */
    public int getElement(int index) {
        return words[index];
    }
}
