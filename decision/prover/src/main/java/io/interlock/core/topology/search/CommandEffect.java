package io.interlock.core.topology.search;

import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.topology.Certainty;
import io.interlock.core.topology.ColorChange;
import io.interlock.core.topology.ColorEvidence;
import io.interlock.core.topology.Coloring;
import io.interlock.core.topology.Features;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.Preview;
import io.interlock.core.topology.SectionSet;
import io.interlock.core.topology.TopologyState;
import io.interlock.core.topology.View;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;

/**
 * The sections whose color a command changes. A fact of {@link ColorEvidence} changes at a node only if it changes at
 * a terminal in the same component, so only such components are listed.
 */
public final class CommandEffect {
    /** Above this number of changed sections, two full colorings are cheaper than a search for each section. */
    private static final int MAX_LOCALLY_COLORED_SECTIONS = 500;

    private final WhatIf whatIf;
    private final GridModel model;
    private final Command command;
    private final int[] terminals;
    private final Overlay possibleWithoutDevice;
    /** Nodes whose live sensors a source explains before the command, and that the command disconnects from it. */
    private final IntSet explainedSensorNodes;

    private final ColorEvidence before;
    private final ColorEvidence after;
    private final IntArrayList changedNodes = new IntArrayList();
    /** The terminal, if any, whose whole side gains or loses its last possible source. */
    private int switchedTerminal = IdIndex.ABSENT;

    public CommandEffect(WhatIf whatIf, Command command) {
        this.whatIf = whatIf;
        this.model = whatIf.getModel();
        this.command = command;
        int device = command.device();
        int node2 = model.getNode2(device);
        terminals = node2 == IdIndex.ABSENT
                ? new int[] {model.getNode1(device)}
                : new int[] {model.getNode1(device), node2};
        possibleWithoutDevice = Overlay.ALL_ACTIVE.withPosition(device, false);
        boolean canChangeVoltage =
                terminals.length == 2 && !whatIf.areCertainlyConnected(View.CONDUCTING, terminals[0], terminals[1]);
        explainedSensorNodes = canChangeVoltage && !command.isClose() ? findExplainedSensorNodes() : IntSet.of();
        before = new LocalColoring(
                whatIf.getGraph(View.CONDUCTING), Overlay.EMPTY.withPosition(device, !command.isClose()));
        after = new LocalColoring(
                whatIf.getGraph(View.CONDUCTING).withoutFeature(Features.LIVE_SENSOR, explainedSensorNodes),
                Overlay.EMPTY.withPosition(device, command.isClose()));
        if (canChangeVoltage) {
            addVoltageChanges(terminals[0]);
            addVoltageChanges(terminals[1]);
        }
        // Usually the command energizes or de-energizes a small side without earths, which needs no further graph.
        if ((whatIf.getState().getAvailableFeatures() & Features.EARTH) != 0
                && (switchedTerminal == IdIndex.ABSENT
                        || whatIf.getGraph(View.CONDUCTING)
                                .reachesFeature(possibleWithoutDevice, switchedTerminal, Features.EARTH))) {
            addEarthChanges(Certainty.CERTAIN);
            addEarthChanges(Certainty.POSSIBLE);
        }
    }

    /** Returns the sections at the terminals, those that change color, and the isolated zone of a new earth. */
    public SectionSet getAffectedSections() {
        IntArrayList nodes = new IntArrayList(changedNodes);
        nodes.addElements(nodes.size(), terminals);
        if (command.isClose() && terminals.length == 1) {
            nodes.addAll(listNodes(View.ISOLATION, Overlay.ALL_ACTIVE, terminals[0]));
        }
        return collectSections(nodes);
    }

    public Preview createPreview() {
        int[] sections = collectSections(changedNodes).toArray();
        boolean isLocal = sections.length <= MAX_LOCALLY_COLORED_SECTIONS;
        ColorEvidence oldColors = isLocal ? before : colorGrid(!command.isClose(), IntSet.of());
        ColorEvidence newColors = isLocal ? after : colorGrid(command.isClose(), explainedSensorNodes);
        List<ColorChange> changes = new ArrayList<>();
        IntArrayList lostLoads = new IntArrayList();
        for (int section : sections) {
            int node = model.getSectionNodes(section).getInt(0);
            changes.add(new ColorChange(
                    model.getSectionId(section),
                    model.describeSection(section),
                    oldColors.deriveColor(node),
                    newColors.deriveColor(node)));
            if (oldColors.isEnergized(node)
                    ? !newColors.isEnergized(node)
                    : oldColors.mayBeEnergized(node) && !newColors.mayBeEnergized(node)) {
                model.getSectionNodes(section).forEach(member -> lostLoads.addAll(model.getNodeCustomers(member)));
            }
        }
        return new Preview(
                changes,
                lostLoads.intStream().sorted().mapToObj(model.getLoads()::getId).toList());
    }

    private Coloring colorGrid(boolean deviceClosed, IntSet deadSensorNodes) {
        TopologyState state = whatIf.getState().copy();
        int device = command.device();
        state.getOutstanding(device).forEach(outstanding -> state.removeOutstanding(device, outstanding.permitId()));
        state.setReading(device, deviceClosed ? Reading.CLOSED : Reading.OPEN);
        deadSensorNodes
                .intStream()
                .flatMap(node -> model.getShuntPoints(node).intStream())
                .filter(point -> state.getReading(point) == Reading.LIVE)
                .forEach(sensor -> state.setReading(sensor, Reading.DEAD));
        return Coloring.colorGrid(state);
    }

    private IntSet findExplainedSensorNodes() {

        if ((PossibleFeatures.findForDeadEnd(whatIf.getGraph(View.CONDUCTING), command.device()) & Features.VOLTAGE)
                == 0) {
            return IntSet.of();
        }
        for (int side = 0; side < 2; side++) {
            if (reachesCertainly(terminals[side], Features.LIVE_SENSOR)
                    && !reachesCertainly(terminals[side], Features.SOURCE)
                    && reachesCertainly(terminals[1 - side], Features.SOURCE)) {
                return new IntOpenHashSet(listNodes(View.CONDUCTING, Overlay.ALL_INACTIVE, terminals[side]));
            }
        }
        return IntSet.of();
    }

    private void addVoltageChanges(int terminal) {
        boolean wasEnergized = before.isEnergized(terminal);
        boolean isEnergized = after.isEnergized(terminal);
        if (wasEnergized && isEnergized) {
            return;
        }
        boolean mayBeEnergized = after.mayBeEnergized(terminal);
        if (before.mayBeEnergized(terminal) != mayBeEnergized) {
            switchedTerminal = terminal;
            changedNodes.addAll(listNodes(View.CONDUCTING, possibleWithoutDevice, terminal));
        } else if (wasEnergized != isEnergized) {
            changedNodes.addAll(listNodes(View.CONDUCTING, Overlay.ALL_INACTIVE, terminal));
        } else if (!mayBeEnergized && before.mayReachLiveSensor(terminal) != after.mayReachLiveSensor(terminal)) {
            addDeadNodes(listNodes(View.CONDUCTING, possibleWithoutDevice, terminal));
        }
    }

    /** Adds those of {@code nodes} that cannot be earthed: only the DEAD color shows an unknown sensor. */
    private void addDeadNodes(IntList nodes) {
        IntSet visited = new IntOpenHashSet();
        for (int node : nodes.toIntArray()) {
            if (!visited.contains(node)) {
                IntList zone = listNodes(View.WITHOUT_TRANSFORMERS, possibleWithoutDevice, node);
                visited.addAll(zone);
                if (!after.mayBeEarthed(node)) {
                    changedNodes.addAll(zone);
                }
            }
        }
    }

    /** Proving that a live side has no earth floods it, so the larger side is searched only if the answer matters. */
    private void addEarthChanges(Certainty graph) {
        if (terminals.length == 1) {
            if (!reachesEarth(terminals[0], graph)) {
                changedNodes.addAll(listNodesShowingEarth(terminals[0], graph));
            }
            return;
        }
        if (!whatIf.getState().mayReachEarth(terminals[0], graph)
                && !whatIf.getState().mayReachEarth(terminals[1], graph)) {
            return;
        }
        int smaller = whatIf.getPathSearch()
                .findSmallerSide(
                        whatIf.getGraph(View.WITHOUT_TRANSFORMERS), getOverlay(graph), terminals[0], terminals[1]);
        if (smaller == IdIndex.ABSENT) {
            return;
        }
        int larger = smaller == terminals[0] ? terminals[1] : terminals[0];
        if (!reachesEarth(smaller, graph)) {
            if (whatIf.getState().mayReachEarth(larger, graph)) {
                IntList nodes = listNodesShowingEarth(smaller, graph);
                changedNodes.addAll(!nodes.isEmpty() && reachesEarth(larger, graph) ? nodes : IntList.of());
            }
        } else if (!reachesEarth(larger, graph)) {
            changedNodes.addAll(listNodesShowingEarth(larger, graph));
        }
    }

    /** Lists the nodes on the side of {@code terminal} that gaining or losing an earth in {@code graph} recolors. */
    private IntList listNodesShowingEarth(int terminal, Certainty graph) {
        if (terminal == switchedTerminal
                || (graph == Certainty.CERTAIN && !after.isEnergized(terminal) && after.mayBeEnergized(terminal))) {
            return IntList.of();
        }
        IntList nodes = listNodes(View.WITHOUT_TRANSFORMERS, getOverlay(graph), terminal);
        if (graph == Certainty.POSSIBLE) {
            nodes.removeIf(node -> before.isEnergized(node) || after.isEnergized(node));
        }
        return nodes;
    }

    private boolean reachesEarth(int node, Certainty graph) {
        return (terminals.length == 1 || whatIf.getState().mayReachEarth(node, graph))
                && whatIf.getGraph(View.WITHOUT_TRANSFORMERS).reachesFeature(getOverlay(graph), node, Features.EARTH);
    }

    /** Returns the overlay of the certain or possible graph without the commanded device. */
    private Overlay getOverlay(Certainty graph) {
        return graph == Certainty.CERTAIN ? Overlay.ALL_INACTIVE : possibleWithoutDevice;
    }

    private boolean reachesCertainly(int node, int features) {
        return whatIf.getGraph(View.CONDUCTING).reachesFeature(Overlay.ALL_INACTIVE, node, features);
    }

    private IntList listNodes(View view, Overlay overlay, int start) {
        return NodeSearch.inView(whatIf, view, overlay, IntList.of(start)).listNodes();
    }

    private SectionSet collectSections(IntList nodes) {
        int[] sections = nodes.toIntArray();
        for (int index = 0; index < sections.length; index++) {
            sections[index] = model.getNodeSection(sections[index]);
        }
        return SectionSet.of(sections);
    }
}
