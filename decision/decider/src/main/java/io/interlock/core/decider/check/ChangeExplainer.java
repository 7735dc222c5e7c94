package io.interlock.core.decider.check;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Movement;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Reference;
import io.interlock.core.explain.ReasonClause;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.FeatureIndex;
import io.interlock.core.model.Action;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.supervision.OpenSwitches;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says what has changed a section since the issue of a permit. The state keeps only the last movement of each switch. */
public record ChangeExplainer(InterlockState state, long issueVersion, long logTimeMs) {
    /** Bounds the search for the movement that has changed a voltage. */
    private static final int MAX_NEARBY_NODE_COUNT = 512;

    public ReasonClause describeChange(int section) {
        GridModel model = state.getModel();
        IntList sectionNodes = model.getSectionNodes(section);
        IntList points = IntArrayList.toList(
                sectionNodes.intStream().flatMap(this::streamPoints).distinct());
        for (int point : points) {
            if (findMovement(point) != null) {
                return describeMovement("", point);
            }
        }
        for (int point : points) {
            Reading reading = state.getTopology().getPublishedReading(point);
            if (reading.isUnknown()) {
                Reference unknown = Reference.ofPoint(model, point);
                return ReasonClause.of(
                        "the readings at %s have changed since the permit was issued, and it now reads %s"
                                .formatted(unknown.text(), reading),
                        unknown);
            }
        }
        int sensor = points.intStream()
                .filter(point -> !model.isSwitch(point))
                .findFirst()
                .orElse(IdIndex.ABSENT);
        Reference location = points.isEmpty()
                ? Reference.ofSection(model, section)
                : Reference.ofPoint(model, sensor == IdIndex.ABSENT ? points.getInt(0) : sensor);
        String change = "a reading or tag on the section of " + location.text() + " has changed";
        int moved = sensor == IdIndex.ABSENT ? IdIndex.ABSENT : findNearbyMovement(sectionNodes);
        if (moved == IdIndex.ABSENT) {
            return ReasonClause.of(change + " since the permit was issued", location);
        }
        return describeMovement(change + ", and ", moved, location);
    }

    private ReasonClause describeMovement(String prefix, int device, Reference... otherReferences) {
        Movement movement = requireNonNull(findMovement(device));
        Reference moved = Reference.ofPoint(state.getModel(), device);
        String verb = movement.action() == Action.OPEN ? "opened" : "closed";
        String predicate = OpenSwitches.isTrip(state.getModel().getSwitchKind(device), movement)
                        && movement.commandInDoubt() == null
                ? "tripped"
                : movement.user() == null ? verb : "was " + verb + " by " + movement.user();
        return ReasonClause.of(
                String.format(
                        Locale.ROOT,
                        "%s%s %s %.1f s ago, after the permit was issued",
                        prefix,
                        moved.text(),
                        predicate,
                        (logTimeMs - movement.logTimeMs()) / 1000.0),
                Stream.concat(Stream.of(otherReferences), Stream.of(moved)).toArray(Reference[]::new));
    }

    /** Returns the nearest switch that has moved since the issue, and that {@code start} may be connected to; or {@link IdIndex#ABSENT}. */
    private int findNearbyMovement(IntList start) {
        Adjacency adjacency = state.getModel().getAdjacency();
        IntList queue = new IntArrayList(start);
        IntSet visited = new IntOpenHashSet(start);
        for (int index = 0; index < Math.min(queue.size(), MAX_NEARBY_NODE_COUNT); index++) {
            int node = queue.getInt(index);
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                EdgeKind kind = adjacency.getKind(edge);
                int element = adjacency.getElement(edge);
                if (kind.isSwitch() && findMovement(element) != null) {
                    return element;
                }
                boolean mayConduct = kind.isSwitch()
                        ? state.getTopology().getReading(element) != Reading.OPEN
                        : kind != EdgeKind.EXTERNAL;
                if (mayConduct && visited.add(adjacency.getTarget(edge))) {
                    queue.add(adjacency.getTarget(edge));
                }
            }
        }
        return IdIndex.ABSENT;
    }

    private @Nullable Movement findMovement(int point) {
        Movement movement = state.findLastMovement(point);
        return movement != null && movement.networkVersion() > issueVersion ? movement : null;
    }

    private IntStream streamPoints(int node) {
        FeatureIndex index = new Facts(state.getTopology()).getFeatureIndex();
        return IntStream.range(0, index.getPointCount(node)).map(number -> index.getPoint(node, number));
    }
}
