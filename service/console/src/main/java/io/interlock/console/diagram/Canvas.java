package io.interlock.console.diagram;

import io.interlock.console.diagram.StationDiagram.Equipment;
import io.interlock.console.diagram.StationDiagram.Label;
import io.interlock.console.diagram.StationDiagram.LabelStyle;
import io.interlock.console.diagram.StationDiagram.Switchyard;
import io.interlock.console.diagram.StationDiagram.Symbol;
import io.interlock.console.diagram.StationDiagram.SymbolKind;
import io.interlock.console.diagram.StationDiagram.Wire;
import io.interlock.console.diagram.Vertex.Edge;
import io.interlock.console.diagram.Vertex.Terminal;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;

/** Collects wires, symbols and labels, and their bounding box. The symbol sizes match {@code symbols.js}. */
final class Canvas {
    static final int SWITCH_LENGTH = 24;
    static final int WIRE_GAP = 12;
    static final int SHUNT_PITCH = 26;
    private static final int SHUNT_LENGTH = 40;
    private static final int TERMINAL_LENGTH = 40;
    private static final int LINE_HEIGHT = 14;
    private static final int CHARACTER_WIDTH = 8;
    private static final int LABEL_MARGIN = 50;

    final List<Switchyard> switchyards = new ArrayList<>();
    final List<Wire> wires = new ArrayList<>();
    final List<Symbol> symbols = new ArrayList<>();
    final List<Label> labels = new ArrayList<>();
    private final IntSummaryStatistics xRange = new IntSummaryStatistics();
    private final IntSummaryStatistics yRange = new IntSummaryStatistics();
    private String heading = "";

    Canvas() {
        includePoint(0, 0);
    }

    void addWire(Vertex vertex, int x1, int y1, int x2, int y2) {
        if (x1 != x2 || y1 != y2) {
            addWire(new Wire(vertex.node, vertex.name, vertex.section, false, x1, y1, x2, y2));
        }
    }

    private void addWire(Wire wire) {
        wires.add(wire);
        includePoint(wire.x1(), wire.y1());
        includePoint(wire.x2(), wire.y2());
    }

    void addBusbar(Vertex vertex, int x1, int x2, int y) {
        addWire(new Wire(vertex.node, vertex.name, vertex.section, true, x1, y, x2, y));
        addLabel(Names.getSuffix(vertex.name), x1, y - 7, LabelStyle.BUSBAR);
    }

    void addJunction(Vertex vertex, int x, int y) {
        addSymbol(Equipment.of(SymbolKind.JUNCTION, vertex.node, vertex.name), vertex, x, y, Direction.RIGHT);
    }

    /** Draws {@code edge} over {@link #SWITCH_LENGTH} pixels, starting on {@code start}. */
    void addEdge(Edge edge, Vertex start, int x, int y, Direction direction) {
        int endX = x + direction.dx * SWITCH_LENGTH;
        int endY = y + direction.dy * SWITCH_LENGTH;
        Equipment device = edge.device();
        if (device == null) {
            addWire(start, x, y, endX, endY);
            return;
        }
        symbols.add(new Symbol(device, x, y, direction, start.section, edge.getOpposite(start).section));
        if (direction.dx == 0) {
            addLabel(Names.getSuffix(device.name()), x + 13, (y + endY) / 2 + 4, LabelStyle.DEVICE_RIGHT);
        } else {
            addLabel(Names.getSuffix(device.name()), (x + endX) / 2, y + 20, LabelStyle.DEVICE_CENTER);
        }
    }

    /** Draws {@code vertex} as a straight wire with its shunts on the side {@code shuntSide}. Returns its length. */
    int addConductor(Vertex vertex, int x, int y, Direction direction, Direction shuntSide) {
        int length = 0;
        for (Equipment shunt : vertex.shunts) {
            int shuntX = x + direction.dx * (length + SHUNT_PITCH - WIRE_GAP / 2);
            int shuntY = y + direction.dy * (length + SHUNT_PITCH - WIRE_GAP / 2);
            addSymbol(shunt, vertex, shuntX, shuntY, shuntSide);
            String text = Names.getSuffix(shunt.name());
            if (direction.dx == 0) {
                addLabel(text, shuntX + 7, shuntY + 4, LabelStyle.DEVICE_RIGHT);
            } else {
                addLabel(text, shuntX, shuntY + 4 + shuntSide.dy * (SHUNT_LENGTH + 8), LabelStyle.DEVICE_CENTER);
            }
            length += SHUNT_PITCH;
        }
        length += WIRE_GAP;
        addWire(vertex, x, y, x + direction.dx * length, y + direction.dy * length);
        return length;
    }

    /** Draws {@code terminal} pointing up or down, with labels of at most {@code labelWidth} pixels. */
    void addTerminal(Terminal terminal, Vertex vertex, int x, int y, Direction direction, int labelWidth) {
        addSymbol(terminal.equipment(), vertex, x, y, direction);
        int maxLength = labelWidth / CHARACTER_WIDTH;
        int labelY = y + direction.dy * (TERMINAL_LENGTH + LINE_HEIGHT + 3) - 2;
        addLabel(Names.abbreviate(terminal.label(), maxLength), x, labelY, LabelStyle.FEEDER);
        addLabel(
                Names.abbreviate(terminal.detail(), maxLength * 7 / 5),
                x,
                labelY + LINE_HEIGHT,
                LabelStyle.FEEDER_DETAIL);
    }

    /** Adds a heading above the top left corner. */
    void addHeading(String text) {
        heading = text;
        addLabel(text, xRange.getMin() + LABEL_MARGIN, yRange.getMin() - LINE_HEIGHT, LabelStyle.VOLTAGE_LEVEL);
    }

    /** Copies {@code other} so that its top left corner lies at ({@code x}, {@code y}). */
    void addCanvas(Canvas other, int x, int y) {
        switchyards.add(new Switchyard(other.heading, x, y, other.getWidth(), other.getHeight()));
        int dx = x - other.xRange.getMin();
        int dy = y - other.yRange.getMin();
        for (Wire wire : other.wires) {
            wires.add(new Wire(
                    wire.node(),
                    wire.name(),
                    wire.section(),
                    wire.busbar(),
                    wire.x1() + dx,
                    wire.y1() + dy,
                    wire.x2() + dx,
                    wire.y2() + dy));
        }
        for (Symbol symbol : other.symbols) {
            symbols.add(new Symbol(
                    symbol.equipment(),
                    symbol.x() + dx,
                    symbol.y() + dy,
                    symbol.direction(),
                    symbol.section(),
                    symbol.farSection()));
        }
        other.labels.forEach(label -> addLabel(label.text(), label.x() + dx, label.y() + dy, label.style()));
        includePoint(x + other.getWidth(), y + other.getHeight());
    }

    int getWidth() {
        return xRange.getMax() - xRange.getMin();
    }

    int getHeight() {
        return yRange.getMax() - yRange.getMin();
    }

    private void addSymbol(Equipment equipment, Vertex vertex, int x, int y, Direction direction) {
        symbols.add(new Symbol(equipment, x, y, direction, vertex.section, vertex.section));
    }

    private void addLabel(String text, int x, int y, LabelStyle style) {
        if (!text.isEmpty()) {
            labels.add(new Label(text, x, y, style));
            includePoint(x - LABEL_MARGIN, y - LINE_HEIGHT);
            includePoint(x + LABEL_MARGIN, y + LINE_HEIGHT / 2);
        }
    }

    private void includePoint(int x, int y) {
        xRange.accept(x);
        yRange.accept(y);
    }
}
