package io.interlock.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Request;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.Submission;
import io.interlock.core.model.Action;
import io.interlock.iec104.link.LinkParameters;
import io.interlock.protocol.simulator.ControlMessages;
import io.interlock.simulator.recording.FieldEvent;
import io.interlock.simulator.rtu.OutstationBehavior;
import java.util.HashMap;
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
        "perConnection, 1000, 0, 500",
        "exclusive, 10000, 10000, 11000",
        "shared, 10000, 27000, 28000"
    })
    void believesNoReplyBeforeTheFenceAndTheCacheAgeHavePassed(
            String eventQueue, int maxCacheAgeMs, long minMs, long maxMs) {
        startCluster(1, Map.of("eventQueue", eventQueue, "maxCacheAgeMs", maxCacheAgeMs));
        // For 1.5 s after a standby's first report, the leader waits for the other gateway.
        cluster.runForMs(1_500);
        String failed = getOwner();

        cluster.getGatewayProcess(failed).kill();

        assertThat(waitUntil(() -> !getOwner().equals(failed) && isFresh())).isBetween(minMs, maxMs);
        assertThat(getReading(BREAKER)).isEqualTo(Reading.CLOSED);
        assertThat(describeMovements(BREAKER)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"perConnection, 1000", "exclusive, 1000"})
    void isFreshWithinThreeSecondsOfASilentFailure(String eventQueue, int maxCacheAgeMs) {
        startCluster(1, Map.of("eventQueue", eventQueue, "maxCacheAgeMs", maxCacheAgeMs));
        String failed = getOwner();

        cutGatewayPower(failed);

        assertThat(waitUntil(() -> !getOwner().equals(failed) && isFresh())).isLessThan(3_000);
    }

    /** The standby has listened for only a part of the cache's age. */
    @Test
    void quarantineOfAListeningStandbyStartsWithItsConnection() {
        startCluster(1, Map.of("maxCacheAgeMs", 10_000));
        cluster.dropStationLinks("A", getStandby());
        cluster.runForMs(4_000);
        String failed = getOwner();

        cluster.getGatewayProcess(failed).kill();

        assertThat(waitUntil(() -> !getOwner().equals(failed) && isFresh())).isBetween(6_000L, 8_000L);
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 3000"})
    void ownerKeepsAStationThatIsAsSlowForTheStandby(boolean isSilent, int lagMs) {
        startCluster(1, Map.of("maxCacheAgeMs", 10_000), OutstationBehavior.SHARED_QUEUE);
        var owner = cluster.log.getState().getOwnership().findOwner("A");

        cluster.impairStation("A", isSilent, lagMs);
        cluster.runForMs(6_000);
        cluster.impairStation("A", false, 0);

        assertThat(waitUntil(this::isFresh)).isLessThan(1_000);
        assertThat(cluster.log.getState().getOwnership().findOwner("A")).isEqualTo(owner);
    }

    /** The openings meet every phase of the standby's link tests, which the station never answers. */
    @Test
    void openingAtASilentStationWaitsOnlyBrieflyForTheStandby() {
        startCluster();
        cluster.impairStation("A", true, 0);
        cluster.runForMs(3_000);

        for (int index = 0; index < 30; index++) {
            long startNs = cluster.world.getTimeNs();
            submitCommand(BREAKER, Action.OPEN, false);
            assertThat(cluster.world.getTimeNs() - startNs).isLessThan(MILLISECONDS.toNanos(50));
            cluster.runForMs(70);
        }
    }

    /** The previous owner's close is lost, so the station repeats the trip only after t1, behind the reclose. */
    @Test
    void eventThatASharedQueueRepeatsOutOfOrderLeavesNoPointUnknown() {
        startCluster(1, Map.of("maxCacheAgeMs", 10_000), OutstationBehavior.SHARED_QUEUE);
        String failed = getOwner();
        cluster.world.partition(failed, "A");
        cluster.moveDevice(BREAKER, ControlMessages.Indication.OPEN);
        cluster.runForMs(2_500);
        cluster.moveDevice(BREAKER, ControlMessages.Indication.CLOSED);

        waitUntil(this::isFresh);

        assertThat(getReading(BREAKER)).isEqualTo(Reading.CLOSED);
        assertThat(describeMovements(BREAKER)).containsExactly("OPEN UNCOMMANDED EVENT", "CLOSE UNCOMMANDED EVENT");
    }

    @ParameterizedTest
    @ValueSource(strings = {"full", "failed", "slow"})
    void diskFaultRaisesAnAlarmAndKeepsTheReadings(String fault) {
        startCluster();
        var disk = cluster.getGatewayDisk(getOwner());
        switch (fault) {
            case "full" -> disk.fillDisk();
            case "failed" -> disk.failSyncs();
            default -> disk.setMaxLatencyNs(SECONDS.toNanos(8));
        }

        cluster.moveDevice(BREAKER, ControlMessages.Indication.OPEN);
        cluster.runForMs(3_000);

        assertThat(getReading(BREAKER)).isEqualTo(Reading.OPEN);
        assertThat(findDiskAlarm().elements()).containsExactly(getOwner());
        disk.clearFaults();
        disk.setMaxLatencyNs(1_000);
        waitUntil(() -> findDiskAlarm() == null || findDiskAlarm().elements().isEmpty());
    }

    private Alarm findDiskAlarm() {
        return cluster.log.getState().findAlarm(AlarmCode.GATEWAY_DISK_FAILED, Alarm.NO_STATION);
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
        assertThat(submitCommand("A.PROBE", Action.CLOSE, false).reasons())
                .anySatisfy(reason -> assertThat(reason.message())
                        .contains(
                                "retry when",
                                "may have lost events",
                                "its replies count in 26 s",
                                "maxCacheAgeMs",
                                "eventQueue"));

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

    /** Each gateway closes its connections after 3 s without the leader's messages, and the owner does so first. */
    @Test
    void standbyThatDoesNotHearTheLeaderGetsNoGrant() {
        startCluster(1, Map.of("eventQueue", "exclusive", "maxCacheAgeMs", 10_000));
        cluster.runForMs(2_000);
        var owner = cluster.log.getState().getOwnership().findOwner("A");

        cluster.group.getReplicas().forEach(replica -> cluster.world.block(replica.getId(), owner.gateway()));
        cluster.runForMs(600);
        String standby = owner.gateway().equals("g1") ? "g2" : "g1";
        cluster.group.getReplicas().forEach(replica -> cluster.world.block(replica.getId(), standby));
        cluster.runForMs(5_900);
        cluster.world.heal();
        cluster.runForMs(4_000);

        assertThat(isFresh()).isTrue();
        assertThat(cluster.log.getState().getOwnership().findOwner("A")).isEqualTo(owner);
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
        assertThat(describeMovements("A.SPARE")).containsExactly("CLOSE UNCOMMANDED EVENT", "OPEN UNCOMMANDED EVENT");
    }

    @ParameterizedTest
    @CsvSource({"exclusive, 12000, true", "shared, 8000, true", "shared, 13000, false"})
    void onlyASharedQueueLosesItsConnectionWithoutAQuorum(String eventQueue, long outageMs, boolean keepsStream) {
        startCluster(1, Map.of("eventQueue", eventQueue));
        var stream = cluster.log.getState().getOwnership().findOwner("A").stream();
        cluster.group.getReplicas().forEach(replica -> replica.getProcess().pause());
        cluster.runForMs(5_000);
        cluster.fieldEvents.clear();
        cluster.runForMs(outageMs - 5_000);
        assertThat(cluster.fieldEvents.stream()
                                .filter(event -> event instanceof FieldEvent.EchoSent echo
                                        && echo.station().equals("A"))
                                .count()
                        > 5)
                .isEqualTo(eventQueue.equals("exclusive"));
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

    /** The cache lags by 5 s, which the profile denies. */
    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void lateContradictionOfAnIsolatedOwnerMakesThePointUnknown(int acknowledgementWindow) {
        startCluster(
                1,
                Map.of("maxCacheAgeMs", 0, "link", new LinkParameters(12, acknowledgementWindow, 30, 15, 10, 20)),
                OutstationBehavior.STATION_WIDE_CACHE);
        String replaced = getOwner();
        isolateGateway(replaced);
        cluster.moveDevice("A.Q8", ControlMessages.Indication.CLOSED);
        waitUntil(() -> !getOwner().equals(replaced) && isFresh());

        cluster.world.heal();
        cluster.runForMs(500);

        for (int step = 0; step < 50; step++) {
            assertThat(getReading("A.Q8")).isNotEqualTo(Reading.OPEN);
            cluster.runForMs(100);
        }
        assertThat(getReading("A.Q8")).isEqualTo(Reading.CLOSED);
        assertThat(cluster.log.getState().getOwnership().findOwner("A").contradictions())
                .isEmpty();
    }

    /** The cache lags by 5 s, which the profile denies. */
    @Test
    void movementBeforeTheFenceStaysContradicted() {
        startCluster(1, Map.of("maxCacheAgeMs", 0), OutstationBehavior.SHARED_QUEUE, OutstationBehavior.LAGGING_IMAGE);
        cluster.getGatewayProcess(getOwner()).kill();
        cluster.runForMs(16_000);

        cluster.moveDevice("A.SPARE", ControlMessages.Indication.INTERMEDIATE);
        cluster.runForMs(100);
        cluster.moveDevice("A.SPARE", ControlMessages.Indication.CLOSED);

        for (int step = 0; step < 70; step++) {
            cluster.runForMs(100);
            assertThat(getReading("A.SPARE")).isNotEqualTo(Reading.OPEN);
        }
        assertThat(getReading("A.SPARE")).isEqualTo(Reading.CLOSED);
    }

    /** The station queues the trip for the dead connection, unless that is closed by the fence. */
    @ParameterizedTest
    @ValueSource(ints = {0, 500, 1_000, 1_500})
    void outstationEndsTheConnectionOfAnOwnerWithoutPowerBeforeTheFence(int delayMs) {
        startCluster(
                1,
                Map.of("maxCacheAgeMs", 0, "link", new LinkParameters(12, 2 + delayMs / 500, 30, 15, 10, 20)),
                OutstationBehavior.SHARED_QUEUE);
        cluster.runForMs(delayMs);
        String failed = getOwner();
        cutGatewayPower(failed);
        waitUntil(() -> !getOwner().equals(failed) && isFresh());

        tripAndReclose(5);
        cluster.runForMs(200);

        assertThat(describeMovements(BREAKER)).containsExactly("OPEN UNCOMMANDED EVENT", "CLOSE UNCOMMANDED EVENT");
    }

    @Test
    void defaultEventQueueAttestsNoHandover() {
        Map<String, Object> settings = new HashMap<>(Map.of("singleActiveConnection", true, "maxCacheAgeMs", 3_000));
        settings.put("eventQueue", null);
        startCluster(1, settings);
        String stopped = getOwner();

        cluster.stopGateway(stopped, 5_000);

        assertThat(waitUntil(() -> !getOwner().equals(stopped) && isFresh())).isGreaterThan(3_000);
    }

    /** The cache shows the breaker closed throughout, and only the standby receives the reclose. */
    @Test
    void eventAtTheListeningStandbyEndsAContradiction() {
        startCluster(1, Map.of("maxCacheAgeMs", 700), OutstationBehavior.CACHED_REPLIES);
        cluster.moveDevice(BREAKER, ControlMessages.Indication.OPEN);
        cluster.runForMs(300);
        assertThat(cluster.log.getState().getOwnership().findOwner("A").contradictions())
                .isNotEmpty();
        cluster.getGatewayProcess(getOwner()).pause();

        cluster.moveDevice(BREAKER, ControlMessages.Indication.CLOSED);
        cluster.runForMs(4_000);

        assertThat(getReading(BREAKER)).isEqualTo(Reading.CLOSED);
    }

    /** The stop falls before, between or after a trip and its reclose, which the cache shows 5 s later. */
    @ParameterizedTest
    @CsvSource({
        "0, true",
        "600, true",
        "1200, true",
        "1800, true",
        "2400, true",
        "3500, true",
        "0, false",
        "950, false",
        "1800, false",
        "3500, false"
    })
    void plannedHandoverSkipsTheQuarantineAndBelievesNoCache(int stopDelayMs, boolean isExclusive) {
        startCluster(
                OutstationBehavior.LAGGING_IMAGE,
                isExclusive ? OutstationBehavior.STATION_WIDE_CACHE : OutstationBehavior.PULSE_QUALIFIER);
        cluster.runForMs(isExclusive ? 0 : 1_000);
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

        assertThat(waitUntil(() -> !isFresh())).isLessThanOrEqualTo(StationLink.MAX_AGE_MS);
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
