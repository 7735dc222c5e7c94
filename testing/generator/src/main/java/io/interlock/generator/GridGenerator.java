package io.interlock.generator;

import static io.interlock.generator.BayConnection.State.EARTHED;
import static io.interlock.generator.BayConnection.State.IN_SERVICE;
import static io.interlock.generator.BayConnection.State.STANDBY;
import static io.interlock.generator.GeneratedStation.BACKBONE_KV;
import static io.interlock.generator.GeneratedStation.REGIONAL_KV;
import static io.interlock.generator.Geography.NO_STATION;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelBuilder;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Branch;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Generates a synthetic transmission grid with a safe normal state: a 132 kV mesh, a 400 kV backbone over it, and 33 kV
 * loads. The same station count and seed give the same model on every JVM.
 *
 * <p>For every seed, given enough stations: L1 is a tapped line between S1, S2 and S3, which have double busbars; L2 is
 * earthed; TIE1 joins two islands and is open at both ends; TIE2 runs beside it and is open at one end.
 */
public final class GridGenerator {
    /** Keeps the model file, at about 24 kB for each station, below its limit of 512 MiB. */
    public static final int MAX_STATION_COUNT = 20_000;

    private static final String EXTERNAL_NETWORK = "Northgrid";
    private static final int EXTERNAL_INFEED_COUNT = 2;
    private static final int FIXED_LAYOUT_STATION_COUNT = 3;
    private static final int HUB_SPACING = 3;
    private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;
    private static final double CROSS_LINE_PROBABILITY = 0.65;
    private static final double TAP_PROBABILITY = 0.2;
    private static final double EARTHED_PROBABILITY = 0.06;
    private static final double HUB_GENERATOR_PROBABILITY = 0.6;
    private static final double REGIONAL_GENERATOR_PROBABILITY = 0.08;

    private final ModelBuilder model = new ModelBuilder();
    private final List<GeneratedStation> stations = new ArrayList<>();
    private final Geography geography;
    private final Random random;
    private int lineCount;
    private int tieCount;
    private int externalInfeedCount;

    private GridGenerator(int stationCount, long seed) {
        geography = new Geography(stationCount);
        random = new Random(seed);
        PlaceNames names = new PlaceNames(random);
        for (int index = 0; index < stationCount; index++) {
            stations.add(new GeneratedStation(model, "S" + (index + 1), names.getName(index)));
        }
    }

    /** Generates a grid of about 90 switches for each station. */
    public static ModelDefinition generate(int stationCount, long seed) {
        if (stationCount < 1 || stationCount > MAX_STATION_COUNT) {
            throw new InvalidInputException(
                    "The station count must be between 1 and " + MAX_STATION_COUNT + ", but is " + stationCount + ".");
        }
        return new GridGenerator(stationCount, seed).buildModel();
    }

    private ModelDefinition buildModel() {
        if (stations.size() >= FIXED_LAYOUT_STATION_COUNT) {
            addLine(REGIONAL_KV, IN_SERVICE, 0, 1, 2);
            addLine(REGIONAL_KV, EARTHED, 0, 1);
        }
        for (int index = 0; index < stations.size(); index++) {
            connectToPredecessor(index);
            addCrossLine(index);
            if (geography.getColumn(index) % HUB_SPACING == 1 && geography.getRow(index) % HUB_SPACING == 0) {
                addHub(index);
            }
            if (geography.isFirstInIsland(index) || random.nextDouble() < REGIONAL_GENERATOR_PROBABILITY) {
                stations.get(index).addSource(REGIONAL_KV, null);
            }
        }
        // A low-discrepancy sequence keeps station sizes uneven and their total nearly independent of the seed.
        double firstQuantile = random.nextDouble();
        for (int index = 0; index < stations.size(); index++) {
            double sizeQuantile = (firstQuantile + index * GOLDEN_RATIO) % 1;
            stations.get(index).buildSwitchgear(random, sizeQuantile, index < FIXED_LAYOUT_STATION_COUNT);
        }
        return model.build();
    }

    /** The chain of consecutive stations keeps each island connected. Between islands it is a pair of open ties. */
    private void connectToPredecessor(int index) {
        if (!geography.isFirstInIsland(index)) {
            addLine(REGIONAL_KV, IN_SERVICE, index - 1, index);
        } else if (index > 0) {
            addBranch("TIE" + ++tieCount, REGIONAL_KV, STANDBY, STANDBY, index - 1, index);
            addBranch("TIE" + ++tieCount, REGIONAL_KV, IN_SERVICE, STANDBY, index - 1, index);
        }
    }

    /** Lines to the next row close the meshes. They are redundant, so they may be out of service. */
    private void addCrossLine(int index) {
        int neighbor = geography.findNeighbor(index, 0, 1);
        if (neighbor == NO_STATION || random.nextDouble() >= CROSS_LINE_PROBABILITY) {
            return;
        }
        BayConnection.State state = random.nextDouble() < EARTHED_PROBABILITY ? EARTHED : IN_SERVICE;
        int tap = geography.findNeighbor(index, random.nextBoolean() ? 1 : -1, 1);
        if (tap != NO_STATION && random.nextDouble() < TAP_PROBABILITY) {
            addLine(REGIONAL_KV, state, index, neighbor, tap);
        } else {
            addLine(REGIONAL_KV, state, index, neighbor);
        }
    }

    private void addHub(int index) {
        GeneratedStation hub = stations.get(index);
        hub.addTransformers(2, BACKBONE_KV, REGIONAL_KV);
        for (int neighbor :
                List.of(geography.findNeighbor(index, HUB_SPACING, 0), geography.findNeighbor(index, 0, HUB_SPACING))) {
            if (neighbor != NO_STATION) {
                addLine(BACKBONE_KV, IN_SERVICE, index, neighbor);
            }
        }
        if (geography.getIsland(index) == 0 && externalInfeedCount < EXTERNAL_INFEED_COUNT) {
            externalInfeedCount++;
            hub.addSource(BACKBONE_KV, EXTERNAL_NETWORK);
        } else if (random.nextDouble() < HUB_GENERATOR_PROBABILITY) {
            hub.addSource(BACKBONE_KV, null);
        }
    }

    private void addLine(int nominalKv, BayConnection.State state, int... stationIndexes) {
        addBranch("L" + ++lineCount, nominalKv, state, state, stationIndexes);
    }

    private void addBranch(
            String id,
            int nominalKv,
            BayConnection.State firstEnd,
            BayConnection.State otherEnds,
            int... stationIndexes) {
        List<String> nodes = new ArrayList<>();
        List<String> stationNames = new ArrayList<>();
        for (int index : stationIndexes) {
            GeneratedStation station = stations.get(index);
            nodes.add(station.getYard(nominalKv).addLineEnd(id, nodes.isEmpty() ? firstEnd : otherEnds));
            stationNames.add(station.getName());
        }
        model.addLine(new Branch(id, id + " " + String.join("-", stationNames), List.copyOf(nodes)));
    }
}
