package io.interlock.core.prover.topology;

import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.SOURCE;

import io.interlock.core.api.ColorChange;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The sections whose color a command changes. A {@link ColorFact} changes at a node only if it changes at a terminal in
 * the same component, so only such components are listed.
 */
public final class CommandEffect {
    private final TopologyState state;
    private final GridModel model;
    private final SwitchMovement movement;
    private final LocalColoring open;
    private final LocalColoring closed;

    private final IntList changedNodes = new IntArrayList();

    public CommandEffect(TopologyState state, Command command) {
        this.state = state;
        model = state.getModel();
        movement = SwitchMovement.of(model, command);
        LocalColoring withAllSensors = new LocalColoring(state, command.device(), false, IntSet.of());
        IntSet explainedSensorNodes = command.isClose() ? IntSet.of() : findExplainedSensorNodes(withAllSensors);
        open = explainedSensorNodes.isEmpty()
                ? withAllSensors
                : new LocalColoring(state, command.device(), false, explainedSensorNodes);
        closed = new LocalColoring(state, command.device(), true, IntSet.of());
        movement.getTerminals().forEach(this::addChanges);
    }

    /** Returns the sections at the terminals, those that change color, and the isolated zone of a new earth. */
    public SectionSet getAffectedSections() {
        IntList nodes = new IntArrayList(changedNodes);
        nodes.addAll(movement.getTerminals());
        if (movement.isEarthing()) {
            nodes.addAll(state.listRegion(Frame.CONDUCTING.withView(View.ISOLATION), movement.node1(), Feature.NONE));
        }
        return collectSections(nodes);
    }

    public Preview createPreview() {
        ColorEvidence before = (movement.isClose() ? open : closed).withSharedSearches();
        ColorEvidence after = (movement.isClose() ? closed : open).withSharedSearches();
        List<ColorChange> changes = new ArrayList<>();
        IntArrayList lostLoads = new IntArrayList();
        for (int section : collectSections(changedNodes).toArray()) {
            int node = model.getSectionNodes(section).getInt(0);
            changes.add(new ColorChange(
                    model.getSectionId(section),
                    model.describeSection(section),
                    before.deriveColor(node),
                    after.deriveColor(node)));
            if (before.isEnergized(node)
                    ? !after.isEnergized(node)
                    : before.mayBeEnergized(node) && !after.mayBeEnergized(node)) {
                model.getSectionNodes(section).forEach(member -> lostLoads.addAll(model.getNodeCustomers(member)));
            }
        }
        return new Preview(
                changes,
                lostLoads.intStream().sorted().mapToObj(model.getLoads()::getId).toList());
    }

    /** Returns the side whose live sensors a source explains before the command, and that the command disconnects. */
    private IntSet findExplainedSensorNodes(LocalColoring coloring) {
        Frame frame = coloring.getFrame(ColorFact.IS_ENERGIZED);
        if (movement.isEarthingSwitch()
                || !coloring.isEnergized(movement.node1())
                || !coloring.isEnergized(movement.node2())) {
            return IntSet.of();
        }
        boolean isFirstSupplied = reachesSource(frame, movement.node1());
        return isFirstSupplied == reachesSource(frame, movement.node2())
                ? IntSet.of()
                : new IntOpenHashSet(
                        state.listRegion(frame, isFirstSupplied ? movement.node2() : movement.node1(), Feature.NONE));
    }

    private boolean reachesSource(Frame frame, int node) {
        return state.getWorkspace()
                .pathFinder()
                .findPath(
                        new WorldSet(new Facts(state)),
                        new Atom(frame, node, SOURCE, IdIndex.ABSENT, null),
                        Truth.TRUE,
                        Long.MAX_VALUE)
                .isFound();
    }

    /** Follows the color table from its first row, and skips the facts that an earlier row hides. */
    private void addChanges(int terminal) {
        if (!open.isEnergized(terminal) && changesFact(ColorFact.MAY_BE_ENERGIZED, terminal)) {
            changedNodes.addAll(listSide(ColorFact.MAY_BE_ENERGIZED, terminal));
            return;
        }
        if (changesFact(ColorFact.IS_ENERGIZED, terminal)) {
            changedNodes.addAll(listSide(ColorFact.IS_ENERGIZED, terminal));
        } else if ((open.isEnergized(terminal) || !open.mayBeEnergized(terminal))
                && changesFact(ColorFact.IS_EARTHED, terminal)) {
            changedNodes.addAll(listSide(ColorFact.IS_EARTHED, terminal));
        }
        if (changesFact(ColorFact.MAY_BE_EARTHED, terminal)) {
            addSideWithout(ColorFact.MAY_BE_EARTHED, terminal, ColorFact.IS_ENERGIZED);
        }
        if (!open.isEnergized(terminal)
                && !open.mayBeEnergized(terminal)
                && changesFact(ColorFact.MAY_REACH_LIVE_SENSOR, terminal)) {
            addSideWithout(ColorFact.MAY_REACH_LIVE_SENSOR, terminal, ColorFact.MAY_BE_EARTHED);
        }
    }

    /** Returns whether {@code fact} holds at {@code terminal} only with the device closed. */
    private boolean changesFact(ColorFact fact, int terminal) {
        return movement.isEarthingSwitch()
                ? fact.features == EARTH && !open.hasFact(fact, terminal)
                : open.hasFactOnlyAt(
                        fact, terminal == movement.node1() ? movement.node2() : movement.node1(), terminal);
    }

    private void addSideWithout(ColorFact fact, int terminal, ColorFact hidingFact) {
        ColorEvidence evidence = open.withSharedSearches();
        listSide(fact, terminal)
                .intStream()
                .filter(node -> !evidence.hasFact(hidingFact, node))
                .forEach(changedNodes::add);
    }

    private IntList listSide(ColorFact fact, int terminal) {
        return open.getGraph(fact).listComponent(terminal);
    }

    private SectionSet collectSections(IntList nodes) {
        int[] sections = nodes.toIntArray();
        Arrays.setAll(sections, index -> model.getNodeSection(sections[index]));
        return SectionSet.of(sections);
    }
}
