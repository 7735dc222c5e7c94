package io.interlock.core.loading;

import static io.interlock.core.model.IdIndex.ABSENT;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.BranchEnd;
import io.interlock.core.model.PowerPoints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the load flow that depends only on a model with ratings. Immutable.
 *
 * <p>A <em>terminal</em> is a power point, or the inner end of a leg in a star equivalent. An <em>edge</em> is a pair of
 * terminals with a reactance. A <em>yard</em> is a maximal set of nodes that switches can join, or a star point. Yards are
 * numbered in elimination order, and terminals by yard.
 */
final class FlowNetwork {
    /** In radians for each MW. Smaller magnitudes are raised to it, which bounds the condition number. */
    private static final double MIN_REACTANCE = 1e-6;

    /** Stands for a reactance that the model lacks: 0.01 per unit on 100 MVA. */
    private static final double DEFAULT_REACTANCE = 1e-4;

    /**
     * The shunt of a grid-forming source, in MW per radian for each MW of capacity. It is so weak that it only absorbs the
     * imbalance of its island, in proportion to the capacity. So no island needs a slack bus, and none makes the matrix singular.
     */
    private static final double SOURCE_SHUNT = 1e-3;

    /** The shunt of any other terminal, relative to the susceptances in its yard. It keeps dead islands regular. */
    private static final double RELATIVE_SHUNT = 1e-11;

    private static final double MIN_CAPACITY_MW = 1;
    private static final double DEFAULT_CAPACITY_MW = 100;

    final GridModel model;
    final int terminalCount;
    final int yardCount;

    /** By terminal: its power point and the other terminal of its edge, or {@code ABSENT}. */
    final int[] points;

    final int[] partners;
    final int[] yards;

    /** By terminal, in MW per radian. */
    final double[] susceptances;

    final double[] shunts;

    /** By terminal: the rating of its edge, or infinity. */
    final double[] ratingsMw;

    /** By terminal: the usual power of a load, else 0. */
    final double[] loadsMw;

    /** By terminal: the weight of a grid-forming source, else 0. */
    final double[] capacitiesMw;

    /** One terminal of each edge. It has a power point. */
    final int[] edges;

    /** By index in {@link #edges}, for the scans of all edges. */
    final double[] edgeSusceptances;

    final float[] edgeRatingsMw;

    /** By terminal: the index of its edge in {@link #edges}, or {@code ABSENT}. */
    final int[] edgeIndices;

    /** The terminals of the grid-forming sources. */
    final int[] sources;

    final int[] firstTerminals;
    final int[] pointTerminals;
    final int[] nodeYards;

    /** By yard: its two-terminal switches, those of them that break load, and its number of nodes. */
    final int[][] yardSwitches;

    final int[][] yardLoadBreakers;
    final int[] yardNodeCounts;

    /** The index of each model node, and of each terminal's node, within its yard. */
    final int[] localNodes;

    final int[] terminalLocalNodes;

    /** A terminal before the numbering. The nodes of star points follow those of the model. */
    private static final class Terminal {
        final int node;
        final int point;

        @Nullable
        Terminal partner;

        double susceptance;
        double ratingMw = Double.POSITIVE_INFINITY;
        double loadMw;
        double capacityMw;
        int index;

        Terminal(int node, int point) {
            this.node = node;
            this.point = point;
        }
    }

    FlowNetwork(GridModel model) {
        this.model = model;
        List<Terminal> terminals = new ArrayList<>();
        int nodeCount = addTerminals(terminals);
        nodeYards = labelYards(terminals, nodeCount);
        yardCount = Arrays.stream(nodeYards).max().orElseThrow() + 1;
        yardNodeCounts = new int[yardCount];
        localNodes = new int[nodeCount];
        Arrays.setAll(localNodes, node -> yardNodeCounts[nodeYards[node]]++);
        yardSwitches = groupSwitches();
        yardLoadBreakers = Arrays.stream(yardSwitches)
                .map(devices -> IntStream.of(devices)
                        .filter(device -> model.getSwitchKind(device).isLoadBreaking())
                        .toArray())
                .toArray(int[][]::new);

        terminals.sort(Comparator.comparingInt(terminal -> nodeYards[terminal.node]));
        terminalCount = terminals.size();
        firstTerminals = new int[yardCount + 1];
        pointTerminals = new int[model.getPowerPoints().size()];
        for (int index = 0; index < terminalCount; index++) {
            Terminal terminal = terminals.get(index);
            terminal.index = index;
            firstTerminals[nodeYards[terminal.node] + 1]++;
            if (terminal.point != ABSENT) {
                pointTerminals[terminal.point] = index;
            }
        }
        for (int yard = 0; yard < yardCount; yard++) {
            firstTerminals[yard + 1] += firstTerminals[yard];
        }
        points = terminals.stream().mapToInt(terminal -> terminal.point).toArray();
        partners = terminals.stream()
                .mapToInt(terminal -> terminal.partner == null ? ABSENT : terminal.partner.index)
                .toArray();
        yards = terminals.stream()
                .mapToInt(terminal -> nodeYards[terminal.node])
                .toArray();
        terminalLocalNodes = terminals.stream()
                .mapToInt(terminal -> localNodes[terminal.node])
                .toArray();
        susceptances =
                terminals.stream().mapToDouble(terminal -> terminal.susceptance).toArray();
        ratingsMw =
                terminals.stream().mapToDouble(terminal -> terminal.ratingMw).toArray();
        loadsMw = terminals.stream().mapToDouble(terminal -> terminal.loadMw).toArray();
        capacitiesMw =
                terminals.stream().mapToDouble(terminal -> terminal.capacityMw).toArray();
        shunts = IntStream.range(0, terminalCount)
                .mapToDouble(this::computeShunt)
                .toArray();
        sources = IntStream.range(0, terminalCount)
                .filter(terminal -> capacitiesMw[terminal] > 0)
                .toArray();
        edges = IntStream.range(0, terminalCount)
                .filter(terminal -> partners[terminal] != ABSENT && getEdge(terminal) == terminal)
                .toArray();
        edgeSusceptances =
                IntStream.of(edges).mapToDouble(edge -> susceptances[edge]).toArray();
        edgeRatingsMw = new float[edges.length];
        edgeIndices = new int[terminalCount];
        Arrays.fill(edgeIndices, ABSENT);
        for (int index = 0; index < edges.length; index++) {
            edgeRatingsMw[index] = (float) ratingsMw[edges[index]];
            edgeIndices[edges[index]] = index;
            edgeIndices[partners[edges[index]]] = index;
        }
    }

    /** Returns the element of {@link #edges} for either terminal of an edge. */
    int getEdge(int terminal) {
        int partner = partners[terminal];
        return points[partner] == ABSENT || (points[terminal] != ABSENT && points[terminal] < points[partner])
                ? terminal
                : partner;
    }

    /** Returns the yard of a switch. */
    int getSwitchYard(int device) {
        return nodeYards[model.getNode1(device)];
    }

    /** Returns the terminal at the node with index {@code end} of a branch, numbered as in {@link BranchLoading}. */
    int getBranchTerminal(int branch, int end) {
        int lineCount = model.getDefinition().lines().size();
        PowerPoints powerPoints = model.getPowerPoints();
        return pointTerminals[
                branch < lineCount
                        ? powerPoints.getLinePoint(branch, end)
                        : powerPoints.getTransformerPoint(branch - lineCount, end)];
    }

    int getBranch(int edge) {
        PowerPoints powerPoints = model.getPowerPoints();
        return powerPoints.getElement(points[edge])
                + (powerPoints.getKind(points[edge]) == PowerPoints.Kind.LINE
                        ? 0
                        : model.getDefinition().lines().size());
    }

    /** Returns the number of nodes, with the star points. */
    private int addTerminals(List<Terminal> terminals) {
        ModelDefinition definition = model.getDefinition();
        PowerPoints powerPoints = model.getPowerPoints();
        int nodeCount = model.getNodes().size();
        int lineCount = definition.lines().size();
        for (int index = 0; index < lineCount + definition.transformers().size(); index++) {
            int branch = index;
            nodeCount += addBranch(
                    terminals,
                    BranchLoading.getDefinition(model, branch),
                    end -> branch < lineCount
                            ? powerPoints.getLinePoint(branch, end)
                            : powerPoints.getTransformerPoint(branch - lineCount, end),
                    nodeCount);
        }
        for (int load = 0; load < definition.loads().size(); load++) {
            Terminal terminal = createTerminal(powerPoints.getLoadPoint(load));
            terminal.loadMw =
                    Objects.requireNonNullElse(definition.loads().get(load).activePowerMw(), 0.0);
            terminals.add(terminal);
        }
        for (int index = 0; index < definition.sources().size(); index++) {
            ModelDefinition.Source source = definition.sources().get(index);
            Terminal terminal = createTerminal(powerPoints.getSourcePoint(index));
            terminal.capacityMw = source.gridFollowing()
                    ? 0
                    : Math.max(MIN_CAPACITY_MW, Objects.requireNonNullElse(source.maxPowerMw(), DEFAULT_CAPACITY_MW));
            terminals.add(terminal);
        }
        return nodeCount;
    }

    /** Returns 1 if {@code branch} uses {@code starNode}, else 0. */
    private int addBranch(List<Terminal> terminals, Branch branch, IntUnaryOperator getPoint, int starNode) {
        Terminal first = createTerminal(getPoint.applyAsInt(0));
        double nominalKv = model.getNode(first.node).nominalKv();
        if (branch.nodes().size() == 2) {
            addEdge(
                    terminals,
                    first,
                    createTerminal(getPoint.applyAsInt(1)),
                    new BranchEnd(branch.reactanceOhm(), branch.ratingMw()),
                    nominalKv);
            return 0;
        }
        List<BranchEnd> legs = Objects.requireNonNullElse(
                branch.ends(), Collections.nCopies(branch.nodes().size(), new BranchEnd(null, null)));
        for (int end = 0; end < legs.size(); end++) {
            addEdge(
                    terminals,
                    createTerminal(getPoint.applyAsInt(end)),
                    new Terminal(starNode, ABSENT),
                    legs.get(end),
                    nominalKv);
        }
        return 1;
    }

    private Terminal createTerminal(int point) {
        return new Terminal(model.getPowerPoints().getNode(point), point);
    }

    private static void addEdge(
            List<Terminal> terminals, Terminal one, Terminal other, BranchEnd values, double nominalKv) {
        double reactance =
                values.reactanceOhm() == null ? DEFAULT_REACTANCE : values.reactanceOhm() / (nominalKv * nominalKv);
        one.partner = other;
        other.partner = one;
        for (Terminal terminal : List.of(one, other)) {
            terminal.susceptance = 1 / (Math.abs(reactance) < MIN_REACTANCE ? MIN_REACTANCE : reactance);
            terminal.ratingMw = Objects.requireNonNullElse(values.ratingMw(), Double.POSITIVE_INFINITY);
            terminals.add(terminal);
        }
    }

    /** Returns the yard of each node. */
    private int[] labelYards(List<Terminal> terminals, int nodeCount) {
        UnionFind sets = new UnionFind(nodeCount);
        for (int device = 0; device < model.getSwitchCount(); device++) {
            if (model.getNode2(device) != ABSENT) {
                sets.joinSets(model.getNode1(device), model.getNode2(device));
            }
        }
        int[] labels = new int[nodeCount];
        int labelCount = 0;
        for (int node = 0; node < nodeCount; node++) {
            labels[node] = sets.findRoot(node) == node ? labelCount++ : labels[sets.findRoot(node)];
        }
        IntSet[] neighbors = new IntSet[labelCount];
        Arrays.setAll(neighbors, label -> new IntOpenHashSet(4));
        for (Terminal terminal : terminals) {
            if (terminal.partner != null && labels[terminal.node] != labels[terminal.partner.node]) {
                neighbors[labels[terminal.node]].add(labels[terminal.partner.node]);
            }
        }
        int[] ranks = MinimumDegreeOrdering.computeRanks(neighbors);
        return Arrays.stream(labels).map(label -> ranks[label]).toArray();
    }

    private int[][] groupSwitches() {
        IntArrayList[] lists = new IntArrayList[yardCount];
        Arrays.setAll(lists, yard -> new IntArrayList());
        for (int device = 0; device < model.getSwitchCount(); device++) {
            if (model.getNode2(device) != ABSENT) {
                lists[getSwitchYard(device)].add(device);
            }
        }
        return Arrays.stream(lists).map(IntArrayList::toIntArray).toArray(int[][]::new);
    }

    private double computeShunt(int terminal) {
        if (capacitiesMw[terminal] > 0) {
            return SOURCE_SHUNT * capacitiesMw[terminal];
        }
        double susceptance = Math.abs(susceptances[terminal]);
        for (int other = firstTerminals[yards[terminal]];
                susceptance == 0 && other < firstTerminals[yards[terminal] + 1];
                other++) {
            susceptance = Math.abs(susceptances[other]);
        }
        return RELATIVE_SHUNT * (susceptance == 0 ? 1 / DEFAULT_REACTANCE : susceptance);
    }
}
