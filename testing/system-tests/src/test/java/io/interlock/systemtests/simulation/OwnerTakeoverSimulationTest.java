package io.interlock.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.model.Action;
import io.interlock.protocol.simulator.ControlMessages;
import io.interlock.simulator.iec104.OutstationBehavior;
import io.interlock.simulator.recording.FieldEvent;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Grants, quarantines and readings, with one owning gateway. */
class OwnerTakeoverSimulationTest extends AbstractOwnerTest {
    @ParameterizedTest
    @CsvSource({
        "exclusive, 0, 0, 500",
        "exclusive, 1000, 1000, 2000",
        "perConnection, 1000, 1000, 2000",
        "exclusive, 10000, 10000, 11000",
        "shared, 10000, 27000, 28000"
    })
    void believesNoReplyBeforeTheFenceAndTheCacheAgeHavePassed(
            String eventQueue, int maxCacheAgeMs, long minMs, long maxMs) {
        startCluster(1, Map.of("eventQueue", eventQueue, "maxCacheAgeMs", maxCacheAgeMs));
        String failed = getOwner();

        cluster.getGatewayProcess(failed).kill();

        assertThat(waitUntil(() -> !getOwner().equals(failed) && isFresh())).isBetween(minMs, maxMs);
        assertThat(getReading(BREAKER)).isEqualTo(Reading.CLOSED);
        assertThat(describeMovements(BREAKER)).isEmpty();
    }

    @Test
    void takeoverVoidsPermitsAndExplainsTheQuarantineButDeliversAnOpening() {
        startCluster(1, Map.of("eventQueue", "shared", "maxCacheAgeMs", 10_000));
        String permitId = submitCommand("A.SPARE", Action.CLOSE, false).permitId();
        cluster.getGatewayProcess(getOwner()).kill();
        cluster.runForMs(100);

        assertThat(submitCommand(BREAKER, Action.OPEN, true).outcome()).isEqualTo(Outcome.DISPATCHED);
        cluster.runForMs(1_000);
        assertThat(cluster.field.getDeviceState(BREAKER).closed()).isFalse();
        assertThat(getReading(BREAKER).isUnknown()).isTrue();
        assertThat(getLink().problems().get(getOwner()))
                .contains("no reply counts for 27 s", "maxCacheAgeMs", "eventQueue");

        waitUntil(this::isFresh);
        Decision dispatch = (Decision) cluster.group.awaitResult(cluster.group
                .getLeader()
                .getService()
                .submitRequest(new Submission("alice", new Request.Dispatch("dispatch", permitId))));
        assertThat(dispatch.outcome()).isEqualTo(Outcome.REFUSED);
        assertThat(cluster.log.listChanges(Permit.class))
                .filteredOn(permit -> permit.id().equals(permitId))
                .last()
                .extracting(Permit::state)
                .isEqualTo(PermitState.VOIDED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"exclusive", "shared"})
    void leaderChangeCausesNoGap(String eventQueue) {
        startCluster(1, Map.of("eventQueue", eventQueue, "maxCacheAgeMs", 10_000));
        long epoch = cluster.log.getState().getOwnership().findOwner("A").epoch();

        cluster.group.getLeader().getProcess().kill();
        tripAndReclose(5);

        for (int step = 0; step < 500; step++) {
            cluster.runForMs(10);
            assertThat(isFresh()).isTrue();
        }
        assertThat(cluster.log.getState().getOwnership().findOwner("A").epoch()).isEqualTo(epoch);
        assertThat(describeMovements(BREAKER)).containsExactly("OPEN UNCOMMANDED EVENT", "CLOSE UNCOMMANDED EVENT");
    }

    /** The replaced owner still polls, and uploads readings from before the breaker opened. */
    @Test
    void lateReadingsOfAReplacedOwnerChangeNothing() {
        startCluster();
        String replaced = getOwner();
        isolateGateway(replaced);
        cluster.moveDevice("A.SPARE", ControlMessages.Indication.CLOSED);
        cluster.runForMs(200);
        cluster.getGatewayProcess(replaced).pause();
        cluster.world.partition(replaced, "A");
        cluster.moveDevice("A.SPARE", ControlMessages.Indication.OPEN);
        waitUntil(() -> !getOwner().equals(replaced) && isFresh());

        cluster.world.heal();
        cluster.getGatewayProcess(replaced).resume();

        for (int step = 0; step < 5_000; step++) {
            cluster.runForMs(1);
            assertThat(getReading("A.SPARE")).isEqualTo(Reading.OPEN);
        }
        assertThat(getOwner()).isNotEqualTo(replaced);
        assertThat(describeMovements("A.SPARE"))
                .containsExactly("CLOSE UNCOMMANDED EVENT", "OPEN UNCOMMANDED INFERRED");
    }

    @ParameterizedTest
    @CsvSource({"exclusive, true", "shared, false"})
    void onlyTheLeaseOfASharedQueueEndsAConnectionWithoutAQuorum(String eventQueue, boolean keepsStream) {
        startCluster(1, Map.of("eventQueue", eventQueue));
        var stream = cluster.log.getState().getOwnership().findOwner("A").stream();
        cluster.group.getReplicas().forEach(replica -> replica.getProcess().pause());
        cluster.runForMs(2_200);
        cluster.fieldEvents.clear();
        cluster.runForMs(10_000);

        assertThat(cluster.fieldEvents.stream()
                        .anyMatch(event -> event instanceof FieldEvent.EchoSent echo
                                && echo.station().equals("A")))
                .isEqualTo(keepsStream);
        cluster.group.getReplicas().forEach(replica -> replica.getProcess().resume());
        cluster.runForMs(3_000);
        waitUntil(this::isFresh);
        assertThat(stream.equals(cluster.log.getState().getOwnership().findOwner("A").stream()))
                .isEqualTo(keepsStream);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neverReadsATripFromTheCacheAfterItsReclose(boolean killsOwner) {
        startCluster(OutstationBehavior.LAGGING_IMAGE, OutstationBehavior.STATION_WIDE_CACHE);
        tripAndReclose(2_000);
        cluster.runForMs(700);
        if (killsOwner) {
            cluster.getGatewayProcess(getOwner()).kill();
        }

        for (int step = 0; step < 1_200; step++) {
            cluster.runForMs(10);
            assertThat(getReading(BREAKER)).isNotEqualTo(Reading.OPEN);
        }
        assertThat(getReading(BREAKER)).isEqualTo(Reading.CLOSED);
        assertThat(describeMovements(BREAKER)).containsExactly("OPEN UNCOMMANDED EVENT", "CLOSE UNCOMMANDED EVENT");
    }

    /** The cache lags by 5 s, which the profile denies. */
    @Test
    void contradictedValueStaysUnknownAfterATakeover() {
        startCluster(1, Map.of("maxCacheAgeMs", 0), OutstationBehavior.STATION_WIDE_CACHE);
        String failed = getOwner();
        cluster.moveDevice("A.Q8", ControlMessages.Indication.CLOSED);
        cluster.runForMs(1_500);
        cluster.getGatewayProcess(failed).kill();
        waitUntil(() -> !getOwner().equals(failed) && isFresh());

        assertThat(getReading("A.Q8")).isEqualTo(Reading.UNCONFIRMED);
        cluster.runForMs(4_000);
        assertThat(getReading("A.Q8")).isEqualTo(Reading.CLOSED);
        assertThat(cluster.log.getState().getOwnership().findOwner("A").contradictions())
                .isEmpty();
    }

    /** The stop falls before, between or after a trip and its reclose, which the cache shows 5 s later. */
    @ParameterizedTest
    @ValueSource(ints = {0, 600, 1_200, 1_800, 2_400, 3_500})
    void plannedHandoverSkipsTheQuarantineAndBelievesNoCache(int stopDelayMs) {
        startCluster(OutstationBehavior.LAGGING_IMAGE, OutstationBehavior.STATION_WIDE_CACHE);
        String stopped = getOwner();
        cluster.world.schedule(MILLISECONDS.toNanos(stopDelayMs), () -> cluster.stopGateway(stopped, 5_000));
        cluster.world.schedule(SECONDS.toNanos(1), () -> cluster.moveDevice(BREAKER, ControlMessages.Indication.OPEN));
        cluster.world.schedule(
                SECONDS.toNanos(3), () -> cluster.moveDevice(BREAKER, ControlMessages.Indication.CLOSED));

        long unknownMs = 0;
        for (int elapsedMs = 0; elapsedMs < 15_000; elapsedMs += 5) {
            cluster.runForMs(5);
            unknownMs += isFresh() ? 0 : 5;
            assertThat(getReading(BREAKER)).isNotEqualTo(Reading.OPEN);
        }

        assertThat(getOwner()).isNotEqualTo(stopped);
        assertThat(unknownMs).isLessThan(200);
        assertThat(getReading(BREAKER)).isEqualTo(Reading.CLOSED);
        assertThat(describeMovements(BREAKER)).containsExactly("OPEN UNCOMMANDED EVENT", "CLOSE UNCOMMANDED EVENT");
    }

    @Test
    void handoverHasAQuarantineIfTheSuccessorHasReconnected() {
        startCluster(OutstationBehavior.STATION_WIDE_CACHE);
        String stopped = getOwner();
        String successor = stopped.equals("g1") ? "g2" : "g1";
        cluster.world.setRouteDelay(
                (from, to) -> to.equals(successor) && !from.equals("A") ? MILLISECONDS.toNanos(300) : 0);
        cluster.stopGateway(stopped, 5_000);
        waitUntil(() -> getOwner().equals(successor));
        assertThat(cluster.log.getState().getOwnership().findOwner("A").handover())
                .isNotNull();

        cluster.dropStationLinks("A", successor);

        assertThat(waitUntil(this::isFresh)).isGreaterThan(5_000);
    }

    @Test
    void restartOfTheOutstationStartsAQuarantine() {
        startCluster(1, Map.of("maxCacheAgeMs", 3_000));
        cluster.restartStation("A", 100);
        waitUntil(() -> !isFresh());

        assertThat(waitUntil(this::isFresh)).isBetween(3_000L, 5_500L);
    }
}
