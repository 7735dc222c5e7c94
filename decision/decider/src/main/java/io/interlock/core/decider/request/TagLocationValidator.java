package io.interlock.core.decider.request;

import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Tag;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.table.CompiledModel;
import io.interlock.core.state.table.EquipmentIndex;
import io.interlock.core.state.table.EquipmentIndex.Equipment;
import io.interlock.core.state.table.TagTable;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashSet;
import java.util.Set;

/**
 * Rejects a model in which a tag would be on other physical equipment. A node id is no evidence of a location, because
 * exports renumber nodes. The ids of switches, lines, transformers, loads and sources are.
 */
final class TagLocationValidator {
    private final CompiledModel current;
    private final CompiledModel next;
    private final EquipmentIndex currentEquipment;
    private final EquipmentIndex nextEquipment;

    TagLocationValidator(CompiledModel current, CompiledModel next) {
        this.current = current;
        this.next = next;
        currentEquipment = current.getEquipment();
        nextEquipment = next.getEquipment();
    }

    /** Throws {@link RejectedException} that names the tag and the equipment that differs. */
    void validateTag(Tag tag) {
        int target = TagTable.findTarget(tag, current);
        int nextTarget = TagTable.findTarget(tag, next);
        if (nextTarget == IdIndex.ABSENT) {
            throw createRejection(tag, "removes its equipment");
        }
        if (tag.device() != null) {
            validateDevice(tag, target, nextTarget);
        } else {
            validateSection(
                    tag,
                    current.getGrid().getNodeSection(target),
                    next.getGrid().getNodeSection(nextTarget));
        }
    }

    private void validateDevice(Tag tag, int device, int nextDevice) {
        if (current.findEqualPoint(device, next) != nextDevice) {
            throw createRejection(tag, "changes the kind or station of its switch");
        }
        Equipment lost = next.getMigration(current).findLostEquipment(device);
        if (lost != null) {
            throw createRejection(tag, "moves its switch away from " + lost);
        }
    }

    /** A tag protects its whole section, and through a transformer the sections of the other windings. */
    private void validateSection(Tag tag, int section, int nextSection) {
        IntList coupledSections = currentEquipment.listCoupledSections(section);
        if (current.findEqualSection(section, next) != nextSection
                || !coupledSections.intStream().allMatch(this::isUnchanged)) {
            validateNodes(tag, section, nextSection);
            validateEquipment(tag, IntList.of(section), IntList.of(nextSection));
            validateEquipment(tag, coupledSections, nextEquipment.listCoupledSections(nextSection));
        }
        validateSide(tag, section);
        Equipment lost = next.getMigration(current).findLostEquipmentOfSection(section);
        if (lost != null) {
            throw createRejection(tag, "moves its switches away from " + lost);
        }
    }

    private boolean isUnchanged(int section) {
        return current.findEqualSection(section, next) != IdIndex.ABSENT
                && currentEquipment.hasEqualBranches(section, nextEquipment);
    }

    private void validateNodes(Tag tag, int section, int nextSection) {
        GridModel nextModel = next.getGrid();
        for (int node : current.getGrid().getSectionNodes(section)) {
            String nodeId = current.getGrid().getNodes().getId(node);
            int nextNode = nextModel.getNodes().findIndex(nodeId);
            if (nextNode != IdIndex.ABSENT && nextModel.getNodeSection(nextNode) != nextSection) {
                throw createRejection(tag, "separates node '" + nodeId + "' from it");
            }
        }
        Set<String> lostStations = new HashSet<>(tag.stations());
        nextModel
                .getSectionNodes(nextSection)
                .forEach(node -> lostStations.remove(nextModel.getNode(node).station()));
        if (!lostStations.isEmpty()) {
            throw createRejection(tag, "moves it out of station " + lostStations);
        }
    }

    /** The sections may gain only new equipment. A removal is rejected too, because it may be a renaming and a move. */
    private void validateEquipment(Tag tag, IntList sections, IntList nextSections) {
        Set<Equipment> attached = currentEquipment.listEquipment(sections);
        Set<Equipment> nextAttached = nextEquipment.listEquipment(nextSections);
        for (Equipment equipment : attached) {
            if (!nextAttached.contains(equipment)) {
                throw createRejection(tag, "separates " + equipment + " from it");
            }
        }
        for (Equipment equipment : nextAttached) {
            if (!attached.contains(equipment) && currentEquipment.contains(equipment)) {
                throw createRejection(tag, "connects it to " + equipment + ", which is elsewhere now");
            }
        }
    }

    /** A dead end has only equipment that it shares with its neighbor, so the neighbor's own equipment identifies it. */
    private void validateSide(Tag tag, int section) {
        IntSet neighbors = currentEquipment.listNeighborSections(section);
        if (neighbors.size() != 1 || isUnchanged(neighbors.iterator().nextInt())) {
            return;
        }
        Set<Equipment> attached = currentEquipment.listEquipment(IntList.of(section));
        Set<Equipment> opposite = currentEquipment.listEquipment(neighbors);
        if (opposite.containsAll(attached)) {
            opposite.removeAll(attached);
            if (!opposite.isEmpty() && opposite.stream().noneMatch(nextEquipment::contains)) {
                throw createRejection(
                        tag,
                        "removes %s, which tells the two sides of %s apart"
                                .formatted(
                                        opposite.iterator().next(),
                                        attached.iterator().next()));
            }
        }
    }

    private static RejectedException createRejection(Tag tag, String cause) {
        return RejectedException.createConflict(
                "The %s tag %s must stay on its equipment, but the model %s".formatted(tag.kind(), tag.id(), cause));
    }
}
