package io.interlock.core.explain;

import io.interlock.core.api.Reason.ElementType;
import io.interlock.core.api.Reason.PathElement;
import io.interlock.core.api.Reference;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.search.PathFinder;
import io.interlock.core.prover.search.Solution;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Traces short paths, in one world, from a device's terminals to the equipment that causes a violation. */
final class EvidencePath {
    private static final int FIRST_STEP_LIMIT = 32;

    private final TopologyState state;
    private final GridModel model;
    private final SwitchMovement movement;
    private final WorldSet worlds;

    /** TRUE selects the world of the violation. Without one, UNCERTAIN selects the possible graph. */
    private final Truth bound;

    /** The elements of a path, the switches among them, and the equipment at its end. */
    record Evidence(
            List<PathElement> path,
            IntList switches,
            @Nullable Reference target) {
        /** Stands in if a search was incomplete, or if the rule's text names no equipment. */
        static final Evidence NONE = new Evidence(List.of(), IntList.of(), null);
    }

    EvidencePath(TopologyState state, SwitchMovement movement, Dependency dependency) {
        this.state = state;
        this.movement = movement;
        model = state.getModel();
        WorldSet allWorlds = new WorldSet(new Facts(state).withCommandedDevice(movement.device()));
        worlds =
                dependency.activePoints().isEmpty() ? allWorlds : allWorlds.withValues(dependency.activePoints(), true);
        bound = dependency.isUndecided() ? Truth.UNCERTAIN : Truth.TRUE;
    }

    /** Returns the graph without the commanded device. */
    Frame getFrame(View view) {
        return new Frame(view, movement.isOpening() ? Mode.UNKNOWN_INACTIVE : Mode.WORLD, null)
                .withPosition(movement.device(), false);
    }

    Evidence traceToDevice(View view, int device) {
        Evidence evidence = traceToNodes(view, IntList.of(model.getNode1(device), model.getNode2(device)));
        return appendElement(evidence, describePoint(device), Reference.ofPoint(model, device));
    }

    Evidence traceToNodes(View view, IntList nodes) {
        List<Atom> atoms = new ArrayList<>();
        movement.getTerminals()
                .forEach(terminal ->
                        nodes.forEach(node -> atoms.add(new Atom(getFrame(view), terminal, Feature.NONE, node, null))));
        PathFinder.Result path = findShortPath(atoms);
        return path == null ? Evidence.NONE : describeEdges(path.edges());
    }

    /** Tries each set of features in turn. The loads of {@code ignoredLoadNodes} do not count. */
    Evidence traceToFeature(Frame frame, IntSet ignoredLoadNodes, int... featureSets) {
        for (int features : featureSets) {
            List<Atom> atoms = new ArrayList<>();
            movement.getTerminals()
                    .forEach(terminal -> atoms.add(new Atom(
                            frame,
                            terminal,
                            features,
                            IdIndex.ABSENT,
                            (features & Feature.LOAD) != 0 ? ignoredLoadNodes : null)));
            PathFinder.Result path = findShortPath(atoms);
            if (path != null) {
                return endAtFeature(describeEdges(path.edges()), frame, path.endNode(), features);
            }
        }
        return Evidence.NONE;
    }

    Evidence traceToFeature(View view, int... featureSets) {
        return traceToFeature(getFrame(view), IntSet.of(), featureSets);
    }

    /** Traces the path to a grid-following source that no sensor observes in {@code witness}, a violation of UNPROVEN_ISLAND. */
    Evidence traceToUnobservedSource(Solution.Witness witness) {
        List<Atom> paths = witness.literals().stream()
                .filter(literal -> literal.isPositive() && literal.atom().features() == Feature.FOLLOWING_SOURCE)
                .map(Formula.Literal::atom)
                .toList();
        // The last path starts in the unobserved part of the island.
        int node = state.getWorkspace()
                .pathFinder()
                .findPath(worlds, paths.getLast(), bound, Long.MAX_VALUE)
                .endNode();
        return endAtFeature(
                traceToNodes(View.CONDUCTING, IntList.of(node)),
                paths.getLast().frame(),
                node,
                Feature.FOLLOWING_SOURCE);
    }

    private PathFinder.@Nullable Result findShortPath(List<Atom> atoms) {
        PathFinder.Result shortest = null;
        for (long stepLimit = FIRST_STEP_LIMIT; shortest == null && !atoms.isEmpty(); stepLimit *= 8) {
            for (Iterator<Atom> iterator = atoms.iterator(); iterator.hasNext(); ) {
                PathFinder.Result path =
                        state.getWorkspace().pathFinder().findPath(worlds, iterator.next(), bound, stepLimit);
                if (path.isFound()
                        && (shortest == null
                                || path.edges().size() < shortest.edges().size())) {
                    shortest = path;
                } else if (path.outcome() != PathFinder.Outcome.LIMIT_REACHED) {
                    iterator.remove();
                }
            }
        }
        return shortest;
    }

    private Evidence endAtFeature(Evidence evidence, Frame frame, int node, int features) {
        if (worlds.hasFeature(frame, node, features & (Feature.SOURCE | Feature.FOLLOWING_SOURCE), bound)) {
            boolean isFollowing = !worlds.hasFeature(frame, node, features & Feature.SOURCE, bound);
            int source = model.getNodeSources(node)
                    .intStream()
                    .filter(index -> model.getDefinition().sources().get(index).gridFollowing() == isFollowing)
                    .findFirst()
                    .orElseThrow();
            return endAtNode(
                    evidence,
                    node,
                    ElementType.SOURCE,
                    model.getSources().getId(source),
                    (isFollowing ? "grid-following source " : "source ")
                            + model.getSources().getName(source));
        }
        if (worlds.hasFeature(frame, node, features & Feature.LOAD, bound)) {
            return endAtLoad(evidence, node, model.getNodeLoads(node).getInt(0));
        }
        for (int point : model.getShuntPoints(node).toIntArray()) {
            if (worlds.givesFeature(frame, point, features, bound)) {
                boolean standsForSource = features != Feature.LIVE_SENSOR && !model.isSwitch(point);
                return appendElement(
                        evidence,
                        describePoint(point),
                        standsForSource
                                ? Reference.of(
                                        model,
                                        "live " + model.describeSection(model.getNodeSection(node)),
                                        model.getNodes().getId(node),
                                        model.getNodeStation(node))
                                : Reference.ofPoint(model, point));
            }
        }
        String earthId = state.getPortableEarths(node).getFirst();
        return endAtNode(evidence, node, ElementType.PORTABLE_EARTH, earthId, "portable earth " + earthId);
    }

    Evidence endAtLoad(Evidence evidence, int node, int load) {
        return endAtNode(
                evidence,
                node,
                ElementType.LOAD,
                model.getLoads().getId(load),
                "load " + model.getLoads().getName(load));
    }

    private Evidence endAtNode(Evidence evidence, int node, ElementType type, String id, String name) {
        int station = model.getNodeStation(node);
        String stationName = model.getStations().getName(station);
        return appendElement(
                evidence,
                new PathElement(type, id, model.getStations().getId(station)),
                Reference.of(
                        model,
                        name.contains(" " + stationName + " ") ? name : name + " at " + stationName,
                        id,
                        station));
    }

    private static Evidence appendElement(Evidence evidence, PathElement element, Reference target) {
        List<PathElement> path = new ArrayList<>(evidence.path());
        path.add(element);
        return new Evidence(List.copyOf(path), evidence.switches(), target);
    }

    private Evidence describeEdges(IntList edges) {
        Adjacency adjacency = model.getAdjacency();
        List<PathElement> path = new ArrayList<>();
        IntList switches = new IntArrayList();
        edges.forEach(edge -> {
            int element = adjacency.getElement(edge);
            String station = model.getStations().getId(model.getNodeStation(adjacency.getTarget(edge)));
            switch (adjacency.getKind(edge)) {
                case LINE ->
                    path.add(new PathElement(
                            ElementType.LINE,
                            model.getDefinition().lines().get(element).id(),
                            station));
                case TRANSFORMER ->
                    path.add(new PathElement(
                            ElementType.TRANSFORMER,
                            model.getDefinition().transformers().get(element).id(),
                            station));
                default -> {
                    path.add(describePoint(element));
                    switches.add(element);
                }
            }
        });
        return new Evidence(List.copyOf(path), switches, null);
    }

    private PathElement describePoint(int point) {
        return new PathElement(
                model.isSwitch(point) ? ElementType.SWITCH : ElementType.SENSOR,
                model.getPoints().getId(point),
                model.getStations().getId(model.getPointStation(point)));
    }
}
