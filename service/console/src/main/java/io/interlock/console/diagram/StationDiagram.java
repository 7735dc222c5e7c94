package io.interlock.console.diagram;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The geometry of a station's single-line diagram, in pixels with y pointing down. It depends on the model only. */
public record StationDiagram(
        String station,
        String name,
        String modelHash,
        int width,
        int height,
        List<Switchyard> switchyards,
        List<Wire> wires,
        List<Symbol> symbols,
        List<Label> labels) {

    /** The bounding box of a set of nodes that switches connect. */
    public record Switchyard(String name, int x, int y, int width, int height) {}

    /** A horizontal or vertical conductor of {@code node}, which takes the color of {@code section}. */
    public record Wire(String node, String name, String section, boolean busbar, int x1, int y1, int x2, int y2) {}

    /** What a {@link Symbol} shows. */
    public enum SymbolKind {
        BREAKER,
        LOAD_BREAK_SWITCH,
        DISCONNECTOR,
        EARTHING_SWITCH,
        SENSOR,
        LINE,
        TRANSFORMER,
        SOURCE,
        LOAD,
        /** A dot that distinguishes a connection from a crossing. */
        JUNCTION
    }

    /**
     * An element of the model.
     *
     * @param remoteStations the ids of the other stations that a line reaches
     * @param windingNode the node of the transformer winding that the symbol shows
     */
    public record Equipment(
            SymbolKind kind,
            String id,
            String name,
            boolean synchroCheck,
            List<String> remoteStations,
            @Nullable String windingNode) {
        static Equipment of(SymbolKind kind, String id, String name) {
            return new Equipment(kind, id, name, false, List.of(), null);
        }
    }

    /** A symbol that starts at ({@code x}, {@code y}) on {@code section} and extends in {@code direction}. */
    public record Symbol(Equipment equipment, int x, int y, Direction direction, String section, String farSection) {}

    /** The typography and alignment of a {@link Label}. */
    public enum LabelStyle {
        VOLTAGE_LEVEL,
        BUSBAR,
        DEVICE_RIGHT,
        DEVICE_CENTER,
        FEEDER,
        FEEDER_DETAIL
    }

    /** A text with its baseline at {@code y}. */
    public record Label(String text, int x, int y, LabelStyle style) {}
}
