package io.interlock.console.diagram;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import io.interlock.console.diagram.StationDiagram.Equipment;
import io.interlock.console.diagram.StationDiagram.SymbolKind;
import io.interlock.console.diagram.Vertex.Terminal;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition.Branch;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Extracts the graph of one station from the model. */
final class StationGraphBuilder {
    private final GridModel model;
    private final int station;
    private final int firstNode;

    /** A union-find forest over the station's nodes, in which lines inside the station join their ends. */
    private final int[] parents;

    private final Map<Integer, Vertex> vertices = new TreeMap<>();

    private StationGraphBuilder(GridModel model, int station) {
        this.model = model;
        this.station = station;
        firstNode = model.getFirstNode(station);
        parents = new int[model.getStationNodes(station).size()];
        Arrays.setAll(parents, index -> firstNode + index);
    }

    static List<Vertex> buildGraph(GridModel model, int station) {
        StationGraphBuilder builder = new StationGraphBuilder(model, station);
        model.getDefinition().lines().forEach(builder::joinLocalEnds);
        model.getStationNodes(station).forEach(builder::addNode);
        model.getStationPoints(station).forEach(builder::addPoint);
        model.getDefinition().lines().forEach(builder::addLine);
        model.getDefinition().transformers().forEach(builder::addTransformer);
        return List.copyOf(builder.vertices.values());
    }

    private void joinLocalEnds(Branch line) {
        int[] ends = Arrays.stream(getEnds(line)).filter(this::isLocal).toArray();
        for (int end : ends) {
            int first = findRoot(ends[0]);
            int second = findRoot(end);
            // The root gives the vertex its name.
            int root = Names.isBusbarName(model.getNodes().getName(second)) ? second : first;
            parents[first - firstNode] = root;
            parents[second - firstNode] = root;
        }
    }

    private void addNode(int node) {
        List<Terminal> terminals = getVertex(node).terminals;
        model.getNodeSources(node)
                .forEach(source -> terminals.add(createInjection(SymbolKind.SOURCE, model.getSources(), source)));
        model.getNodeLoads(node)
                .forEach(load -> terminals.add(createInjection(SymbolKind.LOAD, model.getLoads(), load)));
    }

    private void addPoint(int point) {
        String id = model.getPoints().getId(point);
        String name = model.getPoints().getName(point);
        Vertex first = getVertex(model.getNode1(point));
        if (!model.isSwitch(point)) {
            first.shunts.add(Equipment.of(SymbolKind.SENSOR, id, name));
            return;
        }
        SymbolKind kind = SymbolKind.valueOf(model.getSwitchKind(point).name());
        Equipment device = new Equipment(kind, id, name, model.getSwitch(point).synchroCheck(), List.of(), null);
        if (kind == SymbolKind.EARTHING_SWITCH) {
            first.shunts.add(device);
        } else {
            Vertex second = getVertex(model.getNode2(point));
            first.connectTo(second.equals(first) ? first.addStub() : second, device);
        }
    }

    private void addLine(Branch line) {
        int[] ends = getEnds(line);
        int localEnd = Arrays.stream(ends).filter(this::isLocal).findFirst().orElse(IdIndex.ABSENT);
        if (localEnd == IdIndex.ABSENT || Arrays.stream(ends).allMatch(this::isLocal)) {
            return;
        }
        List<Integer> remoteStations = Arrays.stream(ends)
                .filter(end -> !isLocal(end))
                .mapToObj(model::getNodeStation)
                .distinct()
                .toList();
        List<String> remoteIds =
                remoteStations.stream().map(model.getStations()::getId).toList();
        String remoteNames =
                remoteStations.stream().map(model.getStations()::getName).collect(joining(", "));
        String label = removeStationName(getName(line));
        for (int remote : remoteStations) {
            label = Names.removeWord(label, model.getStations().getName(remote));
        }
        Equipment equipment = new Equipment(SymbolKind.LINE, line.id(), getName(line), false, remoteIds, null);
        getVertex(localEnd).terminals.add(new Terminal(equipment, label, remoteNames, true));
    }

    private void addTransformer(Branch transformer) {
        int[] ends = getEnds(transformer);
        for (int end : ends) {
            if (isLocal(end)) {
                String otherVoltages = Arrays.stream(ends)
                        .filter(other -> other != end)
                        .mapToObj(other ->
                                Names.formatVoltage(model.getNode(other).nominalKv()))
                        .collect(joining(", ", "to ", ""));
                Equipment equipment = new Equipment(
                        SymbolKind.TRANSFORMER,
                        transformer.id(),
                        getName(transformer),
                        false,
                        List.of(),
                        model.getNodes().getId(end));
                boolean isInfeed = Arrays.stream(ends)
                        .anyMatch(other -> model.getNode(other).nominalKv()
                                > model.getNode(end).nominalKv());
                getVertex(end)
                        .terminals
                        .add(new Terminal(equipment, removeStationName(equipment.name()), otherVoltages, isInfeed));
            }
        }
    }

    private Terminal createInjection(SymbolKind kind, IdIndex ids, int index) {
        Equipment equipment = Equipment.of(kind, ids.getId(index), ids.getName(index));
        boolean isSource = kind == SymbolKind.SOURCE;
        boolean isFollowing =
                isSource && model.getDefinition().sources().get(index).gridFollowing();
        return new Terminal(
                equipment, removeStationName(equipment.name()), isFollowing ? "grid-following" : "", isSource);
    }

    private String removeStationName(String name) {
        return Names.removeWord(name, model.getStations().getName(station));
    }

    private static String getName(Branch branch) {
        return requireNonNullElse(branch.name(), branch.id());
    }

    private int[] getEnds(Branch branch) {
        return branch.nodes().stream().mapToInt(model.getNodes()::requireIndex).toArray();
    }

    private boolean isLocal(int node) {
        return model.getNodeStation(node) == station;
    }

    private int findRoot(int node) {
        int root = node;
        while (isLocal(root) && parents[root - firstNode] != root) {
            root = parents[root - firstNode];
        }
        return root;
    }

    private Vertex getVertex(int node) {
        return vertices.computeIfAbsent(
                findRoot(node),
                root -> new Vertex(
                        model.getNodes().getId(root),
                        model.getNodes().getName(root),
                        model.getSectionId(model.getNodeSection(root)),
                        model.getNode(root).nominalKv()));
    }
}
