package io.interlock.console.view;

import io.interlock.console.diagram.Names;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelMemo;
import io.interlock.core.model.SwitchKind;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The nodes whose voltage stands for each station and line in the overview. Computed once for each model. */
final class OverviewIndex {
    private static final ModelMemo<OverviewIndex> CACHE = new ModelMemo<>(OverviewIndex::new);

    /**
     * By station: its busbars and loads, or without any its line ends. A source or line that is live only up to its open
     * breaker therefore does not energize the station.
     */
    final int[][] stationNodes;

    /** One end of each line, in model order. */
    final int[] lineNodes;

    /** The nodes with a customer load or a line end. A source that reaches none supplies nothing. */
    final int[] outletNodes;

    final int[] sourceNodes;
    final double[] maxKvByStation;

    private OverviewIndex(GridModel model) {
        sourceNodes = IntStream.range(0, model.getNodes().size())
                .filter(model::hasFormingSource)
                .toArray();
        maxKvByStation = IntStream.range(0, model.getStations().size())
                .mapToDouble(station -> model.getStationNodes(station)
                        .intStream()
                        .mapToDouble(node -> model.getNode(node).nominalKv())
                        .max()
                        .orElse(0))
                .toArray();
        List<Branch> lines = model.getDefinition().lines();
        BitSet lineEnds = findEnds(model, lines);
        BitSet busbars = findBusbars(model, lineEnds);
        IntPredicate isBusbarOrLoad =
                node -> busbars.get(node) || !model.getNodeCustomers(node).isEmpty();
        stationNodes = IntStream.range(0, model.getStations().size())
                .mapToObj(station -> Stream.<IntPredicate>of(isBusbarOrLoad, lineEnds::get, node -> true)
                        .map(filter -> model.getStationNodes(station)
                                .intStream()
                                .filter(filter)
                                .toArray())
                        .filter(nodes -> nodes.length > 0)
                        .findFirst()
                        .orElse(new int[0]))
                .toArray(int[][]::new);
        outletNodes = IntStream.range(0, model.getNodes().size())
                .filter(node ->
                        lineEnds.get(node) || !model.getNodeCustomers(node).isEmpty())
                .toArray();
        lineNodes = lines.stream()
                .mapToInt(line -> model.getNodes().requireIndex(line.nodes().getFirst()))
                .toArray();
    }

    static OverviewIndex getIndex(GridModel model) {
        return CACHE.getValue(model);
    }

    private static BitSet findEnds(GridModel model, List<Branch> branches) {
        BitSet ends = new BitSet();
        branches.forEach(
                branch -> branch.nodes().forEach(id -> ends.set(model.getNodes().requireIndex(id))));
        return ends;
    }

    /** A busbar is named as one, or joins several switches and is not inside a bay, which has one breaker or terminal. */
    private static BitSet findBusbars(GridModel model, BitSet lineEnds) {
        int[] switchCounts = new int[model.getNodes().size()];
        int[] breakerCounts = new int[switchCounts.length];
        for (int device = 0; device < model.getSwitchCount(); device++) {
            SwitchKind kind = model.getSwitchKind(device);
            if (kind != SwitchKind.EARTHING_SWITCH) {
                for (int node : new int[] {model.getNode1(device), model.getNode2(device)}) {
                    switchCounts[node]++;
                    breakerCounts[node] += kind.isLoadBreaking() ? 1 : 0;
                }
            }
        }
        BitSet windings = findEnds(model, model.getDefinition().transformers());
        BitSet busbars = new BitSet();
        for (int node = 0; node < switchCounts.length; node++) {
            boolean isTerminal = lineEnds.get(node)
                    || windings.get(node)
                    || !model.getNodeSources(node).isEmpty();
            int circuitEndCount = breakerCounts[node] + (isTerminal ? 1 : 0);
            boolean joinsBays = circuitEndCount != 1 && switchCounts[node] >= (circuitEndCount == 0 ? 2 : 3);
            busbars.set(node, joinsBays || Names.isBusbarName(model.getNodes().getName(node)));
        }
        return busbars;
    }
}
