package io.interlock.benchmarks.check;

import io.interlock.core.api.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Random;
import java.util.stream.IntStream;

/** The states of the grid in which checks are measured. */
public enum GridCondition {
    NORMAL,
    /** The mix of a capacity test: 400 operators whose disconnectors are in travel, and nine mistakes in ten commands. */
    SATURATED,
    /** 10% of the stations are silent, and 0.5% of the other points have bad quality. */
    SILENT,
    /** As {@link #SILENT}, with 90% of the stations silent. */
    MOSTLY_SILENT,
    /** 2,500 position changes arrive between two commands: 150,000 a second at 60 commands a second. */
    CHURN,
    /** 40% of the stations lose their sources and ties. Their other breakers stay closed, which is the worst case. */
    BLACKOUT,
    /** The lines between six areas of equal size have tripped. */
    ISLANDS,
    /** One earthing switch in 2,000 reads CLOSED wherever it is, so that whole voltage levels are UNDEFINED. */
    FAULT;

    void applyTo(TopologyState state, Random random) {
        GridModel model = state.getModel();
        if (this == SILENT || this == MOSTLY_SILENT) {
            IntStream.range(0, model.getPoints().size())
                    .filter(point -> random.nextDouble() < 0.005)
                    .forEach(point -> state.setReading(point, Reading.BAD_QUALITY));
            silenceStations(state, random, this == SILENT ? 0.1 : 0.9);
        } else if (this == FAULT) {
            IntStream.range(0, model.getSwitchCount())
                    .filter(device ->
                            model.getSwitchKind(device) == SwitchKind.EARTHING_SWITCH && random.nextInt(2_000) == 0)
                    .forEach(device -> state.setReading(device, Reading.CLOSED));
        } else if (this == BLACKOUT || this == ISLANDS) {
            int[] areas = assignAreas(model);
            for (int node = 0; node < model.getNodes().size(); node++) {
                int area = areas[model.getNodeStation(node)];
                if ((this == BLACKOUT
                                && area == 0
                                && !model.getNodeSources(node).isEmpty())
                        || model.getSectionNodes(model.getNodeSection(node))
                                .intStream()
                                .anyMatch(end -> areas[model.getNodeStation(end)] != area)) {
                    Circuit.findCircuit(state, node)
                            .breakers()
                            .forEach(breaker -> state.setReading(breaker, Reading.OPEN));
                }
            }
            Grids.updateSensors(state);
        }
    }

    static void silenceStations(TopologyState state, Random random, double probability) {
        GridModel model = state.getModel();
        IntStream.range(0, model.getStations().size())
                .filter(station -> random.nextDouble() < probability)
                .flatMap(station -> model.getStationPoints(station).intStream())
                .forEach(point -> state.setReading(point, Reading.STALE));
    }

    /** Grows each area breadth first from the first unassigned station, so that areas are connected where possible. */
    private int[] assignAreas(GridModel model) {
        int stationCount = model.getStations().size();
        int areaSize = this == BLACKOUT ? stationCount * 2 / 5 : Math.ceilDiv(stationCount, 6);
        int lastArea = this == BLACKOUT ? 1 : 5;
        int[] areas = IntStream.range(0, stationCount).map(station -> lastArea).toArray();
        int assignedCount = 0;
        for (int start = 0; start < stationCount && assignedCount < lastArea * areaSize; start++) {
            int area = assignedCount / areaSize;
            IntList queue = IntArrayList.of(start);
            for (int head = 0; head < queue.size() && assignedCount / areaSize == area; head++) {
                int station = queue.getInt(head);
                if (areas[station] == lastArea) {
                    areas[station] = area;
                    assignedCount++;
                    model.getStationNodes(station)
                            .intStream()
                            .flatMap(node -> model.getSectionNodes(model.getNodeSection(node))
                                    .intStream())
                            .map(model::getNodeStation)
                            .distinct()
                            .forEach(queue::add);
                }
            }
        }
        return areas;
    }
}
