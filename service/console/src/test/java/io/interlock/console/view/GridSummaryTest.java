package io.interlock.console.view;

import static io.interlock.core.model.Position.CLOSED;
import static io.interlock.protocol.http.Energization.DEAD;
import static io.interlock.protocol.http.Energization.ENERGIZED;
import static io.interlock.protocol.http.Energization.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.api.StationLink;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.prover.topology.Coloring;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.protocol.http.StationSummary;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Station A feeds station B, whose busbar has the sensor V.
 *
 * <pre>
 * G -[QG]- -/DG- A.bus -/DA- -[QA]- ==L== -[QB]- -/DB- B.bus -/DD- load
 * </pre>
 */
class GridSummaryTest {
    private static final GridModel MODEL = new TestNetworkBuilder()
            .addSource("G", "A.g")
            .addBreaker("QG", "A.g", "A.1", CLOSED)
            .addDisconnector("DG", "A.1", "A.bus", CLOSED)
            .addDisconnector("DA", "A.bus", "A.2", CLOSED)
            .addBreaker("QA", "A.2", "A.l", CLOSED)
            .selectStation("B")
            .addLine("L", "A.l", "B.l")
            .addBreaker("QB", "B.l", "B.1", CLOSED)
            .addDisconnector("DB", "B.1", "B.bus", CLOSED)
            .addDisconnector("DD", "B.bus", "B.d", CLOSED)
            .addLoad("D", "B.d")
            .addSensor("V", "B.bus")
            .buildModel();

    @Test
    void showsASourceThatSuppliesNothingAsDark() {
        for (String device : List.of("QG", "DG", "QA")) {
            assertThat(summarizeGrid(Map.of(device, Reading.OPEN, "V", Reading.DEAD))
                            .listChangedStations(null))
                    .allMatch(station ->
                            station.energization() == DEAD && station.islands().isEmpty());
        }
    }

    @Test
    void showsAStationAtTheOpenEndOfALiveLineAsDark() {
        GridSummary summary = summarizeGrid(Map.of("QB", Reading.OPEN, "V", Reading.DEAD));
        assertThat(summary.listChangedStations(null))
                .extracting(StationSummary::islands)
                .containsExactly(List.of(1), List.of());
        assertThat(summary.listChangedStations(null))
                .extracting(StationSummary::energization)
                .containsExactly(ENERGIZED, DEAD);
        assertThat(summary.listChangedLines(null)).isEmpty();
    }

    @Test
    void sensorOutOfServiceProvesNoLoadDead() {
        StationSummary station = summarizeGrid(Map.of("QB", Reading.BAD_QUALITY, "V", Reading.DEAD), true)
                .listChangedStations(null)
                .getLast();

        assertThat(station.energization()).isEqualTo(UNKNOWN);
    }

    @Test
    void countsALoadBehindABadReadingByItsSensor() {
        Map.of(
                        Reading.BAD_QUALITY,
                        List.of(UNKNOWN, 0, 1),
                        Reading.DEAD,
                        List.of(DEAD, 1, 0),
                        Reading.LIVE,
                        List.of(ENERGIZED, 0, 0))
                .forEach((reading, expected) -> assertThat(
                                summarizeGrid(Map.of("QB", Reading.BAD_QUALITY, "V", reading))
                                        .listChangedStations(null)
                                        .getLast())
                        .extracting(
                                StationSummary::energization,
                                StationSummary::unsuppliedLoadCount,
                                StationSummary::unknownLoadCount)
                        .isEqualTo(expected));
    }

    @Test
    void listsOnlyChanges() {
        GridSummary dark = summarizeGrid(Map.of("QA", Reading.OPEN, "V", Reading.DEAD));
        assertThat(dark.listChangedLines(null)).isEqualTo(Map.of("L", DEAD));
        assertThat(summarizeGrid(Map.of("V", Reading.LIVE)).listChangedLines(dark))
                .isEqualTo(Map.of("L", ENERGIZED));
        assertThat(dark.listChangedStations(dark)).isEmpty();
    }

    /** Switches without an entry in {@code readings} are closed. */
    private static GridSummary summarizeGrid(Map<String, Reading> readings) {
        return summarizeGrid(readings, false);
    }

    private static GridSummary summarizeGrid(Map<String, Reading> readings, boolean isSensorOutOfService) {
        TopologyState topology = new TopologyState(MODEL);
        topology.setOutOfService(MODEL.getPoints().requireIndex("V"), isSensorOutOfService);
        for (int point = 0; point < MODEL.getPoints().size(); point++) {
            topology.setReading(point, readings.getOrDefault(MODEL.getPoints().getId(point), Reading.CLOSED));
        }
        StationLink link =
                new StationLink("", StationLink.Status.FRESH, 0L, List.of(), List.of(), null, Map.of(), null);
        return new GridSummary(topology, Coloring.colorGrid(topology), Collections.nCopies(2, link), new int[2]);
    }
}
