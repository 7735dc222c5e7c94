package io.interlock.core.kernel.logic;

import io.interlock.core.kernel.contraction.VertexRecord;

/** The exits of one vertex. A search reuses one instance for all vertices. */
public final class EdgeRange {
    final VertexRecord record = new VertexRecord();

    /** Whether an index selects an edge of {@link #record}, or is an edge itself. */
    private boolean usesRecord;

    private int firstIndex;
    private int endIndex;

    void selectModelEdges(int firstEdge, int endEdge) {
        usesRecord = false;
        firstIndex = firstEdge;
        endIndex = endEdge;
    }

    void selectRecordEdges(boolean includesOpenBreakers) {
        usesRecord = true;
        firstIndex = includesOpenBreakers ? record.getFirstBreakerIndex() : record.getFirstExitIndex();
        endIndex = record.getFirstPointIndex();
    }

    public int getFirstIndex() {
        return firstIndex;
    }

    public int getEndIndex() {
        return endIndex;
    }

    boolean hasEdge(int edge) {
        int index = usesRecord ? firstIndex : Math.max(firstIndex, edge);
        while (index < endIndex && getEdge(index) != edge) {
            index++;
        }
        return index < endIndex;
    }

    public int getEdge(int index) {
        return usesRecord ? record.getElement(index) : index;
    }
}
