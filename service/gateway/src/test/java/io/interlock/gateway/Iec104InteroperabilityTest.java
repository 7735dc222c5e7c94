package io.interlock.gateway;

import static io.interlock.core.testing.Polling.waitUntil;
import static io.interlock.transport.TestPorts.findFreePort;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.model.Action;
import io.interlock.gateway.iec104.Iec104Configuration;
import io.interlock.gateway.iec104.Iec104Station;
import io.interlock.gateway.owner.OwnerPath;
import io.interlock.protocol.gateway.ReplicaToGateway.DeliverCommand;
import io.interlock.replication.storage.SimulatedStorage;
import io.interlock.transport.Cancellable;
import io.interlock.transport.NettyEventLoop;
import io.interlock.transport.NettyNetwork;
import io.interlock.transport.Network;
import io.interlock.transport.PacketCapture;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TimeZone;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openmuc.j60870.ie.IeTime56;

/** Closes a breaker of a j60870 station over TCP, and checks the exchange with j60870 and with Wireshark. */
class Iec104InteroperabilityTest {
    private static final Instant SUMMER_INSTANT = Instant.parse("2027-07-01T12:34:56.789Z");
    private static final ZoneId ZONE = ZoneId.of("Europe/Berlin");

    private final NettyEventLoop loop = new NettyEventLoop("test");
    private final FakeLeader leader = new FakeLeader(loop, 1);
    private final List<String> capturedLines = new CopyOnWriteArrayList<>();
    private Cancellable leaderListener;
    private J60870Station station;
    private Gateway gateway;

    @TempDir
    private Path directory;

    @BeforeEach
    void closeBreaker() throws Exception {
        int stationPort = findFreePort();
        station = new J60870Station(stationPort);
        Network network = NettyNetwork.createPlain();
        String leaderAddress = "127.0.0.1:" + findFreePort();
        leaderListener = network.listen(loop, leaderAddress, FakeLeader.FRAMING, () -> leader);
        var iec104 = new Iec104Configuration(
                Files.writeString(directory.resolve("points.csv"), FakeOutstation.POINT_LIST),
                List.of(Iec104Station.of("A", "127.0.0.1:" + stationPort)
                        .withSettings(Map.of("timeZone", ZONE.getId(), "plaintext", true))
                        .withSettings(FakeOutstation.PROFILE)),
                null,
                null);
        gateway = new Gateway(
                new GatewayConfiguration(
                        "g1", directory, null, "127.0.0.1:0", Map.of("r1", leaderAddress), null, iec104, null, null),
                new Gateway.Environment(
                        loop,
                        List.of(loop),
                        network,
                        new CapturingNetwork(network, capturedLines),
                        new Random(1),
                        () -> SUMMER_INSTANT,
                        new SimpleMeterRegistry(),
                        new OwnerPath.Disk(new SimulatedStorage(1), loop)));
        // Four replies exceed the station's window k, so they need the gateway's acknowledgements.
        waitUntil(() -> leader.getWatermarks("A").size() >= 4);
        leader.sendMessage(new DeliverCommand(
                new FieldCommand(
                        "p1",
                        1,
                        "A",
                        "A.Q0",
                        Action.CLOSE,
                        false,
                        leader.getReports("A").getLast().epoch(),
                        Long.MAX_VALUE),
                null));
        waitUntil(() -> leader.getValues("A.Q0").contains(PointValue.CLOSED));
    }

    @AfterEach
    void stopComponents() {
        gateway.close();
        leaderListener.cancel();
        loop.close();
        station.close();
    }

    @Test
    void exchangesReadingsAndCommandsWithJ60870() {
        assertThat(leader.getValues("A.Q0")).startsWith(PointValue.OPEN).endsWith(PointValue.CLOSED);
        assertThat(leader.getValues("A.Q1")).containsExactly(PointValue.BAD_QUALITY);
        assertThat(leader.getValues("A.VT")).containsExactly(PointValue.LIVE);
        assertThat(leader.getCommandStatuses("A")).containsOnly(CommandStatus.ACKNOWLEDGED);
        assertThat(station.commands).hasSize(2);
        IeTime56 timeTag = (IeTime56) station.commands.getLast()[1];
        assertThat(timeTag.isSummerTime()).isTrue();
        assertThat(timeTag.getTimestamp(2000, TimeZone.getTimeZone(ZONE))).isEqualTo(SUMMER_INSTANT.toEpochMilli());
        assertThat(leader.getReports("A").stream().map(StationReport::epoch).distinct())
                .as("connections")
                .hasSize(1);
    }

    @Test
    void producesTrafficThatTsharkDecodesWithoutErrors() throws Exception {
        PacketCapture capture = PacketCapture.writeCapture(directory, 2404, capturedLines);
        assertThat(capture.runTshark("-Y", "_ws.malformed || _ws.expert || !iec60870_104"))
                .isEmpty();
        assertThat(capture.runTshark(
                        "-Y",
                        "iec60870_asdu.typeid == 59 && iec60870_asdu.causetx == 6",
                        "-Tfields",
                        "-eiec60870_asdu.ioa",
                        "-eiec60870_asdu.dco"))
                .containsExactly("101\t0x82", "101\t0x02");
    }
}
