package io.interlock.systemtests.promises;

import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static io.interlock.systemtests.promises.Commands.assertOutcome;
import static io.interlock.systemtests.promises.Commands.assertRefused;
import static io.interlock.systemtests.promises.Commands.obtainPermit;
import static io.interlock.systemtests.promises.Commands.waitForPreview;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.StationLink;
import io.interlock.core.model.Action;
import io.interlock.gateway.GatewayConfiguration;
import io.interlock.protocol.codec.Json;
import io.interlock.systemtests.harness.ClusterLogReporter;
import io.interlock.systemtests.harness.RawHttp;
import io.interlock.systemtests.harness.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mixed cluster of real processes: stations A, B and C use IEC 104 over TLS, and T and F the station link. */
@ExtendWith(ClusterLogReporter.class)
class Iec104PromisesTest {
    private static final List<String> STATION_LINKS = List.of("T", "F");
    private static TestCluster cluster;

    private final Session operator = cluster.openSession("operator1");

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = TestCluster.start(directory, PromiseGrid.buildModel(), options -> options.withIec104Stations(3));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void waitForAllLinks() {
        cluster.waitForAllLinks();
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'silent': true}", "{'lagMs': 3000}"})
    void refusesCommandThatDependsOnStaleStation(String fault) throws InterruptedException {
        waitForPreview(operator, "A.Q8", CLOSE, Outcome.PERMITTED);
        cluster.updateField("/stations/C", fault);
        try {
            for (int check = 0; check < 2; check++) {
                Thread.sleep(Duration.ofMillis(2_010));
                assertRefused(operator.requestPermit("A.Q8", CLOSE).join(), ReasonCode.EARTH_NOT_ISOLATED);
            }
        } finally {
            cluster.updateField("/stations/C", "{'silent': false, 'lagMs': 0}");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"g1", "g2"})
    void continuesWhileOneGatewayIsPaused(String gateway) throws InterruptedException {
        cluster.sendSignal(gateway, "STOP");
        try {
            waitForTakeover(gateway);
            assertStationsStayFreshAndOperable();
        } finally {
            cluster.sendSignal(gateway, "CONT");
        }
        // The resumed gateway now receives the commands above, and must execute none of them.
        assertStationsStayFreshAndOperable();
    }

    @ParameterizedTest
    @ValueSource(strings = {"g1", "g2"})
    void continuesAfterOneGatewayIsKilled(String gateway) throws InterruptedException {
        cluster.getProcess(gateway).kill();
        try {
            waitForTakeover(gateway);
            assertStationsStayFreshAndOperable();
        } finally {
            cluster.getProcess(gateway).restart();
        }
    }

    @Test
    void servesGatewayMetrics() {
        var directory = cluster.getLocalCluster().getDirectory();
        Path file =
                directory.getGatewayFile(directory.readDeployment().gateways().getFirst());
        String url = "http://" + Json.read(file, GatewayConfiguration.class).metricsAddress() + "/metrics";
        assertThat(RawHttp.sendRequest("GET", url, "", "").body()).contains("interlock_gateway_linked_stations 5.0");
    }

    /** The station link needs no takeover. {@code OwnerTakeoverSimulationTest} asserts how long one takes. */
    private void waitForTakeover(String failedGateway) throws InterruptedException {
        for (int check = 0; check < 200; check++) {
            List<StationLink> links = operator.listLinks().join();
            assertThat(links)
                    .filteredOn(link -> STATION_LINKS.contains(link.station()))
                    .map(StationLink::status)
                    .containsExactly(StationLink.Status.FRESH, StationLink.Status.FRESH);
            if (links.stream()
                    .allMatch(link -> link.status() == StationLink.Status.FRESH
                            && (STATION_LINKS.contains(link.station())
                                    || (link.activeGateway() != null
                                            && !link.activeGateway().equals(failedGateway))))) {
                return;
            }
            Thread.sleep(50);
        }
        throw new AssertionError("no takeover from " + failedGateway + ": "
                + operator.listLinks().join());
    }

    private void assertStationsStayFreshAndOperable() throws InterruptedException {
        for (int check = 0; check < 50; check++) {
            assertThat(operator.listLinks().join()).map(StationLink::status).containsOnly(StationLink.Status.FRESH);
            Thread.sleep(50);
        }
        for (String device : List.of("A.Q0", "F.spare1")) {
            for (Action action : device.equals("A.Q0") ? List.of(OPEN, CLOSE) : List.of(CLOSE, OPEN)) {
                String permitId = obtainPermit(operator, device, action);
                assertOutcome(operator.dispatchPermit(permitId).join(), Outcome.DISPATCHED);
                assertThat(operator.awaitFieldResult(permitId).join().state()).isEqualTo(PermitState.COMPLETED);
            }
        }
    }
}
