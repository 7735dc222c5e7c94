package io.interlock.generator;

/**
 * Positions of stations on a square lattice, and their division into islands. Rows alternate in direction, so
 * consecutive indexes are always neighbors and each island, a range of indexes, is one region.
 */
final class Geography {
    static final int NO_STATION = -1;

    private final int stationCount;
    private final int columnCount;
    private final int secondIslandStart;
    private final int thirdIslandStart;

    /** One island below 4 stations, two below 10, and otherwise three with 70%, 20% and 10% of the stations. */
    Geography(int stationCount) {
        this.stationCount = stationCount;
        columnCount = (int) Math.ceil(Math.sqrt(stationCount));
        secondIslandStart = Math.max(3, stationCount * 7 / 10);
        thirdIslandStart = stationCount < 10 ? stationCount : stationCount * 9 / 10;
    }

    int getIsland(int stationIndex) {
        if (stationIndex < secondIslandStart) {
            return 0;
        }
        return stationIndex < thirdIslandStart ? 1 : 2;
    }

    boolean isFirstInIsland(int stationIndex) {
        return stationIndex == 0 || getIsland(stationIndex) != getIsland(stationIndex - 1);
    }

    int getRow(int stationIndex) {
        return stationIndex / columnCount;
    }

    int getColumn(int stationIndex) {
        return mirrorOddRow(getRow(stationIndex), stationIndex % columnCount);
    }

    /** The station at the given offset if it exists and is in the same island, otherwise {@link #NO_STATION}. */
    int findNeighbor(int stationIndex, int columnOffset, int rowOffset) {
        int column = getColumn(stationIndex) + columnOffset;
        int row = getRow(stationIndex) + rowOffset;
        if (column < 0 || column >= columnCount || row < 0) {
            return NO_STATION;
        }
        int neighbor = row * columnCount + mirrorOddRow(row, column);
        return neighbor < stationCount && getIsland(neighbor) == getIsland(stationIndex) ? neighbor : NO_STATION;
    }

    private int mirrorOddRow(int row, int offset) {
        return row % 2 == 0 ? offset : columnCount - 1 - offset;
    }
}
