package io.interlock.core.planning.supply;

import io.interlock.core.api.Reading;
import io.interlock.core.api.TagKind;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.GridModel;
import io.interlock.core.planning.PlannedStep;
import io.interlock.core.planning.Restrictions;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.Study;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Finds the earlier steps that each step of a sequence must wait for. A step's <em>footprint</em> is the nodes whose state
 * it changes or its check reads. It waits for the last earlier step on each of them, and for the few distant steps that a
 * rule can depend on. A missed dependency could cause a refusal but no accident, since each step needs its own permit.
 */
final class StepDependencies {
    private final Study study;
    private final NodeGraph graph;
    private final GridModel model;
    private final Restrictions restrictions;
    private final HoldDependencies holdDependencies;
    private final FollowingSourceDependencies sourceDependencies;
    /** Ignores each joining of islands, so two nodes count as synchronous only if that needs no such step. */
    private final Islands islands;
    /** Follows only the joinings. */
    private final Islands joinedIslands;

    private final IntList joiningSteps = new IntArrayList();
    private final Int2IntMap lastStepByNode = new Int2IntOpenHashMap();
    private final Int2IntMap isolatorStepByNode = new Int2IntOpenHashMap();
    private final Int2IntMap openingStepByDevice = new Int2IntOpenHashMap();
    /** The roots of the islands with a source or load. Another island is live by an uncertain path, which its first load will use. */
    private final BitSet loadedIslands = new BitSet();

    private final Int2IntMap loadingStepByIsland = new Int2IntOpenHashMap();

    /** The roots of the islands whose voltage excuses an earth. An earth that is known to be applied needs a live sensor. */
    private final BitSet evidentlyLiveIslands = new BitSet();

    private int stepIndex;

    /** Creates a finder that replays the steps on {@code study}, which must be in the state before them. */
    StepDependencies(Study study, Restrictions restrictions) {
        this.study = study;
        this.restrictions = restrictions;
        graph = study.getGraph();
        model = graph.getModel();
        holdDependencies = new HoldDependencies(study, restrictions);
        islands = new Islands(study);
        joinedIslands = new Islands(study);
        sourceDependencies =
                new FollowingSourceDependencies(graph.getSourceNodes().map(islands::findRoot));
        graph.getNodes()
                .filter(study::isEnergized)
                .filter(this::hasSourceOrLoad)
                .map(islands::findRoot)
                .forEach(loadedIslands::set);
        boolean hasAppliedEarth =
                graph.getNodes().flatMap(graph::getEarthingSwitches).anyMatch(graph::isClosed)
                        || restrictions.getTags().stream().anyMatch(tag -> tag.kind() == TagKind.PORTABLE_EARTH);
        (hasAppliedEarth ? graph.getSensorNodes(Reading.LIVE) : graph.getNodes())
                .filter(study::isEnergized)
                .map(islands::findRoot)
                .forEach(evidentlyLiveIslands::set);
    }

    /** Returns the indexes of the earlier steps that {@code step} waits for. */
    IntSet addStep(PlannedStep step) {
        IntSet predecessors = new IntLinkedOpenHashSet();
        IntSet footprint = collectFootprint(step.command());
        addValues(lastStepByNode, footprint.intStream(), predecessors);

        if (!graph.isBreaker(step.getDevice())) {
            addIsolatorSteps(step.command(), predecessors);
        }
        if (graph.isDisconnector(step.getDevice())) {
            graph.getTerminals(step.getDevice())
                    .forEach(node -> addSeparatingSteps(step.getDevice(), node, predecessors));
        }
        if (step.command().isClose()) {
            addIslandSteps(step, footprint, predecessors);
        } else {
            holdDependencies.addOpening(stepIndex, step.getDevice(), predecessors);
            openingStepByDevice.put(step.getDevice(), stepIndex);
        }
        footprint.forEach(node -> lastStepByNode.put(node, stepIndex));
        study.applyCommand(step.command());
        if (!step.changedNodes().isEmpty()) {
            islands.followStep(step);
        }
        stepIndex++;
        return predecessors;
    }

    private IntSet collectFootprint(Command command) {
        int device = command.device();
        IntSet footprint = new IntLinkedOpenHashSet(graph.getTerminals(device).toArray());
        if (command.isClose() || graph.isDisconnector(device)) {
            footprint.addAll(graph.collectRegion(
                    graph.getTerminals(device).filter(node -> !study.isEnergized(node)),
                    other -> other != device
                            && graph.mayConduct(other)
                            && !restrictions.isSilent(model.getPointStation(other))
                            && hasDeadTerminal(other)));
        }
        if (graph.isDisconnector(device)) {
            graph.getTerminals(device)
                    .forEach(node -> footprint.addAll(graph.collectSwitchgear(node, graph::mayConduct)));
        }
        return footprint;
    }

    /** A footprint ends at silent stations, but a side may be dead only because of openings beyond them. */
    private void addSeparatingSteps(int disconnector, int terminal, IntSet predecessors) {
        IntSet side = new IntLinkedOpenHashSet();
        if (!graph.searchRegion(
                IntStream.of(terminal),
                device -> device != disconnector && graph.mayConduct(device),
                node -> side.add(node) && study.isEnergized(node))) {
            addValues(openingStepByDevice, graph.getBoundary(side), predecessors);
        }
    }

    /**
     * The rules on isolation look through open breakers. A certain path to an evidently live island settles them.
     * Without one, they read all that a terminal may reach.
     */
    private void addIsolatorSteps(Command command, IntSet predecessors) {
        IntList zone = new IntArrayList();
        for (int terminal : graph.getTerminals(command.device()).toArray()) {
            graph.searchRegion(
                    IntStream.of(terminal),
                    device -> command.isClose() && (graph.isBreaker(device) || graph.isClosed(device)),
                    node -> zone.add(node) && study.isEnergized(node));
            int lastNode = zone.getInt(zone.size() - 1);
            if (command.isClose() && !evidentlyLiveIslands.get(islands.findRoot(lastNode))) {
                IntSet possibleZone = graph.collectRegion(
                        IntStream.of(terminal),
                        device -> (graph.isBreaker(device) || graph.mayConduct(device)) && hasDeadTerminal(device));
                addValues(openingStepByDevice, graph.getBoundary(possibleZone), predecessors);
            }
        }
        addValues(isolatorStepByNode, zone.intStream(), predecessors);
        addValues(lastStepByNode, zone.intStream().filter(study::isEnergized), predecessors);
        zone.forEach(node -> isolatorStepByNode.put(node, stepIndex));
    }

    private boolean hasDeadTerminal(int device) {
        return !study.isEnergized(model.getNode1(device)) || !study.isEnergized(model.getNode2(device));
    }

    private void addIslandSteps(PlannedStep step, IntSet footprint, IntSet predecessors) {
        int[] roots = footprint
                .intStream()
                .filter(study::isEnergized)
                .map(islands::findRoot)
                .distinct()
                .toArray();
        addValues(loadingStepByIsland, IntStream.of(roots), predecessors);
        if (model.hasFollowingSources()) {
            boolean connectsSource =
                    footprint.intStream().anyMatch(node -> model.hasFollowingSource(node) && !study.isEnergized(node));
            IntStream.of(roots)
                    .forEach(root -> sourceDependencies.addClose(stepIndex, root, connectsSource, predecessors));
        }
        if (roots.length > 1 && !step.command().synchronize()) {
            predecessors.addAll(joiningSteps);
        }
        boolean joinsIslands =
                roots.length > 1 && graph.getTerminals(step.getDevice()).allMatch(study::isEnergized);
        if (joinsIslands && joinedIslands.joinIslands(roots[0], roots[1])) {
            joiningSteps.add(stepIndex);
        }
        boolean addsLoad = roots.length == 1 && step.changedNodes().intStream().anyMatch(this::hasSourceOrLoad);
        for (int root : roots) {
            if (!loadedIslands.get(root)) {
                loadingStepByIsland.put(root, stepIndex);
                loadedIslands.set(root, addsLoad);
            }
        }
    }

    private boolean hasSourceOrLoad(int node) {
        return !model.getNodeSources(node).isEmpty()
                || !model.getNodeLoads(node).isEmpty();
    }

    private static void addValues(Int2IntMap map, IntStream keys, IntSet target) {
        keys.filter(map::containsKey).map(map::get).forEach(target::add);
    }
}
