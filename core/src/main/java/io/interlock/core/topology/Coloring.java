package io.interlock.core.topology;

/** The colors of all sections at one state. */
@SuppressWarnings("DoNotCallSuggester")
public final class Coloring {
    private Coloring() {}

    public static Coloring colorGrid(TopologyState state) {
        throw new UnsupportedOperationException("Coloring is not implemented yet");
    }

    public SectionColor getColor(int section) {
        throw new UnsupportedOperationException("Coloring is not implemented yet");
    }

    /** Returns the index of the certainly energized island of {@code section}, or -1. */
    public int getIsland(int section) {
        throw new UnsupportedOperationException("Coloring is not implemented yet");
    }

    public int getIslandCount() {
        throw new UnsupportedOperationException("Coloring is not implemented yet");
    }
}
