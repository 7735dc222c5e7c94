package io.interlock.core.planning.supply;

import io.interlock.core.api.TagKind;
import io.interlock.core.planning.Restrictions;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.Study;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Orders the openings that could together separate a held section from an earth. Each passes alone if a reading on the
 * way is unknown, but the hold protects the first one's permit against the second.
 */
final class HoldDependencies {
    private final Study study;
    private final NodeGraph graph;
    private final Restrictions restrictions;
    private final List<Opening> openings = new ArrayList<>();
    private final List<ExposedOpening> exposedOpenings = new ArrayList<>();

    private record Opening(int stepIndex, int device) {}

    /** An opening between a hold and a possible earth. Another opening that touches {@code region} can endanger it. */
    private record ExposedOpening(int stepIndex, BitSet region) {}

    HoldDependencies(Study study, Restrictions restrictions) {
        this.study = study;
        this.restrictions = restrictions;
        graph = study.getGraph();
    }

    /** Adds to {@code predecessors} the steps that the opening of {@code device}, which is not applied yet, waits for. */
    void addOpening(int stepIndex, int device, IntSet predecessors) {
        exposedOpenings.stream()
                .filter(exposed -> touchesRegion(device, exposed.region()))
                .forEach(exposed -> predecessors.add(exposed.stepIndex()));
        if (isExposed(device)) {
            BitSet region = graph.markRegion(graph.getTerminals(device), this::isPassable);
            openings.stream()
                    .filter(opening -> touchesRegion(opening.device(), region))
                    .forEach(opening -> predecessors.add(opening.stepIndex()));
            exposedOpenings.add(new ExposedOpening(stepIndex, region));
        }
        openings.add(new Opening(stepIndex, device));
    }

    private boolean isExposed(int device) {
        return graph.isLoadBreaking(device)
                && isPassable(device)
                && graph.getTerminals(device)
                        .anyMatch(near -> reachesNode(device, near, node -> hasTag(node, TagKind.HOLD))
                                && reachesNode(device, graph.getOtherTerminal(device, near), this::mayBeEarthed));
    }

    private boolean reachesNode(int openedDevice, int terminal, IntPredicate isTarget) {
        return graph.searchRegion(
                IntStream.of(terminal), device -> device != openedDevice && isPassable(device), isTarget);
    }

    private boolean isPassable(int device) {
        return graph.mayConduct(device) && graph.getTerminals(device).noneMatch(study::isEnergized);
    }

    private boolean touchesRegion(int device, BitSet region) {
        return graph.getTerminals(device).anyMatch(region::get);
    }

    private boolean mayBeEarthed(int node) {
        return graph.getEarthingSwitches(node).anyMatch(graph::mayConduct) || hasTag(node, TagKind.PORTABLE_EARTH);
    }

    private boolean hasTag(int node, TagKind kind) {
        return restrictions.getSectionTags(node).stream().anyMatch(tag -> tag.kind() == kind);
    }
}
