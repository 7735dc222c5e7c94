package io.interlock.console.diagram;

import io.interlock.console.diagram.StationDiagram.Equipment;
import io.interlock.console.diagram.StationDiagram.SymbolKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A conductor in the graph of one station: a node, or several nodes that lines join inside the station. */
final class Vertex {
    /** A two-terminal switch, or a plain wire if {@code device} is null. */
    record Edge(@Nullable Equipment device, Vertex first, Vertex second) {
        Vertex getOpposite(Vertex vertex) {
            return vertex.equals(first) ? second : first;
        }

        boolean isLoadBreaking() {
            return device != null && device.kind() != SymbolKind.DISCONNECTOR;
        }
    }

    /** The end of a feeder: a line, a transformer winding, a source or a load. Infeeds belong above a busbar. */
    record Terminal(Equipment equipment, String label, String detail, boolean isInfeed) {}

    final String node;
    final String name;
    final String section;
    final double nominalKv;
    final List<Edge> edges = new ArrayList<>();
    final List<Terminal> terminals = new ArrayList<>();

    /** Earthing switches and voltage sensors. */
    final List<Equipment> shunts = new ArrayList<>();

    Vertex(String node, String name, String section, double nominalKv) {
        this.node = node;
        this.name = name;
        this.section = section;
        this.nominalKv = nominalKv;
    }

    void connectTo(Vertex other, @Nullable Equipment device) {
        Edge edge = new Edge(device, this, other);
        edges.add(edge);
        other.edges.add(edge);
    }

    /** Returns a new vertex of the same conductor, joined to this one by a plain wire. */
    Vertex addStub() {
        Vertex stub = new Vertex(node, name, section, nominalKv);
        connectTo(stub, null);
        return stub;
    }

    /** Gives each terminal a stub, so that it is drawn as a bay. */
    void moveTerminalsToStubs() {
        terminals.forEach(terminal -> addStub().terminals.add(terminal));
        terminals.clear();
    }

    void moveShuntsToStub() {
        if (!shunts.isEmpty()) {
            addStub().shunts.addAll(shunts);
            shunts.clear();
        }
    }

    /** Reconnects {@code edge} through a stub, so that it no longer ends at this vertex. */
    void moveEdgeToStub(Edge edge) {
        Vertex other = edge.getOpposite(this);
        edges.remove(edge);
        other.edges.remove(edge);
        addStub().connectTo(other, edge.device());
    }

    List<Vertex> getNeighbors() {
        return edges.stream().map(edge -> edge.getOpposite(this)).toList();
    }
}
