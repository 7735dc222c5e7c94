package io.interlock.core.decider;

import static io.interlock.core.model.Position.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport.PointReading;
import io.interlock.core.api.telemetry.StationSetup;
import io.interlock.core.api.telemetry.StreamBatch;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.telemetry.StreamFilter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After a restore, g1 owns a station with the breaker Q0 (22 s), the disconnector Q1 (42 s) and the synchronizing breaker TIE (622 s). */
class RestoreWindowTest {
    private static final String CATALOG = "catalog";
    private static final long INCARNATION = 2;
    private static final long LONG_UPTIME_MS = 1_000_000;

    private final TestInterlock interlock = new TestInterlock(new TestNetworkBuilder()
            .addSource("source", "bus")
            .addBreaker("Q0", "bus", "bay", OPEN)
            .addDisconnector("Q1", "bay", "line", OPEN)
            .addBreaker("TIE", "bus", "tie", OPEN)
            .buildDefinition());
    private final Map<String, Long> recordCountsByGateway = new HashMap<>();
    private PointValue tiePosition = PointValue.OPEN;

    @BeforeEach
    void restoreCluster() {
        interlock.getDecider().decideRestore(new EntryContent.Restore(INCARNATION, "test"));
        interlock.getDecider().decideReport(new EntryContent.GrantOwner("g1", List.of("A")));
        long epoch = interlock.getState().getOwnership().findOwner("A").epoch();
        sendRecords("g1", new StreamRecord.Started(INCARNATION, epoch, 10_000, false));
    }

    @AfterEach
    void compareReplicas() {
        interlock.reloadFollower();
    }

    @ParameterizedTest
    @CsvSource({
        "0, Q0 Q1 TIE",
        "21000, Q0 Q1 TIE",
        "23000, Q1 TIE",
        "41000, Q1 TIE",
        "43000, TIE",
        "621000, TIE",
        "623000, ''"
    })
    void everySwitchIsPendingForItsWindowWithoutTheListOfTheOtherGateway(long elapsedMs, String expected) {
        listCommands("g1", LONG_UPTIME_MS, Map.of());

        assertThat(readPendingDevicesAfter(0)).isEqualTo("Q0 Q1 TIE");
        assertThat(readPendingDevicesAfter(elapsedMs)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"15000, Q0 Q1 TIE", "35000, Q1 TIE", "45000, TIE", "615000, TIE", "625000, ''"})
    void windowRunsFromTheStartOfAGateway(long uptimeMs, String expected) {
        listCommands("g1", LONG_UPTIME_MS, Map.of());
        listCommands("g2", uptimeMs, Map.of());

        assertThat(readPendingDevicesAfter(0)).isEqualTo(expected);
    }

    @Test
    void listedCommandOfTheStandbyIsPendingForItsRemainingTime() {
        listCommands("g1", LONG_UPTIME_MS, Map.of());
        assertThat(readPendingDevicesAfter(0)).isEqualTo("Q0 Q1 TIE");
        listCommands("g2", LONG_UPTIME_MS, Map.of("Q1", 5_000L));

        assertThat(readPendingDevicesAfter(4_000)).isEqualTo("Q1");
        assertThat(readPendingDevicesAfter(2_000)).isEmpty();
    }

    @Test
    void awaitsEveryGatewayThatIsConfiguredForTheStation() {
        var setup = new StationSetup("A", false, false, null, Map.of());
        interlock.getDecider().decideReport(new EntryContent.Setups("g3", List.of(setup), List.of()));
        listCommands("g1", LONG_UPTIME_MS, Map.of());
        listCommands("g2", LONG_UPTIME_MS, Map.of());
        assertThat(readPendingDevicesAfter(0)).isEqualTo("Q0 Q1 TIE");

        listCommands("g3", LONG_UPTIME_MS, Map.of());

        assertThat(readPendingDevicesAfter(0)).isEmpty();
    }

    @Test
    void closedBreakerAwaitsNoSynchronizer() {
        tiePosition = PointValue.CLOSED;
        listCommands("g1", LONG_UPTIME_MS, Map.of());
        readPendingDevicesAfter(0);

        assertThat(readPendingDevicesAfter(23_000)).isEqualTo("Q1");
    }

    @Test
    void jumpOfLogTimeDoesNotShortenTheWindow() {
        listCommands("g1", LONG_UPTIME_MS, Map.of());
        readPendingDevicesAfter(0);

        interlock.startTerm(60_000);

        assertThat(readPendingDevicesAfter(1_000)).isEqualTo("Q0 Q1 TIE");
    }

    private void listCommands(String gateway, long uptimeMs, Map<String, Long> remainingMsByDevice) {
        sendRecords(gateway, new StreamRecord.OpenCommands(INCARNATION, uptimeMs, remainingMsByDevice, List.of("TIE")));
    }

    /** As a gateway does, it sends full readings only if the leader asks for them. */
    private String readPendingDevicesAfter(long durationMs) {
        interlock.advanceSilently(durationMs);
        StreamBatch poll = sendRecords("g1");
        if (!StreamFilter.listIncompleteStations(interlock.getState(), "g1", poll)
                .isEmpty()) {
            sendRecords(
                    "g1",
                    new StreamRecord.FullReadings(
                            CATALOG,
                            List.of(
                                    new PointReading("Q0", PointValue.OPEN),
                                    new PointReading("Q1", PointValue.OPEN),
                                    new PointReading("TIE", tiePosition)),
                            List.of()));
        }
        return String.join(" ", interlock.getState().getStationLink(0).pendingDevices());
    }

    private StreamBatch sendRecords(String gateway, StreamRecord.Content... contents) {
        interlock.advanceSilently(1);
        StreamBatch batch = new StreamBatch(
                gateway.hashCode(),
                recordCountsByGateway.getOrDefault(gateway, 0L),
                Stream.of(contents)
                        .map(content -> new StreamRecord("A", 1, content))
                        .toList(),
                List.of(new StreamBatch.Mark("A", 1, interlock.createWatermark(0), true)),
                0);
        recordCountsByGateway.put(gateway, batch.computeEndIndex());
        interlock.getDecider().decideStreams(gateway, batch, CATALOG);
        return batch;
    }
}
