package io.interlock.systemtests.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Request;
import io.interlock.core.api.StationLink;
import io.interlock.core.model.Action;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.transport.simulation.SimulatedProcess;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One failed gateway, common address or uplink neither blocks an opening nor cuts the SCADA off. */
class OpeningDeliveryTest extends AbstractProxyTest {
    private static final String SECOND_ADDRESS_POLL = "640106..0600.*";

    @ParameterizedTest
    @CsvSource({"true,0", "false,0", "true,100", "false,100"})
    void opensAfterTheLeaderAndTheActiveGatewayCrash(boolean isSingleActive, int delayMs) throws IOException {
        outstation.evictsConnections = isSingleActive;
        startGateways(isSingleActive ? "'singleActiveConnection': true" : "'eventQueue': 'perConnection'");
        closeSpareLocally();
        long term = getState().getTerm();
        gateways.get(getLink().activeGateway()).kill();
        group.getLeader().cutPower();
        group.waitUntil("a new term", () -> getState().getTerm() > term);
        runForMs(delayMs);
        assertOpeningIsExecuted();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 500, 1_000})
    void standbyPollsAtOnceForATakeover(int offsetMs) throws IOException {
        outstation.evictsConnections = false;
        startGateways("'eventQueue': 'perConnection', 'interrogationIntervalMs': 1500");
        runForMs(3_000 + offsetMs);
        String active = getLink().activeGateway();
        outstation.active = outstation.findSession(active);
        outstation.setPosition(1, "02");
        runForMs(100);
        gateways.get(active).kill();
        runForMs(20);
        assertOpeningIsExecuted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void opensBesideASilentCommonAddress(boolean isSingleActive) throws IOException {
        outstation.evictsConnections = isSingleActive;
        addSecondAddress();
        startGateways(isSingleActive ? "'singleActiveConnection': true" : "'eventQueue': 'perConnection'");
        closeSpareLocally();
        outstation.requestInterceptor = request -> request.matches(SECOND_ADDRESS_POLL);
        int startCount = outstation.starts.size();
        runForMs(20_000);
        assertThat(outstation.starts).hasSize(startCount);
        assertThat(getState().getPointStatus("EARTH").reading()).isEqualTo(Reading.BAD_QUALITY);
        outstation.closeConnections();
        runForMs(4_000);
        assertOpeningIsExecuted();
    }

    /** Each reply to a poll contains an event of the overflow point, whose value is {@code isOverflowing}. */
    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void opensWhileTheEventQueueKeepsOverflowing(boolean isOverflowing, boolean isSingleActive) throws IOException {
        outstation.evictsConnections = isSingleActive;
        pointList += "A,event buffer,overflow,5,9,\n";
        startGateways(isSingleActive ? "'singleActiveConnection': true" : "'eventQueue': 'perConnection'");
        closeSpareLocally();
        int startCount = outstation.starts.size();
        outstation.furtherReplies = List.of("0101 0300 0500 090000" + (isOverflowing ? "01" : "00"));
        runForMs(5_000);
        assertThat(outstation.starts).hasSize(startCount);
        assertThat(outstation.active.isClosed).isFalse();
        assertThat(getState().getPointStatus("EARTH").reading() == Reading.OPEN).isEqualTo(!isOverflowing);

        submitRequest("alice", new Request.Command("open", "SPARE", Action.OPEN, false, null, true));
        runForMs(1_000);

        assertThat(outstation.executeCount).isOne();
    }

    @Test
    void broadcastIsAnsweredBesideASilentCommonAddress() throws IOException {
        addSecondAddress();
        startProxy("");
        outstation.requestInterceptor = request -> request.matches(SECOND_ADDRESS_POLL);
        outstation.furtherReplies = List.of();
        runForMs(1_000);
        assertThat(sendRequest("6401 0600 ffff 000000 14")).containsExactly(CONFIRMED, TERMINATED);
        runForMs(20_000);
        assertThat(scada.isClosed).isFalse();
    }

    @Test
    void eventWithoutAQuorumDelaysLaterFramesByOneT2() throws IOException {
        startProxy("");
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        runForMs(2_000);
        outstation.setPosition(2, "01");
        String signal = removeSpaces("0101 0300 0500 640000 01");
        for (int index = 0; index < 60; index++) {
            outstation.active.sendAsdu(signal);
        }
        runForMs(11_000);
        assertThat(scada.received).filteredOn(signal::equals).hasSize(60);
    }

    @ParameterizedTest
    @ValueSource(strings = {"g1", "g2"})
    void returnOfTheQuorumKeepsAConnectionThatStartedWithoutACatalog(String gateway) throws IOException {
        startProxy("");
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        gateways.values().forEach(SimulatedProcess::kill);
        List.of("g1", "g2").forEach(this::startGateway);
        runForMs(12_000);
        scada = connectMaster(gateway);
        runForMs(5_000);
        group.getReplicas().forEach(SimulatedReplica::start);
        runForMs(10_000);
        assertThat(scada.isClosed).isFalse();
        assertThat(getLink().activeGateway()).isEqualTo(gateway);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyAStandbyWithAFastUplinkReplacesASlowOne(boolean isStandbySlow) throws IOException {
        startProxy("");
        String active = getLink().activeGateway();
        String standby = getStandbyGateway();
        List<String> slowGateways = isStandbySlow ? List.of(active, standby) : List.of(active);
        for (int delayMs = 100; delayMs <= 2_300; delayMs += 100) {
            long delayNs = MILLISECONDS.toNanos(delayMs);
            world.setRouteDelay((from, to) -> slowGateways.contains(from) && to.matches("r[1-3]") ? delayNs : 0);
            runForMs(200);
        }
        runForMs(20_000);
        assertThat(outstation.starts).isEqualTo(isStandbySlow ? List.of(active) : List.of(active, standby));
        assertThat(getLink().status()).isEqualTo(isStandbySlow ? StationLink.Status.STALE : StationLink.Status.FRESH);
    }

    /** Moves EARTH to common address 6. */
    private void addSecondAddress() {
        pointList = pointList.replace("EARTH,double,5", "EARTH,double,6");
        outstation.requestInterceptor = request -> {
            boolean isPoll = request.matches(SECOND_ADDRESS_POLL);
            outstation.furtherReplies = isPoll ? List.of("0301 1400 0600 030000 01") : List.of();
            return false;
        };
    }

    private void closeSpareLocally() {
        outstation.setPosition(1, "02");
        runForMs(3_000);
    }

    private void assertOpeningIsExecuted() {
        Decision decision =
                (Decision) submitRequest("alice", new Request.Command("open", "SPARE", Action.OPEN, false, null, true));
        assertThat(decision.reasons()).isEmpty();
        runForMs(1_000);
        assertThat(outstation.executeCount).isOne();
    }
}
