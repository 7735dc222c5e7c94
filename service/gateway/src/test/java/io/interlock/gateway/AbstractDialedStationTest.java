package io.interlock.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.model.Action;
import io.interlock.gateway.dnp3.Dnp3Configuration;
import io.interlock.gateway.dnp3.Dnp3Station;
import io.interlock.protocol.codec.FileAccess;
import io.interlock.protocol.gateway.ReplicaToGateway.DeliverCommand;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;

/** The fixture of tests in which the gateway dials its stations. */
abstract class AbstractDialedStationTest extends SimulatedGatewayTest {
    @TempDir
    Path directory;

    private int permitCount;

    Path writePointList(String pointList) {
        Path file = directory.resolve("points.csv");
        FileAccess.writeAtomically(file, pointList.getBytes(UTF_8));
        return file;
    }

    /** A station without {@code maxCacheAgeMs} gets a profile that needs no quarantine. */
    void dialDnp3Stations(String pointList, Dnp3Station... stations) {
        List<Dnp3Station> completed = Stream.of(stations)
                .map(settings ->
                        settings.withSettings(settings.maxCacheAgeMs() == null ? FakeOutstation.PROFILE : Map.of()))
                .toList();
        startGateway(null, new Dnp3Configuration(writePointList(pointList), completed, null), null);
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
