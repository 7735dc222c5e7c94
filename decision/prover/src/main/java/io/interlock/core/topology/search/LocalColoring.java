package io.interlock.core.topology.search;

import io.interlock.core.model.GridModel;
import io.interlock.core.topology.ColorEvidence;
import io.interlock.core.topology.Features;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.View;

/** The colors of single nodes under an overlay, from searches that stop early. */
public final class LocalColoring implements ColorEvidence {
    private final WhatIf whatIf;
    private final ContractedGraph conducting;
    private final Overlay certain;
    private final Overlay possible;

    /** {@code conducting} is a graph of {@link View#CONDUCTING}, which may mask sensors. */
    public LocalColoring(ContractedGraph conducting, Overlay overlay) {
        this.whatIf = conducting.getWhatIf();
        this.conducting = conducting;
        certain = overlay.withFallback(Overlay.ALL_INACTIVE);
        possible = overlay.withFallback(Overlay.ALL_ACTIVE);
    }

    @Override
    public boolean isEnergized(int node) {
        return conducting.reachesFeature(certain, node, Features.VOLTAGE);
    }

    @Override
    public boolean mayBeEnergized(int node) {
        GridModel model = whatIf.getModel();
        Overlay withoutUnknownSensors = point -> model.isSwitch(point) ? possible.getState(point) : PointState.INACTIVE;
        return conducting.reachesFeature(withoutUnknownSensors, node, Features.VOLTAGE);
    }

    @Override
    public boolean isEarthed(int node) {
        return whatIf.getGraph(View.WITHOUT_TRANSFORMERS).reachesFeature(certain, node, Features.EARTH);
    }

    @Override
    public boolean mayBeEarthed(int node) {
        return whatIf.getGraph(View.WITHOUT_TRANSFORMERS).reachesFeature(possible, node, Features.EARTH);
    }

    @Override
    public boolean mayReachLiveSensor(int node) {
        return conducting.reachesFeature(possible, node, Features.LIVE_SENSOR);
    }
}
