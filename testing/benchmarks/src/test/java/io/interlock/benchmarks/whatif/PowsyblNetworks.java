package io.interlock.benchmarks.whatif;

import com.powsybl.iidm.network.Network;
import com.powsybl.iidm.network.SwitchKind;
import com.powsybl.iidm.network.TopologyKind;
import com.powsybl.iidm.network.VoltageLevel;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.Position;
import java.util.stream.Stream;

/** Builds a PowSyBl node-breaker network with the topology of a model. Transformers become lines. */
final class PowsyblNetworks {
    private final GridModel model;
    private final Network network = Network.create("benchmark", "interlock");
    private final int[] addedNodeCounts;
    private int lineCount;

    private PowsyblNetworks(GridModel model) {
        this.model = model;
        addedNodeCounts = new int[model.getStations().size()];
    }

    static Network convertModel(GridModel model) {
        PowsyblNetworks converter = new PowsyblNetworks(model);
        for (int device = 0; device < model.getSwitchCount(); device++) {
            converter.addSwitch(device);
        }
        Stream.concat(model.getDefinition().lines().stream(), model.getDefinition().transformers().stream())
                .forEach(converter::addBranch);
        return converter.network;
    }

    static String getSwitchId(int device) {
        return "switch" + device;
    }

    private void addSwitch(int device) {
        int node1 = model.getNode1(device);
        int node2 = model.getNode2(device);
        getVoltageLevel(node1)
                .getNodeBreakerView()
                .newSwitch()
                .setId(getSwitchId(device))
                .setKind(model.getSwitchKind(device).isLoadBreaking() ? SwitchKind.BREAKER : SwitchKind.DISCONNECTOR)
                .setNode1(getLocalIndex(node1))
                .setNode2(node2 == IdIndex.ABSENT ? allocateLocalIndex(node1) : getLocalIndex(node2))
                .setOpen(model.getSwitch(device).normalPosition() == Position.OPEN)
                .add();
    }

    private void addBranch(Branch branch) {
        int center = model.getNodes().findIndex(branch.nodes().getFirst());
        for (String id : branch.nodes().subList(1, branch.nodes().size())) {
            int end = model.getNodes().findIndex(id);
            network.newLine()
                    .setId("line" + lineCount++)
                    .setVoltageLevel1(getVoltageLevel(center).getId())
                    .setNode1(addTerminal(center))
                    .setVoltageLevel2(getVoltageLevel(end).getId())
                    .setNode2(addTerminal(end))
                    .setR(1)
                    .setX(1)
                    .add();
        }
    }

    /** PowSyBl allows one terminal on a node, so each gets its own node and an internal connection. */
    private int addTerminal(int node) {
        int terminal = allocateLocalIndex(node);
        getVoltageLevel(node)
                .getNodeBreakerView()
                .newInternalConnection()
                .setNode1(getLocalIndex(node))
                .setNode2(terminal)
                .add();
        return terminal;
    }

    private VoltageLevel getVoltageLevel(int node) {
        double nominalKv = model.getNode(node).nominalKv();
        String id = model.getNodeStation(node) + "/" + nominalKv;
        VoltageLevel level = network.getVoltageLevel(id);
        return level != null
                ? level
                : network.newVoltageLevel()
                        .setId(id)
                        .setNominalV(nominalKv)
                        .setTopologyKind(TopologyKind.NODE_BREAKER)
                        .add();
    }

    private int getLocalIndex(int node) {
        return node - model.getFirstNode(model.getNodeStation(node));
    }

    private int allocateLocalIndex(int node) {
        int station = model.getNodeStation(node);
        return model.getStationNodes(station).size() + addedNodeCounts[station]++;
    }
}
