package io.interlock.console.diagram;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.GridModel;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Draws each switchyard of a station, and arranges them in rows from the highest voltage to the lowest. */
public final class StationLayout {
    /** Parts of the layout are quadratic in the node count. */
    private static final int MAX_NODE_COUNT = 5000;

    private static final int SWITCHYARD_GAP = 36;
    private static final double SCREEN_ASPECT_RATIO = 1.5;
    private static final int ROW_WIDTH_CANDIDATES = 16;

    private StationLayout() {}

    public static StationDiagram drawStation(GridModel model, String modelHash, int station) {
        String id = model.getStations().getId(station);
        int nodeCount = model.getStationNodes(station).size();
        if (nodeCount > MAX_NODE_COUNT) {
            throw new InvalidInputException("station \"%s\" has %d nodes; the limit for a diagram is %d"
                    .formatted(id, nodeCount, MAX_NODE_COUNT));
        }
        List<Canvas> switchyards = Graphs.findComponents(StationGraphBuilder.buildGraph(model, station)).stream()
                .sorted(Comparator.comparingDouble((List<Vertex> vertices) -> -vertices.getFirst().nominalKv)
                        .thenComparingInt(vertices -> -vertices.size()))
                .map(StationLayout::drawSwitchyard)
                .toList();
        int totalWidth = switchyards.stream()
                .mapToInt(canvas -> canvas.getWidth() + SWITCHYARD_GAP)
                .sum();
        Canvas page = IntStream.rangeClosed(1, ROW_WIDTH_CANDIDATES)
                .mapToObj(step -> arrangeInRows(switchyards, totalWidth * step / ROW_WIDTH_CANDIDATES))
                .min(Comparator.comparingDouble(
                        canvas -> Math.max(canvas.getWidth(), canvas.getHeight() * SCREEN_ASPECT_RATIO)))
                .orElseThrow();
        return new StationDiagram(
                id,
                model.getStations().getName(station),
                modelHash,
                page.getWidth(),
                page.getHeight(),
                page.switchyards,
                page.wires,
                page.symbols,
                page.labels);
    }

    private static Canvas drawSwitchyard(List<Vertex> switchyard) {
        Canvas canvas = MeshLayout.tryDraw(switchyard);
        if (canvas == null) {
            canvas = BusbarLayout.draw(switchyard);
        }
        canvas.addHeading(Names.formatVoltage(switchyard.getFirst().nominalKv));
        return canvas;
    }

    private static Canvas arrangeInRows(List<Canvas> switchyards, int rowWidth) {
        Canvas page = new Canvas();
        int x = 0;
        int y = 0;
        for (Canvas switchyard : switchyards) {
            if (x > 0 && x + switchyard.getWidth() > rowWidth) {
                x = 0;
                y = page.getHeight() + SWITCHYARD_GAP;
            }
            page.addCanvas(switchyard, x, y);
            x += switchyard.getWidth() + SWITCHYARD_GAP;
        }
        return page;
    }
}
