package io.interlock.core.explain;

import io.interlock.core.api.PermitBasis;
import io.interlock.core.api.Reading;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Selects, from the support of a proof, the readings that tell an operator why the command is safe. */
record BasisFactory(TopologyState state, ReasonTexts texts) {
    private static final int MAX_DEVICES_PER_READING = 3;

    PermitBasis explainApproval(Verdict.Approval approval, PermitBasis.@Nullable Waiver waiver) {
        GridModel model = state.getModel();
        IntSet knownPoints = new IntOpenHashSet();
        IntSet significantPoints = new IntLinkedOpenHashSet();
        List<Map.Entry<ReasonCode, Support>> supports =
                new ArrayList<>(approval.authorization().getSupports().entrySet());
        // The smallest proof is the most specific one.
        supports.sort(
                Comparator.comparingInt(entry -> entry.getValue().getKeys().size()));
        for (Map.Entry<ReasonCode, Support> entry : supports) {
            entry.getValue().getKeys().forEach(key -> {
                if (key < model.getPoints().size() && !state.getReading(key).isUnknown()) {
                    knownPoints.add(key);
                    // This rule reads all bays of a busbar only to see that they are known.
                    if (entry.getKey() != ReasonCode.DISCONNECTOR_IN_TRAVEL && isOpenBoundary(key)) {
                        significantPoints.add(key);
                    }
                }
            });
            approval.proofs()
                    .getOrDefault(entry.getKey(), List.of())
                    .forEach(step -> addPathPoints(step, significantPoints));
        }
        significantPoints.removeIf(point -> !knownPoints.contains(point));
        List<PermitBasis.KnownReading> readings = new ArrayList<>();
        List<String> clauses = new ArrayList<>();
        for (Reading reading : List.of(Reading.OPEN, Reading.CLOSED, Reading.LIVE)) {
            IntList points = new IntArrayList(significantPoints);
            points.removeIf(point -> state.getReading(point) != reading);
            if (!points.isEmpty()) {
                IntList named = points.subList(0, Math.min(points.size(), MAX_DEVICES_PER_READING));
                named.forEach(point -> readings.add(texts.createKnownReading(point)));
                clauses.add(texts.describePoints(named, points.size() - named.size())
                        + (points.size() == 1 ? " was " : " were ")
                        + reading.name().toLowerCase(Locale.ROOT));
            }
        }
        return new PermitBasis(
                texts.formatBasis(clauses, knownPoints, waiver), List.copyOf(readings), knownPoints.size());
    }

    private boolean isOpenBoundary(int point) {
        return state.getReading(point) == Reading.OPEN
                && state.getModel().getNode2(point) != IdIndex.ABSENT
                && state.getOutstanding(point).isEmpty();
    }

    /** Adds the breakers and the sensor of a path. */
    private void addPathPoints(Step step, IntSet points) {
        GridModel model = state.getModel();
        Adjacency adjacency = model.getAdjacency();
        if (step instanceof Step.Path(Atom atom, IntList edges) && atom.frame().mode() != Mode.POSSIBLE) {
            boolean hasBreaker = edges.intStream().anyMatch(edge -> adjacency.getKind(edge) == EdgeKind.BREAKER);
            edges.forEach(edge -> {
                if (adjacency.getKind(edge) == (hasBreaker ? EdgeKind.BREAKER : EdgeKind.ISOLATOR)) {
                    points.add(adjacency.getElement(edge));
                }
            });
            model.getShuntPoints(edges.isEmpty() ? atom.start() : adjacency.getTarget(edges.getInt(edges.size() - 1)))
                    .forEach(point -> {
                        if (!model.isSwitch(point)) {
                            points.add(point);
                        }
                    });
        }
    }
}
