package io.interlock.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.model.Action;
import io.interlock.gateway.iec104.Iec104Configuration;
import io.interlock.gateway.iec104.Iec104Station;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.protocol.codec.FileAccess;
import io.interlock.protocol.gateway.ReplicaToGateway.DeliverCommand;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;

/** The fixture of tests in which the gateway dials a {@link FakeOutstation}. */
abstract class AbstractIec104Test extends SimulatedGatewayTest {
    static final String HEADER =
            "station,point,type,common_address,address,kv_per_unit,command_address,command_type,open_address\n";

    final FakeOutstation station = new FakeOutstation(world.startProcess("A"));

    @TempDir
    Path directory;

    private int permitCount;

    /** A station without {@code maxCacheAgeMs} gets a profile that needs no quarantine. */
    void dialStations(String pointList, Iec104Station... stations) {
        Path file = directory.resolve("points.csv");
        FileAccess.writeAtomically(file, pointList.getBytes(StandardCharsets.UTF_8));
        startGateway(
                new Iec104Configuration(
                        file,
                        Stream.of(stations)
                                .map(settings -> settings.withSettings(
                                        settings.maxCacheAgeMs() == null ? FakeOutstation.PROFILE : Map.of()))
                                .toList(),
                        null,
                        null),
                null);
    }

    void dialStation(Map<String, ?> settings) {
        dialStations(FakeOutstation.POINT_LIST, Iec104Station.of("A", "A:2404").withSettings(settings));
    }

    void linkStation(Map<String, ?> settings) {
        dialStation(settings);
        runUntil(() -> leader.hasReadings("A"));
    }

    /** Stops answering interrogations, and returns the first unanswered one. */
    Asdu holdInterrogation() {
        List<Asdu> requests = new ArrayList<>();
        station.interrogationHandler = requests::add;
        runUntil(() -> !requests.isEmpty());
        return requests.getFirst();
    }

    DeliverCommand deliverCommand(String device, Action action, boolean synchronize, long epochOffset) {
        return deliverCommand(device, action, synchronize, epochOffset, null);
    }

    DeliverCommand deliverCommand(
            String device, Action action, boolean synchronize, long epochOffset, Long operatingTimeMs) {
        String stationId = device.substring(0, 1);
        DeliverCommand delivery = new DeliverCommand(
                new FieldCommand(
                        "permit-" + ++permitCount,
                        1,
                        stationId,
                        device,
                        action,
                        synchronize,
                        leader.getReports(stationId).getLast().epoch() + epochOffset,
                        leader.getWatermarks(stationId).getLast().stationClockMs() + leader.getAgeMs(stationId) + 2000),
                operatingTimeMs);
        leader.sendMessage(delivery);
        runForMs(50);
        return delivery;
    }

    void deliverCommand(String device, Action action) {
        deliverCommand(device, action, false, 0);
    }

    void assertStaysFresh(String stationId, long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 20) {
            runForMs(20);
            assertThat(leader.getAgeMs(stationId)).isLessThan(2000);
        }
    }
}
