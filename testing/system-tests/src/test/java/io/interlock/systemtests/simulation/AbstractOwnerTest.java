package io.interlock.systemtests.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Movement;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.Submission;
import io.interlock.core.model.Action;
import io.interlock.protocol.simulator.ControlMessages;
import io.interlock.simulator.rtu.OutstationBehavior;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.io.TempDir;

/** The production processes on a simulated clock, where station A has one owning gateway. */
abstract class AbstractOwnerTest {
    static final String BREAKER = "A.FEEDER";

    @TempDir
    Path directory;

    SimulatedCluster cluster;
    private int requestCount;

    void startCluster(OutstationBehavior... behaviors) {
        startCluster(1, Map.of(), behaviors);
    }

    void startCluster(long seed, Map<String, ?> settings, OutstationBehavior... behaviors) {
        Map<String, Object> allSettings = new HashMap<>(settings);
        allSettings.put("requireVerified", false);
        cluster = new SimulatedCluster(
                seed,
                3,
                RuleModes.DEFAULTS,
                Iec104Field.create(Map.of("A", Set.of(behaviors)), directory.resolve("points.csv"))
                        .withSettings(allSettings));
        cluster.runForMs(1_000);
    }

    StationLink getLink() {
        return cluster.log.getState().getStationLink(0);
    }

    boolean isFresh() {
        return getLink().status() == StationLink.Status.FRESH;
    }

    String getOwner() {
        return cluster.log.getState().getOwnership().findOwner("A").gateway();
    }

    String getStandby() {
        return getOwner().equals("g1") ? "g2" : "g1";
    }

    Reading getReading(String point) {
        return cluster.log.getState().getPointStatus(point).reading();
    }

    /** Returns how long it took. */
    long waitUntil(BooleanSupplier condition) {
        long startNs = cluster.world.getTimeNs();
        assertThat(cluster.world.runUntil(condition, SECONDS.toNanos(60)))
                .as(() -> "the condition; " + getLink())
                .isTrue();
        return TimeUnit.NANOSECONDS.toMillis(cluster.world.getTimeNs() - startNs);
    }

    void isolateGateway(String gateway) {
        cluster.group.getReplicas().forEach(replica -> cluster.world.partition(gateway, replica.getId()));
    }

    void cutGatewayPower(String gateway) {
        cluster.getGatewayProcess(gateway).powerOff();
        cluster.getGatewayDisk(gateway).crash();
    }

    void tripAndReclose(long deadTimeMs) {
        cluster.moveDevice(BREAKER, ControlMessages.Indication.OPEN);
        cluster.runForMs(deadTimeMs);
        cluster.moveDevice(BREAKER, ControlMessages.Indication.CLOSED);
    }

    Decision submitCommand(String device, Action action, boolean dispatch) {
        Request request = new Request.Command("request-" + ++requestCount, device, action, false, null, dispatch);
        return (Decision) cluster.group.awaitResult(
                cluster.group.findLeader().orElseThrow().getService().submitRequest(new Submission("alice", request)));
    }

    Decision dispatchPermit(String permitId) {
        Submission dispatch = new Submission("alice", new Request.Dispatch("dispatch", permitId));
        return (Decision)
                cluster.group.awaitResult(cluster.group.getLeader().getService().submitRequest(dispatch));
    }

    /** Returns the action, cause and certainty of each movement of {@code device}. */
    List<String> describeMovements(String device) {
        return cluster.log.listChanges(Movement.class).stream()
                .filter(movement -> movement.device().equals(device))
                .map(movement -> movement.action() + " " + movement.cause() + " "
                        + movement.source().certainty())
                .toList();
    }
}
