package io.interlock.core.state.table;

import static io.interlock.core.api.schedule.PlanRequest.Equipment.LINE;
import static io.interlock.core.api.schedule.PlanRequest.Equipment.TRANSFORMER;
import static io.interlock.core.kernel.network.Feature.LOAD;
import static io.interlock.core.kernel.network.Feature.SOURCE;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition.Branch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The primary equipment of one model, by id and by section. Immutable. */
public final class EquipmentIndex {
    private final GridModel model;
    private final Adjacency adjacency;
    private final Map<Equipment, Branch> branches = new HashMap<>();

    /** A namespace of ids. */
    public enum Type {
        SWITCH,
        LINE,
        TRANSFORMER,
        LOAD,
        SOURCE
    }

    /** Identifies the same physical equipment in every model. */
    public record Equipment(Type type, String id) {
        @Override
        public String toString() {
            return type.name().toLowerCase(Locale.ROOT) + " '" + id + "'";
        }
    }

    EquipmentIndex(GridModel model) {
        this.model = model;
        adjacency = model.getAdjacency();
        model.getDefinition().lines().forEach(line -> branches.put(new Equipment(Type.LINE, line.id()), line));
        model.getDefinition()
                .transformers()
                .forEach(transformer -> branches.put(new Equipment(Type.TRANSFORMER, transformer.id()), transformer));
    }

    /** Returns the line or transformer {@code id}, or null. */
    public @Nullable Branch findBranch(Type type, String id) {
        return branches.get(new Equipment(type, id));
    }

    public Equipment getSwitch(int device) {
        return new Equipment(Type.SWITCH, model.getPoints().getId(device));
    }

    public boolean contains(Equipment equipment) {
        return switch (equipment.type()) {
            case SWITCH -> model.getPoints().findIndex(equipment.id()) != IdIndex.ABSENT;
            case LINE, TRANSFORMER -> branches.containsKey(equipment);
            case LOAD -> model.getLoads().findIndex(equipment.id()) != IdIndex.ABSENT;
            case SOURCE -> model.getSources().findIndex(equipment.id()) != IdIndex.ABSENT;
        };
    }

    /** Returns a new set of the equipment that has a terminal in {@code sections}. */
    public Set<Equipment> listEquipment(IntCollection sections) {
        Set<Equipment> equipment = new LinkedHashSet<>();
        for (int section : sections) {
            for (int edge : listEdges(section)) {
                equipment.add(getEdgeEquipment(edge));
            }
            for (int node : model.getSectionNodes(section)) {
                model.getShuntPoints(node)
                        .intStream()
                        .filter(model::isSwitch)
                        .forEach(device -> equipment.add(getSwitch(device)));
                model.getNodeLoads(node)
                        .forEach(load -> equipment.add(
                                new Equipment(Type.LOAD, model.getLoads().getId(load))));
                model.getNodeSources(node)
                        .forEach(source -> equipment.add(
                                new Equipment(Type.SOURCE, model.getSources().getId(source))));
            }
        }
        return equipment;
    }

    public IntList listTerminalSections(int device) {
        int section1 = model.getNodeSection(model.getNode1(device));
        return model.getNode2(device) == IdIndex.ABSENT
                ? IntList.of(section1)
                : IntList.of(section1, model.getNodeSection(model.getNode2(device)));
    }

    /** Returns the switches with two terminals that touch {@code section}. */
    IntStream streamSeriesSwitches(int section) {
        return listEdges(section)
                .intStream()
                .filter(edge -> adjacency.getKind(edge).isSwitch())
                .map(adjacency::getElement);
    }

    /** Returns {@code section} and all that transformers join to it without a switch. */
    public IntList listCoupledSections(int section) {
        IntList sections = IntArrayList.of(section);
        IntSet visited = IntOpenHashSet.of(section);
        for (int index = 0; index < sections.size(); index++) {
            for (int edge : listEdges(sections.getInt(index))) {
                if (adjacency.getKind(edge) == EdgeKind.TRANSFORMER && visited.add(getTargetSection(edge))) {
                    sections.add(getTargetSection(edge));
                }
            }
        }
        return sections;
    }

    /** Returns the other sections that share a switch or transformer with {@code section}. */
    public IntSet listNeighborSections(int section) {
        IntSet neighbors = new IntLinkedOpenHashSet(2);
        listEdges(section).forEach(edge -> neighbors.add(getTargetSection(edge)));
        neighbors.remove(section);
        return neighbors;
    }

    /** Returns whether {@code other} has each line and transformer of {@code section}, between the same node ids. */
    public boolean hasEqualBranches(int section, EquipmentIndex other) {
        for (int edge : listEdges(section)) {
            if (!adjacency.getKind(edge).isSwitch()) {
                Equipment equipment = getEdgeEquipment(edge);
                Branch branch = branches.get(equipment);
                Branch otherBranch = other.branches.get(equipment);
                if (branch == null || otherBranch == null || !branch.nodes().equals(otherBranch.nodes())) {
                    return false;
                }
            }
        }
        return true;
    }

    private IntList listEdges(int section) {
        IntList edges = new IntArrayList();
        for (int node : model.getSectionNodes(section)) {
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                if (adjacency.getKind(edge) != EdgeKind.EXTERNAL) {
                    edges.add(edge);
                }
            }
        }
        return edges;
    }

    private int getTargetSection(int edge) {
        return model.getNodeSection(adjacency.getTarget(edge));
    }

    private Equipment getEdgeEquipment(int edge) {
        int element = adjacency.getElement(edge);
        return switch (adjacency.getKind(edge)) {
            case LINE ->
                new Equipment(
                        Type.LINE, model.getDefinition().lines().get(element).id());
            case TRANSFORMER ->
                new Equipment(
                        Type.TRANSFORMER,
                        model.getDefinition().transformers().get(element).id());
            default -> getSwitch(element);
        };
    }
}
