package io.interlock.systemtests.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.cli.probe.ProbeReport;
import io.interlock.cli.probe.ProfileProbe;
import io.interlock.gateway.driver.StationProfile.EventQueue;
import io.interlock.gateway.iec104.Iec104Configuration;
import io.interlock.gateway.iec104.Iec104Station;
import io.interlock.transport.Network;
import io.interlock.transport.simulation.SimulatedProcess;
import io.interlock.transport.simulation.SimulatedWorld;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A breaker moves every 20 s at an outstation whose profile the test knows. */
class ProfileProbeTest {
    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess rtu = world.startProcess("rtu");
    private final SingleMasterOutstation outstation =
            new SingleMasterOutstation(rtu, rtu.createNetwork(null), "rtu:2404");
    private int movementCount;

    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({"PER_CONNECTION,0,0", "PER_CONNECTION,3000,6500", "SHARED,0,0", "EXCLUSIVE,0,0", "EXCLUSIVE,700,1500"})
    void findsTheQueueAndTwiceTheCacheAge(EventQueue queue, long cacheAgeMs, long expectedMs) throws IOException {
        outstation.evictsConnections = queue == EventQueue.EXCLUSIVE;
        outstation.repeatsEvents = queue == EventQueue.EXCLUSIVE;
        moveBreaker(queue, cacheAgeMs);

        ProbeReport report = runProbe();

        assertThat(report.eventQueue()).as("%s", report).isEqualTo(queue);
        assertThat(report.maxCacheAgeMs()).as("%s", report).isEqualTo(expectedMs);
        assertThat(report.mirrorsOriginator()).isTrue();
        assertThat(outstation.requests).isEmpty();
    }

    @Test
    void recommendsNoExclusiveQueueThatLosesEvents() throws IOException {
        moveBreaker(EventQueue.EXCLUSIVE, 0);

        assertThat(runProbe().eventQueue()).isNull();
    }

    @Test
    void recommendsNoCacheAgeForAFrozenCache() throws IOException {
        moveBreaker(EventQueue.EXCLUSIVE, 1_000_000);

        assertThat(runProbe().maxCacheAgeMs()).isNull();
    }

    @Test
    void recommendsNothingWithoutMovementsOrMirroring() throws IOException {
        outstation.evictsConnections = false;
        outstation.mirrorsOriginator = false;

        assertThat(runProbe())
                .returns(null, ProbeReport::eventQueue)
                .returns(null, ProbeReport::maxCacheAgeMs)
                .returns(false, ProbeReport::mirrorsOriginator);
    }

    @Test
    void namesTheCauseIfTheStationDoesNotAnswer() {
        outstation.requestInterceptor = request -> true;

        assertThatThrownBy(this::runProbe)
                .hasMessageContaining("cannot poll station 'A' at rtu:2404: no response to an interrogation");
    }

    private void moveBreaker(EventQueue queue, long cacheAgeMs) {
        outstation.queuesEvents = true;
        rtu.schedulePeriodically(SECONDS.toNanos(20), () -> {
            String state = movementCount++ % 2 == 0 ? "02" : "01";
            List<SingleMasterOutstation.Session> recipients = new ArrayList<>(outstation.listStartedSessions());
            if (queue != EventQueue.PER_CONNECTION) {
                recipients.retainAll(List.of(outstation.active));
            }
            recipients.forEach(session -> session.sendAsdu("0301 0300 0500 010000" + state));
            rtu.schedule(MILLISECONDS.toNanos(cacheAgeMs), () -> outstation.setPosition(1, state));
        });
    }

    private ProbeReport runProbe() throws IOException {
        Path pointList = Files.writeString(directory.resolve("points.csv"), SingleMasterOutstation.POINT_LIST);
        SimulatedProcess process = world.startProcess("probe");
        Network network = process.createNetwork(null);
        var configuration = new Iec104Configuration(pointList, List.of(Iec104Station.of("A", "rtu:2404")), null, null);
        CompletableFuture<ProbeReport> report = new ProfileProbe(
                        process,
                        network,
                        configuration.loadOutstations(network::resolveAddresses).getFirst(),
                        "A",
                        Duration.ofSeconds(150),
                        prompt -> {})
                .measureProfile();
        assertThat(world.runUntil(report::isDone, SECONDS.toNanos(170))).isTrue();
        return report.join();
    }
}
