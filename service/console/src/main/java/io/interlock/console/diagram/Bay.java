package io.interlock.console.diagram;

import static java.util.Objects.requireNonNull;

import io.interlock.console.diagram.Vertex.Edge;
import io.interlock.console.diagram.Vertex.Terminal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A connected part of a switchyard that remains after the backbone (busbars, ring or diameters) is removed.
 *
 * <p>It is drawn away from the backbone as a visibility representation: each switch is a vertical segment in a column,
 * and each vertex a horizontal segment beyond everything already drawn in the columns that it spans. That works for any
 * graph, and gives the usual picture for the usual bays.
 */
final class Bay {
    /** Every bay width is a multiple of this, so bays offset by half of it never share a column. */
    static final int GRID_PITCH = 28;

    private static final int COLUMN_PITCH = 2 * GRID_PITCH;
    private static final int CROSSING_CLEARANCE = 4;

    /** The connection of a bay to the backbone vertex {@code root}. */
    record Leg(Vertex root, Edge edge) {}

    private static final class Column {
        int x;

        /** The depth at which the wire of this column ends so far. */
        int wireDepth;

        /** The depth beyond which nothing is drawn in this column, crossing wires included. */
        int freeDepth;
    }

    /** One vertex in drawing order. {@code outgoing} has the columns of {@code edges}, then those of its terminals. */
    private record Step(Vertex vertex, List<Column> incoming, List<Edge> edges, List<Column> outgoing) {}

    private final List<Vertex> vertices;
    private final List<Leg> legs = new ArrayList<>();
    private final List<Column> columns = new ArrayList<>();
    private final Map<Edge, Column> edgeColumns = new HashMap<>();
    private final List<Step> steps = new ArrayList<>();

    private Bay(List<Vertex> vertices, Set<Vertex> backbone) {
        this.vertices = vertices;
        for (Vertex vertex : vertices) {
            for (Edge edge : vertex.edges) {
                if (backbone.contains(edge.getOpposite(vertex))) {
                    legs.add(new Leg(edge.getOpposite(vertex), edge));
                    edgeColumns.put(edge, insertColumn(columns.size()));
                }
            }
        }
        Set<Vertex> frontier = new LinkedHashSet<>();
        legs.forEach(leg -> frontier.add(leg.edge().getOpposite(leg.root())));
        while (!frontier.isEmpty()) {
            // Vertices with terminals come last, so that a bypass rejoins its feeder before the terminal.
            Vertex next = frontier.stream()
                    .min(Comparator.comparing(vertex -> !vertex.terminals.isEmpty()))
                    .orElseThrow();
            frontier.remove(next);
            steps.add(assignColumns(next));
            steps.getLast().edges().forEach(edge -> frontier.add(edge.getOpposite(next)));
        }
    }

    /** Returns the bays that are attached to {@code backbone}, and turns the backbone's own terminals into bays. */
    static List<Bay> findBays(Collection<Vertex> switchyard, Set<Vertex> backbone) {
        Set<Vertex> others = new LinkedHashSet<>();
        for (Vertex vertex : backbone) {
            vertex.moveTerminalsToStubs();
            others.addAll(vertex.getNeighbors());
        }
        others.addAll(switchyard);
        others.removeAll(backbone);
        return Graphs.findComponents(others).stream()
                .map(component -> new Bay(component, backbone))
                .toList();
    }

    /** Draws {@code bays}, whose legs start at {@code baseY}, with all terminals aligned. */
    static void drawRow(Canvas canvas, List<Bay> bays, int baseY, Direction direction) {
        int terminalDepth = 0;
        for (Bay bay : bays) {
            bay.drawSwitches(canvas, baseY, direction);
            for (Column column : bay.columns) {
                terminalDepth = Math.max(terminalDepth, column.freeDepth);
            }
        }
        for (Bay bay : bays) {
            bay.drawTerminals(canvas, baseY, direction, terminalDepth);
        }
    }

    List<Vertex> getVertices() {
        return vertices;
    }

    List<Leg> getLegs() {
        return legs;
    }

    Set<Vertex> getRoots() {
        return new LinkedHashSet<>(legs.stream().map(Leg::root).toList());
    }

    List<Terminal> getTerminals() {
        return vertices.stream().flatMap(vertex -> vertex.terminals.stream()).toList();
    }

    boolean hasInfeed() {
        return getTerminals().stream().anyMatch(Terminal::isInfeed);
    }

    /** Puts the first column at {@code x}. Returns the x at which the next bay can start. */
    int moveTo(int x) {
        for (int index = 0; index < columns.size(); index++) {
            columns.get(index).x = x + index * COLUMN_PITCH;
        }
        return x + columns.size() * COLUMN_PITCH + GRID_PITCH;
    }

    int getLegX(Leg leg) {
        return getColumn(leg.edge()).x;
    }

    private Step assignColumns(Vertex vertex) {
        List<Column> incoming = vertex.edges.stream()
                .filter(edgeColumns::containsKey)
                .map(this::getColumn)
                .sorted(Comparator.comparingInt(columns::indexOf))
                .toList();
        List<Edge> edges = vertex.edges.stream()
                .filter(edge -> !edgeColumns.containsKey(edge))
                .toList();
        List<Column> outgoing = new ArrayList<>(List.of(incoming.getFirst()));
        while (outgoing.size() < edges.size() + vertex.terminals.size()) {
            int index = columns.indexOf(outgoing.getLast()) + 1;
            if (outgoing.size() == 1 && incoming.size() > 1) {
                index = columns.indexOf(incoming.get(1)) + 1;
            } else if (getTerminals().size() > 1) {
                insertColumn(index++); // Stays empty, as room for the terminal labels.
            }
            outgoing.add(insertColumn(index));
        }
        for (int index = 0; index < edges.size(); index++) {
            edgeColumns.put(edges.get(index), outgoing.get(index));
        }
        return new Step(vertex, incoming, edges, outgoing);
    }

    private void drawSwitches(Canvas canvas, int baseY, Direction direction) {
        for (Leg leg : legs) {
            drawEdge(canvas, leg.edge(), leg.root(), baseY, direction);
        }
        for (Step step : steps) {
            if (step.incoming().size() > 1 || step.outgoing().size() > 1) {
                drawCrossbar(canvas, step, baseY, direction);
            }
            Vertex vertex = step.vertex();
            Column main = step.outgoing().getFirst();
            boolean isLoopEnd = step.incoming().size() > 1 && step.edges().isEmpty() && vertex.terminals.isEmpty();
            if (!isLoopEnd || !vertex.shunts.isEmpty()) {
                extendWire(canvas, main, vertex, main.freeDepth, baseY, direction);
                main.wireDepth += canvas.addConductor(
                        vertex, main.x, baseY + direction.dy * main.wireDepth, direction, Direction.LEFT);
                main.freeDepth = main.wireDepth;
            }
            for (Column column : step.outgoing()) {
                extendWire(canvas, column, vertex, main.wireDepth, baseY, direction);
            }
            step.edges().forEach(edge -> drawEdge(canvas, edge, vertex, baseY, direction));
        }
    }

    /** Draws the horizontal segment that joins all columns of a vertex. */
    private void drawCrossbar(Canvas canvas, Step step, int baseY, Direction direction) {
        List<Column> own = Stream.concat(step.incoming().stream(), step.outgoing().stream())
                .distinct()
                .toList();
        IntSummaryStatistics indices = own.stream().mapToInt(columns::indexOf).summaryStatistics();
        List<Column> spanned = columns.subList(indices.getMin(), indices.getMax() + 1);
        int depth = spanned.stream().mapToInt(column -> column.freeDepth).max().orElseThrow() + Canvas.WIRE_GAP;
        int y = baseY + direction.dy * depth;
        step.incoming().forEach(column -> extendWire(canvas, column, step.vertex(), depth, baseY, direction));
        canvas.addWire(step.vertex(), spanned.getFirst().x, y, spanned.getLast().x, y);
        spanned.forEach(column -> column.freeDepth = own.contains(column) ? depth : depth + CROSSING_CLEARANCE);
        own.forEach(column -> column.wireDepth = depth);
    }

    private void drawTerminals(Canvas canvas, int baseY, Direction direction, int depth) {
        int labelWidth = columns.size() == 1 ? COLUMN_PITCH + GRID_PITCH : 2 * COLUMN_PITCH;
        for (Step step : steps) {
            int index = step.edges().size();
            for (Terminal terminal : step.vertex().terminals) {
                Column column = step.outgoing().get(index++);
                extendWire(canvas, column, step.vertex(), depth, baseY, direction);
                canvas.addTerminal(
                        terminal, step.vertex(), column.x, baseY + direction.dy * depth, direction, labelWidth);
            }
        }
    }

    private void drawEdge(Canvas canvas, Edge edge, Vertex start, int baseY, Direction direction) {
        Column column = getColumn(edge);
        canvas.addEdge(edge, start, column.x, baseY + direction.dy * column.wireDepth, direction);
        column.wireDepth += Canvas.SWITCH_LENGTH;
        column.freeDepth = column.wireDepth;
    }

    private static void extendWire(
            Canvas canvas, Column column, Vertex vertex, int depth, int baseY, Direction direction) {
        canvas.addWire(
                vertex, column.x, baseY + direction.dy * column.wireDepth, column.x, baseY + direction.dy * depth);
        column.wireDepth = depth;
        column.freeDepth = depth;
    }

    private Column getColumn(Edge edge) {
        return requireNonNull(edgeColumns.get(edge));
    }

    private Column insertColumn(int index) {
        Column column = new Column();
        columns.add(index, column);
        return column;
    }
}
