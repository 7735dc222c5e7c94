package io.interlock.core.explain;

import io.interlock.core.api.PermitBasis;
import io.interlock.core.api.Reading;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.topology.IndexSet;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Selects, from the support of a proof, the readings that tell an operator why the command is safe. */
record BasisFactory(TopologyState state, ReasonTexts texts) {
    private static final int MAX_DEVICES_PER_READING = 3;
    private static final Comparator<Map.Entry<ReasonCode, IntList>> BY_KEY_COUNT =
            Comparator.comparingInt(entry -> entry.getValue().size());

    PermitBasis explainApproval(Verdict.Approval approval, PermitBasis.@Nullable Waiver waiver) {
        IndexSet knownPoints = state.borrowPointSet();
        IntList significantPoints = collectPoints(approval, knownPoints);
        int readingCount = knownPoints.size();
        long ageMs = texts.getMaxAgeMs(knownPoints);
        IndexSet distinctPoints = state.borrowPointSet();
        significantPoints.forEach(distinctPoints::add);
        List<PermitBasis.KnownReading> readings = new ArrayList<>();
        StringBuilder clauses = new StringBuilder(256);
        describeReadings(distinctPoints, Reading.OPEN, "open", readings, clauses);
        describeReadings(distinctPoints, Reading.CLOSED, "closed", readings, clauses);
        describeReadings(distinctPoints, Reading.LIVE, "live", readings, clauses);
        return new PermitBasis(
                texts.formatBasis(clauses.toString(), ageMs, waiver), List.copyOf(readings), readingCount);
    }

    /** Adds the known points of all supports to {@code knownPoints}, and returns the significant ones, with repetitions. */
    private IntList collectPoints(Verdict.Approval approval, IndexSet knownPoints) {
        List<Map.Entry<ReasonCode, IntList>> supports = new ArrayList<>();
        approval.authorization().getSupports().forEach((rule, support) -> {
            IntList keys = support.getKeys();
            if (!keys.isEmpty()) {
                supports.add(Map.entry(rule, keys));
            }
        });
        // The smallest proof is the most specific one.
        supports.sort(BY_KEY_COUNT);
        IntList points = new IntArrayList(64);
        for (Map.Entry<ReasonCode, IntList> support : supports) {
            // This rule reads all bays of a busbar only to see that they are known.
            addKeys(
                    support.getValue(),
                    knownPoints,
                    support.getKey() == ReasonCode.DISCONNECTOR_IN_TRAVEL ? null : points);
            approval.proofs().getOrDefault(support.getKey(), List.of()).forEach(step -> addPathPoints(step, points));
        }
        points.removeIf(point -> !knownPoints.contains(point));
        return points;
    }

    private void addKeys(IntList keys, IndexSet knownPoints, @Nullable IntList openBoundaries) {
        int pointCount = state.getNodeKey(0);
        for (int index = 0; index < keys.size(); index++) {
            int key = keys.getInt(index);
            if (key < pointCount && !state.getReading(key).isUnknown()) {
                knownPoints.add(key);
                if (openBoundaries != null && isOpenBoundary(key)) {
                    openBoundaries.add(key);
                }
            }
        }
    }

    private void describeReadings(
            IndexSet points,
            Reading reading,
            String value,
            List<PermitBasis.KnownReading> readings,
            StringBuilder clauses) {
        List<String> names = new ArrayList<>(MAX_DEVICES_PER_READING);
        int count = 0;
        for (int position = 0; position < points.size(); position++) {
            int point = points.getMember(position);
            if (state.getReading(point) == reading && count++ < MAX_DEVICES_PER_READING) {
                readings.add(texts.createKnownReading(point));
                names.add(state.getModel().describePoint(point));
            }
        }
        if (count > 0) {
            ReasonTexts.appendItems(clauses.append(clauses.isEmpty() ? "" : "; "), names, count - names.size());
            clauses.append(count == 1 ? " was " : " were ").append(value);
        }
    }

    private boolean isOpenBoundary(int point) {
        return state.getStatus(point) == 0 && state.getModel().getNode2(point) != IdIndex.ABSENT;
    }

    /** Adds the breakers and the sensor of a path. */
    private void addPathPoints(Step step, IntList points) {
        GridModel model = state.getModel();
        Adjacency adjacency = model.getAdjacency();
        if (step instanceof Step.Path(Atom atom, IntList edges)
                && atom.frame().mode() != Mode.POSSIBLE
                && atom.frame().mode() != Mode.UNCOMMANDED_ACTIVE) {
            if (!addSwitches(edges, EdgeKind.BREAKER, points)) {
                addSwitches(edges, EdgeKind.ISOLATOR, points);
            }
            model.getShuntPoints(edges.isEmpty() ? atom.start() : adjacency.getTarget(edges.getInt(edges.size() - 1)))
                    .forEach(point -> {
                        if (!model.isSwitch(point)) {
                            points.add(point);
                        }
                    });
        }
    }

    /** Returns whether any of {@code edges} has {@code kind}. */
    private boolean addSwitches(IntList edges, EdgeKind kind, IntList points) {
        Adjacency adjacency = state.getModel().getAdjacency();
        int previousSize = points.size();
        for (int index = 0; index < edges.size(); index++) {
            if (adjacency.getKind(edges.getInt(index)) == kind) {
                points.add(adjacency.getElement(edges.getInt(index)));
            }
        }
        return points.size() > previousSize;
    }
}
