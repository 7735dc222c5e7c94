package io.interlock.console.network;

import io.interlock.console.network.NetworkDiagram.LineRoute;
import io.interlock.console.network.NetworkDiagram.StationPosition;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition.Branch;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Positions the stations so that none overlap and lines are short. The result depends only on the model. */
public final class NetworkLayout {
    private static final int SPACING = 80;

    private NetworkLayout() {}

    public static NetworkDiagram drawNetwork(GridModel model, String modelHash) {
        List<LineRoute> lines = model.getDefinition().lines().stream()
                .map(line -> createRoute(model, line))
                .filter(route -> route.stations().size() > 1)
                .toList();
        int[][] neighbors = listNeighbors(model.getStations().size(), lines);
        LatticePlacement placement = new LatticePlacement(neighbors, PivotScaling.computeCoordinates(neighbors));
        placement.shortenEdges();
        List<StationPosition> positions = IntStream.range(0, neighbors.length)
                .mapToObj(station -> new StationPosition(
                        model.getStations().getId(station), (int) (SPACING * placement.getX(station)), (int)
                                (SPACING * placement.getY(station))))
                .toList();
        return new NetworkDiagram(
                modelHash, SPACING * placement.columnCount, SPACING * placement.rowCount, SPACING, positions, lines);
    }

    private static LineRoute createRoute(GridModel model, Branch line) {
        List<Integer> nodes =
                line.nodes().stream().map(model.getNodes()::requireIndex).toList();
        return new LineRoute(
                line.id(),
                model.getNode(nodes.getFirst()).nominalKv(),
                nodes.stream().map(model::getNodeStation).distinct().toList());
    }

    private static int[][] listNeighbors(int stationCount, List<LineRoute> lines) {
        List<TreeSet<Integer>> neighbors =
                Stream.generate(TreeSet<Integer>::new).limit(stationCount).toList();
        for (LineRoute line : lines) {
            line.stations().forEach(station -> neighbors.get(station).addAll(line.stations()));
        }
        return IntStream.range(0, stationCount)
                .mapToObj(station -> neighbors.get(station).stream()
                        .mapToInt(Integer::intValue)
                        .filter(other -> other != station)
                        .toArray())
                .toArray(int[][]::new);
    }
}
