package io.interlock.core.prover.topology;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.SectionColor;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.model.GridModel;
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
        Map<Frame, ComponentLabels> labelsByFrame = new HashMap<>();
        for (ColorFact fact : EnumSet.complementOf(EnumSet.of(ColorFact.IS_SUPPLIED))) {
            Frame frame = fact.getFrame();
            Extent extent = new Extent(
                    labelsByFrame.computeIfAbsent(
                            frame, key -> new ComponentLabels(model, edge -> graph.hasEdge(fact.edges, edge))),
                    new BitSet());
            for (int node = 0; node < model.getNodes().size(); node++) {
                if (graph.hasFeature(fact, node)) {
                    extent.components().set(extent.labels().getLabel(node));
                }
            }
            extents.put(fact, extent);
        }
        certainComponents = requireNonNull(labelsByFrame.get(ColorFact.IS_ENERGIZED.getFrame()));
        componentIslands = new int[certainComponents.getComponentCount()];
        Arrays.fill(componentIslands, NO_ISLAND);
        for (int node = 0; node < model.getNodes().size(); node++) {
            if (isEnergized(node) && componentIslands[certainComponents.getLabel(node)] == NO_ISLAND) {
                componentIslands[certainComponents.getLabel(node)] = islandCount++;
            }
        }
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
