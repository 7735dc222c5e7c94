package io.interlock.console.diagram;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Draws the switchyards whose circuits are tapped between breakers: ring bus and breaker-and-a-half. */
final class MeshLayout {
    private static final int MIN_RING_BREAKERS = 3;
    private static final int RING_HEIGHT = 130;
    private static final int BAY_CLEARANCE = 34;
    private static final int DIAMETER_WIDTH = 56;

    private final Canvas canvas = new Canvas();
    private final List<Bay> bays;
    private final List<Bay> upperBays = new ArrayList<>();
    private final List<Bay> lowerBays = new ArrayList<>();

    private MeshLayout(List<Vertex> switchyard, Set<Vertex> mesh) {
        bays = Bay.findBays(switchyard, mesh);
    }

    /** Returns null, and leaves {@code switchyard} unchanged, if it has neither arrangement. */
    static @Nullable Canvas tryDraw(List<Vertex> switchyard) {
        Set<Vertex> mesh = Graphs.findMeshedVertices(switchyard);
        if (mesh.isEmpty()) {
            return null;
        }
        List<Vertex> hubs = mesh.stream()
                .filter(vertex -> Graphs.countNeighbors(vertex, mesh) > 2)
                .toList();
        // Two diameters form a plain cycle, in which only the busbars lie between two disconnectors and have no
        // circuit.
        List<Vertex> busbars = hubs.isEmpty()
                ? mesh.stream().filter(MeshLayout::isBetweenDisconnectors).toList()
                : hubs;
        if (busbars.size() == 2) {
            List<Chain> chains = Chain.traceAll(busbars.getFirst(), mesh, Set.copyOf(busbars));
            if (chains.stream()
                    .allMatch(chain -> chain.countBreakers() >= 2
                            && chain.vertices().getLast().equals(busbars.getLast()))) {
                busbars.forEach(Vertex::moveShuntsToStub);
                return new MeshLayout(switchyard, mesh).drawDiameters(chains);
            }
        }
        // A vertex with several circuits is a busbar, even if a doubly fed load puts it on a cycle.
        if (!hubs.isEmpty() || mesh.stream().anyMatch(vertex -> vertex.edges.size() + vertex.terminals.size() > 3)) {
            return null;
        }
        Vertex start = mesh.stream()
                .filter(MeshLayout::hasCircuit)
                .findFirst()
                .orElse(mesh.iterator().next());
        Chain cycle = Chain.traceAll(start, mesh, Set.of(start)).getFirst();
        return cycle.countBreakers() < MIN_RING_BREAKERS ? null : new MeshLayout(switchyard, mesh).drawRing(cycle);
    }

    private static boolean isBetweenDisconnectors(Vertex vertex) {
        return !hasCircuit(vertex) && vertex.edges.stream().noneMatch(Vertex.Edge::isLoadBreaking);
    }

    private static boolean hasCircuit(Vertex vertex) {
        return vertex.edges.size() > 2 || !vertex.terminals.isEmpty();
    }

    /** Draws a rectangle with half of the circuits on its top side, and the others on its bottom side. */
    private Canvas drawRing(Chain cycle) {
        List<Vertex> vertices = cycle.vertices();
        List<Vertex> tapped =
                vertices.stream().distinct().filter(MeshLayout::hasCircuit).toList();
        int split = tapped.size() < 2 ? vertices.size() / 2 : vertices.indexOf(tapped.get((tapped.size() + 1) / 2));
        int topX = 0;
        for (int index = 0; index < split; index++) {
            topX = drawRingVertex(vertices.get(index), topX, 0, Direction.UP);
            canvas.addEdge(cycle.edges().get(index), vertices.get(index), topX, 0, Direction.RIGHT);
            topX += Canvas.SWITCH_LENGTH;
        }
        int bottomX = Bay.GRID_PITCH;
        canvas.addWire(vertices.getFirst(), 0, 0, 0, RING_HEIGHT);
        canvas.addWire(vertices.getFirst(), 0, RING_HEIGHT, bottomX, RING_HEIGHT);
        for (int index = cycle.edges().size() - 1; index >= split; index--) {
            canvas.addEdge(cycle.edges().get(index), vertices.get(index + 1), bottomX, RING_HEIGHT, Direction.RIGHT);
            bottomX = drawRingVertex(vertices.get(index), bottomX + Canvas.SWITCH_LENGTH, RING_HEIGHT, Direction.DOWN);
        }
        int rightX = Math.max(topX + Bay.GRID_PITCH, bottomX);
        canvas.addWire(vertices.get(split), topX, 0, rightX, 0);
        canvas.addWire(vertices.get(split), rightX, 0, rightX, RING_HEIGHT);
        canvas.addWire(vertices.get(split), bottomX, RING_HEIGHT, rightX, RING_HEIGHT);
        return drawBays(RING_HEIGHT);
    }

    /** Returns the x at which the vertex ends. */
    private int drawRingVertex(Vertex vertex, int startX, int y, Direction outward) {
        int x = startX;
        for (Bay bay : getBays(vertex)) {
            int legX = x + Bay.GRID_PITCH;
            x = attachBay(bay, legX, y, y, outward) - DIAMETER_WIDTH;
            canvas.addJunction(vertex, legX, y);
        }
        canvas.addWire(vertex, startX, y, x, y);
        Direction inward = outward == Direction.UP ? Direction.DOWN : Direction.UP;
        return x + canvas.addConductor(vertex, x, y, Direction.RIGHT, inward);
    }

    /** Draws one busbar at the top and one at the bottom. Each circuit leaves past the nearer busbar. */
    private Canvas drawDiameters(List<Chain> diameters) {
        Vertex top = diameters.getFirst().vertices().getFirst();
        Vertex bottom = diameters.getFirst().vertices().getLast();
        int height =
                diameters.stream().mapToInt(MeshLayout::computeLength).max().orElseThrow();
        int x = 0;
        for (Chain diameter : diameters) {
            x = drawDiameter(diameter, x, height);
        }
        int endX = Math.max(
                attachBusbarBays(top, x, 0, Direction.UP), attachBusbarBays(bottom, x, height, Direction.DOWN));
        canvas.addBusbar(top, -DIAMETER_WIDTH, endX - DIAMETER_WIDTH, 0);
        canvas.addBusbar(bottom, -DIAMETER_WIDTH, endX - DIAMETER_WIDTH, height);
        return drawBays(height);
    }

    /** Returns the x of the next diameter. */
    private int drawDiameter(Chain diameter, int x, int height) {
        int vertexCount = diameter.vertices().size();
        int[] tapYs = new int[vertexCount];
        int y = 0;
        for (int index = 0; index < vertexCount - 1; index++) {
            Vertex vertex = diameter.vertices().get(index);
            y += canvas.addConductor(vertex, x, y, Direction.DOWN, Direction.LEFT);
            tapYs[index] = y;
            if (hasCircuit(vertex)) {
                canvas.addWire(vertex, x, y, x, y + Canvas.WIRE_GAP);
                y += Canvas.WIRE_GAP;
            }
            canvas.addEdge(diameter.edges().get(index), vertex, x, y, Direction.DOWN);
            y += Canvas.SWITCH_LENGTH;
        }
        canvas.addWire(diameter.vertices().getLast(), x, y, x, height);
        canvas.addJunction(diameter.vertices().getFirst(), x, 0);
        canvas.addJunction(diameter.vertices().getLast(), x, height);

        // Each half is attached from its busbar inward, so that its circuits do not cross each other.
        int upperX = x + DIAMETER_WIDTH;
        int lowerX = upperX;
        for (int index = 1; index < vertexCount / 2; index++) {
            upperX = attachTaps(diameter.vertices().get(index), x, tapYs[index], upperX, 0, Direction.UP);
        }
        for (int index = vertexCount - 2; index >= vertexCount / 2; index--) {
            lowerX = attachTaps(diameter.vertices().get(index), x, tapYs[index], lowerX, height, Direction.DOWN);
        }
        return Math.max(x + 2 * DIAMETER_WIDTH, Math.max(upperX, lowerX));
    }

    private int attachTaps(Vertex vertex, int diameterX, int y, int startX, int busbarY, Direction outward) {
        int x = startX;
        for (Bay bay : getBays(vertex)) {
            canvas.addJunction(vertex, diameterX, y);
            canvas.addWire(vertex, diameterX, y, x, y);
            x = attachBay(bay, x, y, busbarY, outward);
        }
        return x;
    }

    private int attachBusbarBays(Vertex busbar, int startX, int y, Direction outward) {
        int x = startX;
        for (Bay bay : getBays(busbar)) {
            canvas.addJunction(busbar, x, y);
            x = attachBay(bay, x, y, y, outward);
        }
        return x;
    }

    /** Wires the only leg of {@code bay} from ({@code x}, {@code y}) past {@code edgeY}. Returns the next free x. */
    private int attachBay(Bay bay, int x, int y, int edgeY, Direction outward) {
        canvas.addWire(bay.getLegs().getFirst().root(), x, y, x, edgeY + outward.dy * BAY_CLEARANCE);
        (outward == Direction.UP ? upperBays : lowerBays).add(bay);
        return bay.moveTo(x);
    }

    private Canvas drawBays(int height) {
        Bay.drawRow(canvas, upperBays, -BAY_CLEARANCE, Direction.UP);
        Bay.drawRow(canvas, lowerBays, height + BAY_CLEARANCE, Direction.DOWN);
        return canvas;
    }

    private List<Bay> getBays(Vertex root) {
        return bays.stream().filter(bay -> bay.getRoots().contains(root)).toList();
    }

    private static int computeLength(Chain diameter) {
        int length = diameter.edges().size() * Canvas.SWITCH_LENGTH;
        for (Vertex vertex : diameter.vertices()) {
            length += vertex.shunts.size() * Canvas.SHUNT_PITCH + (hasCircuit(vertex) ? 2 : 1) * Canvas.WIRE_GAP;
        }
        return length;
    }
}
