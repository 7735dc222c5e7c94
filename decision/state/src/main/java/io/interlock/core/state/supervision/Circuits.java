package io.interlock.core.state.supervision;

import static java.util.Objects.requireNonNullElse;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Names what a breaker switches. Alarms store the result, so it must be equal in all software of one format level. */
public final class Circuits {
    /** The disconnectors between a breaker and the end of its bay. */
    private static final int MAX_DISCONNECTOR_COUNT = 2;

    /** A node with more edges is a busbar, whose other bays belong to other breakers. */
    private static final int MAX_BAY_NODE_DEGREE = 4;

    private static final int MAX_NAME_COUNT = 3;

    private Circuits() {}

    /** Returns a text such as "line Ashby-Brook", or an empty one for a breaker between two busbars. */
    public static String describeCircuit(GridModel model, int breaker) {
        Set<String> names = new LinkedHashSet<>();
        for (int terminal : new int[] {model.getNode1(breaker), model.getNode2(breaker)}) {
            if (terminal != IdIndex.ABSENT) {
                addNearestEquipment(model, terminal, names);
            }
        }
        return names.stream().limit(MAX_NAME_COUNT).collect(Collectors.joining(" and "));
    }

    /**
     * Returns {@code id} and, if that is a line, transformer or load, the ids of its nodes and of the switches and sensors
     * up to its breakers.
     */
    public static Set<String> listBayIds(GridModel model, String id) {
        Set<String> ids = new LinkedHashSet<>(List.of(id));
        if (model.getPoints().findIndex(id) == IdIndex.ABSENT) {
            ModelDefinition definition = model.getDefinition();
            Stream.concat(
                            Stream.concat(definition.lines().stream(), definition.transformers().stream())
                                    .filter(branch -> branch.id().equals(id))
                                    .flatMap(branch -> branch.nodes().stream()),
                            definition.loads().stream()
                                    .filter(load -> load.id().equals(id))
                                    .map(ModelDefinition.Load::node))
                    .forEach(node -> addBayIds(model, model.getNodes().requireIndex(node), 0, ids));
        }
        return ids;
    }

    private static void addBayIds(GridModel model, int node, int depth, Set<String> ids) {
        Adjacency adjacency = model.getAdjacency();
        int firstEdge = adjacency.getFirstEdge(node);
        int endEdge = adjacency.getFirstEdge(node + 1);
        if (depth > MAX_DISCONNECTOR_COUNT || endEdge - firstEdge > MAX_BAY_NODE_DEGREE) {
            return;
        }
        ids.add(model.getNodes().getId(node));
        model.getShuntPoints(node).forEach(point -> ids.add(model.getPoints().getId(point)));
        for (int edge = firstEdge; edge < endEdge; edge++) {
            EdgeKind kind = adjacency.getKind(edge);
            if ((kind == EdgeKind.BREAKER || kind == EdgeKind.ISOLATOR)
                    && ids.add(model.getPoints().getId(adjacency.getElement(edge)))
                    && kind == EdgeKind.ISOLATOR) {
                addBayIds(model, adjacency.getTarget(edge), depth + 1, ids);
            }
        }
    }

    private static void addNearestEquipment(GridModel model, int terminal, Set<String> names) {
        Adjacency adjacency = model.getAdjacency();
        int previousCount = names.size();
        IntList nodes = IntList.of(terminal);
        for (int depth = 0; depth <= MAX_DISCONNECTOR_COUNT && names.size() == previousCount; depth++) {
            IntList nextNodes = new IntArrayList();
            for (int node : nodes) {
                int firstEdge = adjacency.getFirstEdge(node);
                int endEdge = adjacency.getFirstEdge(node + 1);
                if (endEdge - firstEdge > MAX_BAY_NODE_DEGREE) {
                    continue;
                }
                for (int edge = firstEdge; edge < endEdge; edge++) {
                    int element = adjacency.getElement(edge);
                    switch (adjacency.getKind(edge)) {
                        case LINE ->
                            names.add("line "
                                    + getName(model.getDefinition().lines().get(element)));
                        case TRANSFORMER ->
                            names.add("transformer "
                                    + getName(
                                            model.getDefinition().transformers().get(element)));
                        case ISOLATOR -> nextNodes.add(adjacency.getTarget(edge));
                        case BREAKER, EXTERNAL -> {}
                    }
                }
                model.getNodeLoads(node)
                        .intStream()
                        .limit(MAX_NAME_COUNT)
                        .forEach(load -> names.add("load " + model.getLoads().getName(load)));
                if (endEdge - firstEdge == 1) {
                    model.getNodeSources(node)
                            .intStream()
                            .limit(MAX_NAME_COUNT)
                            .forEach(source ->
                                    names.add("source " + model.getSources().getName(source)));
                }
            }
            nodes = nextNodes;
        }
    }

    private static String getName(ModelDefinition.Branch branch) {
        return requireNonNullElse(branch.name(), branch.id());
    }
}
