package io.interlock.loadflowcheck;

import com.powsybl.iidm.network.Branch;
import com.powsybl.iidm.network.Network;
import com.powsybl.iidm.network.Substation;
import com.powsybl.iidm.network.SwitchKind;
import com.powsybl.iidm.network.TopologyKind;
import com.powsybl.iidm.network.TwoWindingsTransformer;
import com.powsybl.iidm.network.VoltageLevel;
import com.powsybl.iidm.network.impl.NetworkFactoryImpl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads a MATPOWER case as a node-breaker network, with a breaker for each generator and at the first end of each branch. */
final class MatpowerCase {
    private static final double BASE_MVA = 100;

    private final Network network = new NetworkFactoryImpl().createNetwork("case", "MATPOWER");
    private final Map<Integer, Double> voltagesKv = new HashMap<>();
    private final Map<Integer, Integer> stationParents = new HashMap<>();
    private final Map<Integer, Integer> nodeCounts = new HashMap<>();

    private MatpowerCase() {}

    /** PowSyBl's own importer reads only the binary format, and gives a bus-branch model. */
    static Network readNetwork(Path file) throws IOException {
        List<String> lines = Files.readAllLines(file);
        List<double[]> buses = readTable(lines, "bus");
        List<double[]> branches =
                readTable(lines, "branch").stream().filter(row -> row[10] > 0).toList();
        MatpowerCase result = new MatpowerCase();
        buses.forEach(bus -> result.voltagesKv.put((int) bus[0], bus[9]));
        for (double[] branch : branches) {
            int station = result.findStation((int) branch[0]);
            int otherStation = result.findStation((int) branch[1]);
            if (result.isTransformer(branch) && station != otherStation) {
                result.stationParents.put(station, otherStation);
            }
        }
        buses.forEach(result::addBus);
        List<Integer> controlledBuses = buses.stream()
                .filter(bus -> bus[1] > 1)
                .map(bus -> (int) bus[0])
                .toList();
        readTable(lines, "gen").stream()
                .filter(row -> row[7] > 0)
                .forEach(row -> result.addGenerator(row, controlledBuses.contains((int) row[0])));
        branches.forEach(result::addBranch);
        return result.network;
    }

    private static List<double[]> readTable(List<String> lines, String name) {
        return lines.stream()
                .dropWhile(line -> !line.startsWith("mpc." + name + " = ["))
                .skip(1)
                .takeWhile(line -> !line.startsWith("]"))
                .map(line -> Arrays.stream(line.replace("Inf", "9999")
                                .replaceAll(";.*", "")
                                .strip()
                                .split("\\s+"))
                        .mapToDouble(Double::parseDouble)
                        .toArray())
                .toList();
    }

    private boolean isTransformer(double[] branch) {
        return branch[8] != 0
                || branch[9] != 0
                || !voltagesKv.get((int) branch[0]).equals(voltagesKv.get((int) branch[1]));
    }

    private int findStation(int bus) {
        return stationParents.containsKey(bus) ? findStation(stationParents.get(bus)) : bus;
    }

    private VoltageLevel getLevel(int bus) {
        return network.getVoltageLevel("V" + bus);
    }

    /** Returns a new node, which the breaker {@code breakerId} connects to the busbar, or a plain connection if that is null. */
    private int addNode(int bus, String breakerId) {
        int node = nodeCounts.merge(bus, 1, Integer::sum);
        VoltageLevel.NodeBreakerView view = getLevel(bus).getNodeBreakerView();
        if (breakerId == null) {
            view.newInternalConnection().setNode1(0).setNode2(node).add();
        } else {
            view.newSwitch()
                    .setId(breakerId)
                    .setKind(SwitchKind.BREAKER)
                    .setNode1(0)
                    .setNode2(node)
                    .add();
        }
        return node;
    }

    private void addBus(double[] row) {
        int bus = (int) row[0];
        String stationId = "S" + findStation(bus);
        Substation station = network.getSubstation(stationId) != null
                ? network.getSubstation(stationId)
                : network.newSubstation().setId(stationId).add();
        VoltageLevel level = station.newVoltageLevel()
                .setId("V" + bus)
                .setNominalV(row[9])
                .setTopologyKind(TopologyKind.NODE_BREAKER)
                .add();
        level.getNodeBreakerView()
                .newBusbarSection()
                .setId("B" + bus)
                .setNode(0)
                .add();
        if (row[2] != 0 || row[3] != 0) {
            level.newLoad()
                    .setId("D" + bus)
                    .setNode(addNode(bus, null))
                    .setP0(row[2])
                    .setQ0(row[3])
                    .add();
        }
        if (row[4] != 0 || row[5] != 0) {
            level.newShuntCompensator()
                    .setId("C" + bus)
                    .setNode(addNode(bus, null))
                    .setSectionCount(1)
                    .newLinearModel()
                    .setMaximumSectionCount(1)
                    .setGPerSection(row[4] / (row[9] * row[9]))
                    .setBPerSection(row[5] / (row[9] * row[9]))
                    .add()
                    .add();
        }
    }

    @SuppressWarnings("removal") // The plain setters match the format's columns.
    private void addGenerator(double[] row, boolean controlsVoltage) {
        int bus = (int) row[0];
        String id = "G" + network.getGeneratorCount();
        getLevel(bus)
                .newGenerator()
                .setId(id)
                .setNode(addNode(bus, "Q" + id))
                .setTargetP(row[1])
                .setTargetQ(row[2])
                .setTargetV(row[5] * voltagesKv.get(bus))
                .setVoltageRegulatorOn(controlsVoltage)
                .setMaxP(row[8])
                .setMinP(row[9])
                .add()
                .newMinMaxReactiveLimits()
                .setMaxQ(row[3])
                .setMinQ(row[4])
                .add();
    }

    private void addBranch(double[] row) {
        int from = (int) row[0];
        int to = (int) row[1];
        String id = "L" + network.getBranchCount();
        double baseOhm = voltagesKv.get(to) * voltagesKv.get(to) / BASE_MVA;
        Branch<?> branch;
        if (isTransformer(row)) {
            TwoWindingsTransformer transformer = getLevel(from)
                    .getSubstation()
                    .orElseThrow()
                    .newTwoWindingsTransformer()
                    .setId(id)
                    .setVoltageLevel1("V" + from)
                    .setNode1(addNode(from, "Q" + id))
                    .setVoltageLevel2("V" + to)
                    .setNode2(addNode(to, null))
                    .setRatedU1(voltagesKv.get(from) * (row[8] == 0 ? 1 : row[8]))
                    .setRatedU2(voltagesKv.get(to))
                    .setR(row[2] * baseOhm)
                    .setX(row[3] * baseOhm)
                    .setG(0)
                    .setB(row[4] / baseOhm)
                    .add();
            if (row[9] != 0) {
                transformer
                        .newPhaseTapChanger()
                        .setTapPosition(0)
                        .beginStep()
                        .setAlpha(-row[9])
                        .endStep()
                        .add();
            }
            branch = transformer;
        } else {
            branch = network.newLine()
                    .setId(id)
                    .setVoltageLevel1("V" + from)
                    .setNode1(addNode(from, "Q" + id))
                    .setVoltageLevel2("V" + to)
                    .setNode2(addNode(to, null))
                    .setR(row[2] * baseOhm)
                    .setX(row[3] * baseOhm)
                    .setB1(row[4] / baseOhm / 2)
                    .setB2(row[4] / baseOhm / 2)
                    .add();
        }
        if (row[5] > 0) {
            branch.getOrCreateSelectedOperationalLimitsGroup1()
                    .newApparentPowerLimits()
                    .setPermanentLimit(row[5])
                    .add();
        }
    }
}
