package io.interlock.gateway;

import io.interlock.gateway.iec104.Iec104Configuration;
import io.interlock.gateway.iec104.Iec104Station;
import io.interlock.iec104.asdu.Asdu;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The fixture of tests in which the gateway dials a {@link FakeOutstation}. */
abstract class AbstractIec104Test extends AbstractDialedStationTest {
    static final String HEADER =
            "station,point,type,common_address,address,kv_per_unit,command_address,command_type,open_address\n";

    final FakeOutstation station = new FakeOutstation(world.startProcess("A"));

    /** A station without {@code maxCacheAgeMs} gets a profile that needs no quarantine. */
    void dialStations(String pointList, Iec104Station... stations) {
        Path file = writePointList(pointList);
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
}
