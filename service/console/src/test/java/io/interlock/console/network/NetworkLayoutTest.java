package io.interlock.console.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.console.network.NetworkDiagram.StationPosition;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.generator.GridGenerator;
import org.junit.jupiter.api.Test;

class NetworkLayoutTest {
    @Test
    void drawsShortLinesReproducibly() {
        GridModel model = GridModel.compile(GridGenerator.generate(420, 7));
        NetworkDiagram diagram = NetworkLayout.drawNetwork(model, "");
        assertThat(NetworkLayout.drawNetwork(model, "")).isEqualTo(diagram);
        assertStationsAreSeparate(diagram);
        double meanLength = diagram.lines().stream()
                .map(line ->
                        line.stations().stream().map(diagram.stations()::get).toList())
                .mapToDouble(ends -> computeDistance(ends.getFirst(), ends.getLast()))
                .average()
                .orElseThrow();
        assertThat(meanLength).isLessThan(2.0 * diagram.spacing());
    }

    @Test
    void separatesStationsWithoutLines() {
        TestNetworkBuilder builder = new TestNetworkBuilder();
        for (int stationCount = 1; stationCount <= 40; stationCount++) {
            builder.selectStation("S" + stationCount).addSource("G" + stationCount, "S" + stationCount + ".bus");
            NetworkDiagram diagram = NetworkLayout.drawNetwork(builder.buildModel(), "");
            assertThat(diagram.stations()).hasSize(stationCount);
            assertStationsAreSeparate(diagram);
        }
    }

    private static void assertStationsAreSeparate(NetworkDiagram diagram) {
        for (StationPosition station : diagram.stations()) {
            assertThat(station.x()).isBetween(0, diagram.width());
            assertThat(station.y()).isBetween(0, diagram.height());
            assertThat(diagram.stations())
                    .filteredOn(other -> computeDistance(station, other) < diagram.spacing() / 2.0)
                    .containsExactly(station);
        }
    }

    private static double computeDistance(StationPosition first, StationPosition second) {
        return Math.hypot(first.x() - second.x(), first.y() - second.y());
    }
}
