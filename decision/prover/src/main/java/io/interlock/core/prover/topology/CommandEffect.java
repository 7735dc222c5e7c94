package io.interlock.core.prover.topology;

import static io.interlock.core.kernel.network.Feature.EARTH;

import io.interlock.core.api.Certainty;
import io.interlock.core.api.Color;
import io.interlock.core.api.ColorChange;
import io.interlock.core.api.SectionColor;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.SectionSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The sections whose color a command changes. A {@link ColorFact} changes at a node only if it changes at a terminal in
 * the same component, so only such components are listed. An instance is valid until the state is changed or colored again.
 */
public final class CommandEffect {
    private static final EdgeFilter POSSIBLE_ZONE = EdgeFilter.of(View.ISOLATION, Mode.POSSIBLE);

    /** An earth on a live line changes its whole voltage level, which has over 100,000 sections at 4,200 stations. */
    public static final int MAX_LISTED_SECTIONS = 2_000;

    private final TopologyState state;
    private final GridModel model;
    private final SwitchMovement movement;
    private final LocalColoring open;
    private final IntList explainedNodes;

    private final IntList changedNodes = new IntArrayList();

    public CommandEffect(TopologyState state, Command command) {
        this.state = state;
        model = state.getModel();
        movement = SwitchMovement.of(model, command);
        open = state.colorLocally(command.device(), false);
        explainedNodes = command.isClose() ? IntList.of() : findExplainedNodes();
        if (!explainedNodes.isEmpty()) {
            open.explainSensors(explainedNodes);
        }
        movement.getTerminals().forEach(this::addChanges);
    }

    /** Returns the sections at the terminals, those that change color, and the isolated zone of a new earth. */
    public SectionSet getAffectedSections() {
        IntList nodes = new IntArrayList(changedNodes);
        nodes.addAll(movement.getTerminals());
        if (movement.isEarthing()) {
            nodes.addAll(open.listComponent(POSSIBLE_ZONE, movement.node1()));
        }
        return collectSections(nodes);
    }

    public Preview createPreview() {
        int[] changedSections = collectSections(changedNodes).toArray();
        int[] sections = changedSections.length <= MAX_LISTED_SECTIONS ? changedSections : selectNearSections();
        List<SectionColor> before = colorSections(sections, !movement.isClose());
        List<SectionColor> after = colorSections(sections, movement.isClose());
        List<ColorChange> changes = IntStream.range(0, sections.length)
                .mapToObj(index -> new ColorChange(
                        model.getSectionId(sections[index]),
                        model.describeSection(sections[index]),
                        before.get(index),
                        after.get(index)))
                .toList();
        return new Preview(changes, changedSections.length - sections.length, listLostLoads());
    }

    /** Returns the changed sections of the device's station, and then those that the searches reached first, sorted. */
    private int[] selectNearSections() {
        int station = model.getNodeStation(movement.node1());
        return IntStream.concat(
                        changedNodes.intStream().filter(node -> model.getNodeStation(node) == station),
                        changedNodes.intStream())
                .map(model::getNodeSection)
                .distinct()
                .limit(MAX_LISTED_SECTIONS)
                .sorted()
                .toArray();
    }

    /** Closing a switch removes no path to a supply. */
    private List<String> listLostLoads() {
        if (movement.isClose()) {
            return List.of();
        }
        int[] sections = collectSections(IntArrayList.toList(changedNodes
                        .intStream()
                        .filter(node -> !model.getNodeCustomers(node).isEmpty())))
                .toArray();
        List<SectionColor> before = colorSections(sections, true);
        List<SectionColor> after = colorSections(sections, false);
        return IntStream.range(0, sections.length)
                .filter(index -> rankSupply(after.get(index)) < rankSupply(before.get(index)))
                .flatMap(index -> model.getSectionNodes(sections[index]).intStream())
                .flatMap(node -> model.getNodeCustomers(node).intStream())
                .sorted()
                .mapToObj(model.getLoads()::getId)
                .toList();
    }

    private List<SectionColor> colorSections(int[] sections, boolean isClosed) {
        LocalColoring coloring = state.colorLocally(movement.device(), isClosed);
        coloring.explainSensors(isClosed ? IntList.of() : explainedNodes);
        return Arrays.stream(sections)
                .mapToObj(section ->
                        coloring.deriveColor(model.getSectionNodes(section).getInt(0)))
                .toList();
    }

    /** Returns 2 for certain supply, 1 for possible supply, and 0 for none. */
    private static int rankSupply(SectionColor color) {
        if (color.color() == Color.DEAD || color.color() == Color.EARTHED) {
            return 0;
        }
        return color.certainty() == Certainty.CERTAIN ? 2 : 1;
    }

    /** Returns the side whose live sensors a source explains before the command, and that the command disconnects. */
    private IntList findExplainedNodes() {
        if (movement.isEarthingSwitch() || !open.isEnergized(movement.node1()) || !open.isEnergized(movement.node2())) {
            return IntList.of();
        }
        boolean isFirstSupplied = open.isSupplied(movement.node1());
        return isFirstSupplied == open.isSupplied(movement.node2())
                ? IntList.of()
                : listSide(ColorFact.IS_SUPPLIED, isFirstSupplied ? movement.node2() : movement.node1());
    }

    /** Follows the color table from its first row, and skips the facts that an earlier row hides. */
    private void addChanges(int terminal) {
        if (!open.isEnergized(terminal) && changesFact(ColorFact.MAY_BE_ENERGIZED, terminal)) {
            if (!open.mayReachFollowingSource(terminal)) {
                changedNodes.addAll(listSide(ColorFact.MAY_BE_ENERGIZED, terminal));
                return;
            }
            // A possible earth beside a grid-following source is UNDEFINED already.
            addSideWithout(ColorFact.MAY_BE_ENERGIZED, terminal, ColorFact.MAY_BE_EARTHED);
        }
        if (changesFact(ColorFact.IS_ENERGIZED, terminal)) {
            changedNodes.addAll(listSide(ColorFact.IS_ENERGIZED, terminal));
        } else if ((open.isEnergized(terminal)
                        || !(open.mayBeEnergized(terminal) || open.mayReachFollowingSource(terminal)))
                && changesFact(ColorFact.IS_EARTHED, terminal)) {
            changedNodes.addAll(listSide(ColorFact.IS_EARTHED, terminal));
        }
        if (changesFact(ColorFact.MAY_BE_EARTHED, terminal)) {
            addSideWithout(ColorFact.MAY_BE_EARTHED, terminal, ColorFact.IS_ENERGIZED);
        }
        if (open.isEnergized(terminal) || open.mayBeEnergized(terminal) || open.mayReachFollowingSource(terminal)) {
            return;
        }
        if (changesFact(ColorFact.MAY_REACH_FOLLOWING_SOURCE, terminal)) {
            listSide(ColorFact.MAY_REACH_FOLLOWING_SOURCE, terminal).forEach(node -> {
                if (open.mayBeEarthed(node) || !open.mayReachLiveSensor(node)) {
                    changedNodes.add(node);
                }
            });
        } else if (changesFact(ColorFact.MAY_REACH_LIVE_SENSOR, terminal)) {
            addSideWithout(ColorFact.MAY_REACH_LIVE_SENSOR, terminal, ColorFact.MAY_BE_EARTHED);
        }
    }

    /** Returns whether {@code fact} holds at {@code terminal} only with the device closed. */
    private boolean changesFact(ColorFact fact, int terminal) {
        return movement.isEarthingSwitch()
                ? fact.features == EARTH && !open.hasFact(fact, terminal)
                : !open.hasFact(fact, terminal)
                        && open.hasFact(fact, terminal == movement.node1() ? movement.node2() : movement.node1());
    }

    private void addSideWithout(ColorFact fact, int terminal, ColorFact hidingFact) {
        listSide(fact, terminal).forEach(node -> {
            if (!open.hasFact(hidingFact, node)) {
                changedNodes.add(node);
            }
        });
    }

    private IntList listSide(ColorFact fact, int terminal) {
        return open.listComponent(fact.edges, terminal);
    }

    private SectionSet collectSections(IntList nodes) {
        int[] sections = nodes.toIntArray();
        Arrays.setAll(sections, index -> model.getNodeSection(sections[index]));
        return SectionSet.of(sections);
    }
}
