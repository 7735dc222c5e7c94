package io.interlock.systemtests.promises;

import static io.interlock.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelBuilder;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import io.interlock.protocol.http.StationPower;
import io.interlock.systemtests.harness.Cli;
import io.interlock.systemtests.harness.ClusterLogReporter;
import io.interlock.systemtests.harness.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/**
 * A real cluster, in which A speaks IEC 104 and B DNP3, both behind a proxy, and C the station link. Each is a process of its own.
 *
 * <pre>
 * G - A.bus ==L1, L2, L3 (100 MW each)== B.bus ==L4== C.bus - D (150 MW)
 * </pre>
 */
@ExtendWith(ClusterLogReporter.class)
class LoadingPromisesTest {
    private static ModelDefinition createModel() {
        ModelBuilder model = new ModelBuilder();
        for (String station : List.of("A", "B", "C")) {
            model.addStation(new ModelDefinition.Station(station, null));
            model.addNode(new ModelDefinition.Node(station + ".bus", null, station, 132));
        }
        for (String line : List.of("L1", "L2", "L3")) {
            model.addLine(new ModelDefinition.Branch(
                    line, null, List.of(addBay(model, "A", line), addBay(model, "B", line)), 10.0, 100.0, null));
        }
        model.addLine(new ModelDefinition.Branch(
                "L4", null, List.of(addBay(model, "B", "L4"), addBay(model, "C", "L4")), 10.0, 300.0, null));
        model.addSource(new ModelDefinition.Source("G", null, "A.bus", null, false, 500.0));
        model.addLoad(new ModelDefinition.Load("D", null, "C.bus", false, 150.0, null));
        return model.build();
    }

    private static String addBay(ModelBuilder model, String station, String line) {
        String id = station + "." + line;
        model.addNode(new ModelDefinition.Node(id, null, station, 132));
        model.addSwitch(new ModelDefinition.Switch(
                id, null, station, SwitchKind.BREAKER, station + ".bus", id, Position.CLOSED, false));
        return id;
    }

    private static boolean hasPower(Session session, String station, String point, double expectedMw) {
        StationPower.Point reading = session.getStationPower(station).join().points().stream()
                .filter(candidate -> candidate.id().equals(point))
                .findFirst()
                .orElseThrow();
        return reading.powerMw() != null && Math.abs(reading.powerMw() - expectedMw) <= 1.5 * reading.deadbandMw();
    }

    @Test
    void refusesAnOpeningThatOverloadsTheLastLine(@TempDir Path directory) {
        try (TestCluster cluster = TestCluster.start(
                directory,
                createModel(),
                options -> options.withIec104Stations(1)
                        .withDnp3Stations(1)
                        .withScadaProxy(true)
                        .withStationsPerProcess(1))) {
            Session operator = cluster.openSession("operator1", cluster.findLeader());
            assertThat(hasPower(operator, "A", "source:G", -150)).isTrue();
            assertThat(hasPower(operator, "B", "line:L3@B.L3", -50)).isTrue();
            assertThat(hasPower(operator, "C", "load:D", 150)).isTrue();

            Decision first = operator.submitCommand(
                            new Request.Command("first", "A.L1", Action.OPEN, false, null, true))
                    .join();
            assertThat(first.outcome()).as("%s", first.reasons()).isEqualTo(Outcome.DISPATCHED);
            operator.awaitFieldResult(first.permitId()).join();
            waitUntil(
                    () -> hasPower(operator, "A", "line:L3@A.L3", 75) && hasPower(operator, "B", "line:L3@B.L3", -75));

            Decision second = operator.requestPermit("A.L2", Action.OPEN).join();
            assertThat(second.outcome()).isEqualTo(Outcome.REFUSED);
            assertThat(second.reasons()).extracting(Reason::code).containsExactly(ReasonCode.BRANCH_OVERLOAD);
            assertThat(second.reasons().getFirst().message()).contains("line L3 from 75% to 150%");

            cluster.updateField("/power/load%3AD", "{'badQuality': true}");
            waitUntil(() -> !hasPower(operator, "C", "load:D", 150));
            assertThat(Cli.runSuccessfully("stations", "power", "C", "--cluster", directory.resolve("cluster.json")))
                    .containsPattern("load:D +BAD_QUALITY");
        }
    }
}
