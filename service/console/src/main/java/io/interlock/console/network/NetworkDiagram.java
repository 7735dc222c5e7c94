package io.interlock.console.network;

import java.util.List;

/** The geometry of the whole network. Adjacent positions are about {@code spacing} apart. */
public record NetworkDiagram(
        String modelHash, int width, int height, int spacing, List<StationPosition> stations, List<LineRoute> lines) {
    /** The center of a station. */
    public record StationPosition(String id, int x, int y) {}

    /** A line between two or more stations, which are given as indexes into the diagram's stations. */
    public record LineRoute(String id, double nominalKv, List<Integer> stations) {}
}
