package io.interlock.core.planning;

import static io.interlock.core.api.TagKind.DO_NOT_OPERATE;
import static io.interlock.core.api.TagKind.PORTABLE_EARTH;
import static io.interlock.core.kernel.network.Feature.HOLD;

import io.interlock.core.api.Movement;
import io.interlock.core.api.OpenSwitch;
import io.interlock.core.api.SourceMark;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.model.GridModel;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.Study;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.order.OrderRules;
import io.interlock.core.state.order.RestrictedSwitches;
import io.interlock.core.state.table.TagTable;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What limits a plan besides the rules: tags, silent stations, and why a switch is open. */
public final class Restrictions {
    /** Movements that lie further apart belong to different work. */
    private static final long MAX_SEQUENCE_DURATION_MS = 3_600_000;

    private final InterlockState state;
    private final Study study;
    private final NodeGraph graph;
    private final GridModel model;
    private final BitSet checkedStations = new BitSet();
    private final BitSet silentStations = new BitSet();
    private final BitSet checkedSwitches = new BitSet();
    private final BitSet unreleasedSwitches = new BitSet();

    Restrictions(InterlockState state, Study study) {
        this.state = state;
        this.study = study;
        graph = study.getGraph();
        model = graph.getModel();
    }

    public boolean isSilent(int station) {
        if (!checkedStations.get(station)) {
            checkedStations.set(station);
            silentStations.set(
                    station,
                    !model.getStationPoints(station).isEmpty()
                            && state.getStationLink(station).status() != StationLink.Status.FRESH);
        }
        return silentStations.get(station);
    }

    /** Returns whether {@code device} has a known position and no tag. */
    public boolean isOperable(int device) {
        return !graph.isUnknown(device) && !graph.isTagged(device);
    }

    public boolean hasOutstandingPermit(int device) {
        return !state.getTopology().getOutstanding(device).isEmpty();
    }

    /** Returns null unless an operator has marked {@code source} as unavailable. */
    public @Nullable SourceMark findSourceMark(int source) {
        return state.findSourceMark(model.getSources().getId(source));
    }

    public boolean hasAvailableSource(int node) {
        return hasAvailableSource(state, node);
    }

    /** Returns whether {@code node} has a grid-forming source that is not marked as unavailable. */
    static boolean hasAvailableSource(InterlockState state, int node) {
        GridModel model = state.getModel();
        return model.hasFormingSource(node)
                && model.getNodeSources(node)
                        .intStream()
                        .mapToObj(model.getDefinition().sources()::get)
                        .anyMatch(source -> !source.gridFollowing() && state.findSourceMark(source.id()) == null);
    }

    public List<Tag> getTags() {
        return state.getTags();
    }

    public List<Tag> getDeviceTags(int device) {
        return state.getTables().tags().getDeviceTags(device);
    }

    /** Returns the holds and portable earths on the section of {@code node}. */
    public List<Tag> getSectionTags(int node) {
        TagTable tags = state.getTables().tags();
        List<Tag> holds = tags.getTargetTags(TagKind.HOLD, node);
        List<Tag> earths = tags.getTargetTags(TagKind.PORTABLE_EARTH, node);
        return earths.isEmpty()
                ? holds
                : Stream.concat(holds.stream(), earths.stream()).toList();
    }

    public PlanNote createTagNote(Tag tag) {
        int target = state.findTagTarget(tag);
        String kind = switch (tag.kind()) {
            case DO_NOT_OPERATE -> "do-not-operate tag";
            case HOLD -> "hold";
            case PORTABLE_EARTH -> "portable earth";
        };
        return new PlanNote(
                PlanNote.Kind.TAG,
                "The %s %s of %s (%s) is on %s; each owner must remove it first."
                        .formatted(
                                kind,
                                tag.id(),
                                String.join(", ", tag.owners()),
                                tag.note(),
                                tag.kind() == TagKind.DO_NOT_OPERATE
                                        ? model.describePoint(target)
                                        : model.describeSection(model.getNodeSection(target))),
                List.of(tag.id()));
    }

    /** Returns whether an operator must release the open {@code device} before a supply plan closes it. */
    public boolean needsRelease(int device) {
        if (!checkedSwitches.get(device)) {
            checkedSwitches.set(device);
            OpenSwitch opening = state.findOpenSwitch(device);
            if (opening != null && opening.releasedBy() == null) {
                unreleasedSwitches.set(device);
            }
        }
        return unreleasedSwitches.get(device) && !study.hasMoved(device);
    }

    public boolean isReleased(int device) {
        return findOpening(device) != null && !needsRelease(device);
    }

    /** Returns whether {@code device} opened without a command and has not been released, whatever the plan did since. */
    public boolean isTripped(int device) {
        OpenSwitch opening = state.findOpenSwitch(device);
        return opening != null && opening.isUnreleasedTrip();
    }

    /** Returns the switches for which {@link #isTrippedOrWithdrawn}, in ascending order. */
    public int[] listTrippedOrWithdrawn() {
        return RestrictedSwitches.amongWithdrawalsAndTrips(state, 0, this::isTrippedOrWithdrawn)
                .candidates()
                .get()
                .filter(this::isTrippedOrWithdrawn)
                .sorted()
                .distinct()
                .toArray();
    }

    /** Returns whether {@code device} has an unreleased trip or a withdrawal, whatever its present reading. */
    public boolean isTrippedOrWithdrawn(int device) {
        return OrderRules.findRestriction(state, device) != null;
    }

    /** Returns a predicate for a sentence about the open {@code device}, such as "has tripped". */
    public String describeOpening(int device) {
        OpenSwitch opening = Objects.requireNonNull(state.findOpenSwitch(device));
        return switch (opening.cause()) {
            case TRIPPED -> OrderRules.describeTrip(opening);
            case SWITCHED_OFF ->
                "was opened " + (opening.openedBy() == null ? "outside this service" : "by " + opening.openedBy());
            case UNRECORDED -> "is open for no recorded reason";
        };
    }

    /** Returns whether the open {@code breaker} is unreleased, and neither tripped nor opened by the present work. */
    boolean isLongSwitchedOff(int breaker) {
        Long openedAtMs = findMovementTimeMs(breaker);
        return needsRelease(breaker)
                && !isTripped(breaker)
                && (openedAtMs == null || state.getLogTimeMs() - openedAtMs > MAX_SEQUENCE_DURATION_MS);
    }

    /** Returns whether a command opened {@code breaker} shortly before one of {@code isolators} moved, or neither is recorded. */
    public boolean wasOpenedForIsolation(int breaker, IntList isolators) {
        Long openedAtMs = findMovementTimeMs(breaker);
        return !isTripped(breaker)
                && isolators.intStream().anyMatch(isolator -> {
                    Long movedAtMs = findMovementTimeMs(isolator);
                    return openedAtMs == null
                            ? movedAtMs == null && needsRelease(isolator)
                            : movedAtMs != null
                                    && movedAtMs >= openedAtMs
                                    && movedAtMs - openedAtMs <= MAX_SEQUENCE_DURATION_MS;
                });
    }

    /** A switch that the plan has moved is the plan's to move again. */
    private @Nullable OpenSwitch findOpening(int device) {
        return study.hasMoved(device) ? null : state.findOpenSwitch(device);
    }

    private @Nullable Long findMovementTimeMs(int device) {
        if (study.hasMoved(device)) {
            return state.getLogTimeMs();
        }
        Movement movement = state.findLastMovement(device);
        return movement == null ? null : movement.logTimeMs();
    }
}
