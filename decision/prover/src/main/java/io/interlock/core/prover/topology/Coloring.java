package io.interlock.core.prover.topology;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.SectionColor;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;

/** The colors and islands of all sections at one state, for the display. Immutable. Checks do not use it. */
public final class Coloring extends ColorEvidence {
    public static final int NO_ISLAND = -1;

    private final GridModel model;
    private final Map<ColorFact, Extent> extents = new EnumMap<>(ColorFact.class);
    private final ComponentLabels certainComponents;
    private final int[] componentIslands;
    private int islandCount;

    /** The components in which a fact holds. */
    private record Extent(ComponentLabels labels, BitSet components) {}

    /** Colors the whole grid in linear time. */
    public static Coloring colorGrid(NetworkState state) {
        return new Coloring(state);
    }

    private Coloring(NetworkState state) {
        model = state.getModel();
        OverlayGraph graph = new OverlayGraph(state);
        IntList earthNodes = listActiveNodes(state, 0, model.getSwitchCount());
        earthNodes.addAll(state.getEarthedNodes());
        IntList voltageNodes =
                listActiveNodes(state, model.getSwitchCount(), model.getPoints().size());
        model.getDefinition()
                .sources()
                .forEach(source -> voltageNodes.add(model.getNodes().requireIndex(source.node())));
        Map<EdgeFilter, ComponentLabels> labelsByEdges = new HashMap<>();
        for (ColorFact fact : EnumSet.complementOf(EnumSet.of(ColorFact.IS_SUPPLIED))) {
            ComponentLabels labels =
                    labelsByEdges.computeIfAbsent(fact.edges, edges -> ComponentLabels.labelGraph(state, edges));
            BitSet components = new BitSet();
            IntList featureNodes = fact.features == Feature.EARTH ? earthNodes : voltageNodes;
            for (int index = 0; index < featureNodes.size(); index++) {
                int node = featureNodes.getInt(index);
                int label = labels.getLabel(node);
                if (!components.get(label) && graph.hasFeature(fact, node)) {
                    components.set(label);
                }
            }
            extents.put(fact, new Extent(labels, components));
        }
        Extent energized = requireNonNull(extents.get(ColorFact.IS_ENERGIZED));
        certainComponents = energized.labels();
        componentIslands = new int[certainComponents.getComponentCount()];
        Arrays.fill(componentIslands, NO_ISLAND);
        energized.components().stream().forEach(component -> componentIslands[component] = islandCount++);
    }

    /** Lists the nodes of the earthing switches or sensors in the range of points that are not known to be open or dead. */
    private static IntList listActiveNodes(NetworkState state, int startPoint, int endPoint) {
        GridModel model = state.getModel();
        IntList nodes = new IntArrayList();
        for (int point = startPoint; point < endPoint; point++) {
            if (model.getNode2(point) == IdIndex.ABSENT && state.getStatus(point) != 0) {
                nodes.add(model.getNode1(point));
            }
        }
        return nodes;
    }

    public SectionColor getColor(int section) {
        return deriveColor(model.getSectionNodes(section).getInt(0));
    }

    /** Returns the index of the certainly energized island of {@code section}, or {@link #NO_ISLAND}. */
    public int getIsland(int section) {
        return componentIslands[
                certainComponents.getLabel(model.getSectionNodes(section).getInt(0))];
    }

    /** Returns the components of the graph of certainly conducting edges. */
    public ComponentLabels getCertainComponents() {
        return certainComponents;
    }

    public int getIslandCount() {
        return islandCount;
    }

    @Override
    boolean hasFact(ColorFact fact, int node) {
        Extent extent = requireNonNull(extents.get(fact));
        return extent.components().get(extent.labels().getLabel(node));
    }
}
