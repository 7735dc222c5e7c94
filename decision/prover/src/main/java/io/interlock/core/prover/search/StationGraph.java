package io.interlock.core.prover.search;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;

/** The stations and the lines between them, whatever the readings are. Its distances direct long searches. Immutable. */
final class StationGraph {
    private final int[] firstEdges;
    private final IntList neighbors = new IntArrayList();
    private final char[] sourceDistances;

    StationGraph(GridModel model) {
        firstEdges = new int[model.getStations().size() + 1];
        Adjacency adjacency = model.getAdjacency();
        IntList sourceStations = new IntArrayList();
        for (int station = 0; station < model.getStations().size(); station++) {
            for (int node : model.getStationNodes(station).toIntArray()) {
                if (model.hasFormingSource(node)) {
                    sourceStations.add(station);
                }
                for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                    int neighbor = model.getNodeStation(adjacency.getTarget(edge));
                    if (neighbor != station && adjacency.getKind(edge) != EdgeKind.EXTERNAL) {
                        neighbors.add(neighbor);
                    }
                }
            }
            firstEdges[station + 1] = neighbors.size();
        }
        sourceDistances = computeDistances(sourceStations);
    }

    int getSourceDistance(int station) {
        return sourceDistances[station];
    }

    /** Returns each station's number of lines from {@code origins}, or the maximum if there is no path. */
    char[] computeDistances(IntList origins) {
        char[] distances = new char[firstEdges.length - 1];
        Arrays.fill(distances, Character.MAX_VALUE);
        origins.forEach(origin -> distances[origin] = 0);
        IntList queue = new IntArrayList(origins);
        for (int index = 0; index < queue.size(); index++) {
            int station = queue.getInt(index);
            for (int edge = firstEdges[station]; edge < firstEdges[station + 1]; edge++) {
                if (distances[neighbors.getInt(edge)] > distances[station] + 1) {
                    distances[neighbors.getInt(edge)] = (char) (distances[station] + 1);
                    queue.add(neighbors.getInt(edge));
                }
            }
        }
        return distances;
    }
}
