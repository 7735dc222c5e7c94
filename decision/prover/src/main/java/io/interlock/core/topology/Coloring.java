package io.interlock.core.topology;

import io.interlock.core.model.GridModel;
import java.util.Arrays;

/** The colors and islands of all sections at one state, for the display. Immutable. Checks do not use it. */
public final class Coloring implements ColorEvidence {
    public static final int NO_ISLAND = -1;

    private final GridModel model;
    private final ComponentLabels certainVoltage;
    private final ComponentLabels possibleVoltage;
    private final ComponentLabels certainEarth;
    private final ComponentLabels possibleEarth;
    private final int[] componentIslands;
    private final int islandCount;

    /** Colors the whole grid in linear time. */
    public static Coloring colorGrid(TopologyState state) {
        return new Coloring(state);
    }

    private Coloring(TopologyState state) {
        model = state.getModel();
        certainVoltage = new ComponentLabels(state, View.CONDUCTING, Certainty.CERTAIN);
        possibleVoltage = new ComponentLabels(state, View.CONDUCTING, Certainty.POSSIBLE);
        certainEarth = new ComponentLabels(state, View.WITHOUT_TRANSFORMERS, Certainty.CERTAIN);
        possibleEarth = new ComponentLabels(state, View.WITHOUT_TRANSFORMERS, Certainty.POSSIBLE);
        componentIslands = new int[certainVoltage.getComponentCount()];
        Arrays.fill(componentIslands, NO_ISLAND);
        int count = 0;
        for (int node = 0; node < model.getNodes().size(); node++) {
            if (isEnergized(node) && componentIslands[certainVoltage.getLabel(node)] == NO_ISLAND) {
                componentIslands[certainVoltage.getLabel(node)] = count++;
            }
        }
        islandCount = count;
    }

    public SectionColor getColor(int section) {
        return deriveColor(model.getSectionNodes(section).getInt(0));
    }

    /** Returns the index of the certainly energized island of {@code section}, or {@link #NO_ISLAND}. */
    public int getIsland(int section) {
        return componentIslands[
                certainVoltage.getLabel(model.getSectionNodes(section).getInt(0))];
    }

    public int getIslandCount() {
        return islandCount;
    }

    @Override
    public boolean isEnergized(int node) {
        return certainVoltage.hasFeature(node, Features.VOLTAGE);
    }

    @Override
    public boolean mayBeEnergized(int node) {
        return possibleVoltage.hasFeature(node, Features.VOLTAGE);
    }

    @Override
    public boolean isEarthed(int node) {
        return certainEarth.hasFeature(node, Features.EARTH);
    }

    @Override
    public boolean mayBeEarthed(int node) {
        return possibleEarth.mayHaveFeature(node, Features.EARTH);
    }

    @Override
    public boolean mayReachLiveSensor(int node) {
        return possibleVoltage.mayHaveFeature(node, Features.LIVE_SENSOR);
    }
}
