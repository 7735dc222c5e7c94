package io.interlock.systemtests.proxy;

import static io.interlock.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.StationLink;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.deployment.DialedProtocol;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.codec.ModelFiles;
import io.interlock.systemtests.harness.Cli;
import io.interlock.systemtests.harness.ClusterLogReporter;
import io.interlock.systemtests.harness.TestCluster;
import io.interlock.transport.NettyEventLoop;
import io.interlock.transport.NettyNetwork;
import io.interlock.transport.Network;
import io.interlock.transport.PacketCapture;
import io.interlock.transport.PortAllocator;
import io.interlock.transport.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** A {@link ForeignMaster} operates one outstation directly, and an equal one through the proxy of real processes. */
@ExtendWith(ClusterLogReporter.class)
class ProxyInteroperabilityTest {
    @TempDir
    Path directory;

    @Test
    void bothEndsReceiveTheSameThroughTheBackupGatewayAsWithoutIt() throws IOException, InterruptedException {

        ModelDefinition model = SingleMasterOutstation.createNetwork()
                .selectStation("B")
                .addBreaker("B.Q0", "B.1", "B.2", Position.OPEN)
                .buildDefinition();
        try (PortAllocator ports = new PortAllocator();
                NettyEventLoop loop = new NettyEventLoop("rtu")) {
            String address = "127.0.0.1:" + ports.allocatePorts(1);
            Path file = writeConfiguration("A", address);
            try (TestCluster cluster = TestCluster.start(
                    directory,
                    model,
                    options -> options.withExternalStations(DialedProtocol.IEC104, file)
                            .withScadaProxy(true))) {
                var files = cluster.getClusterFile().stationCertificates().get("A");
                var outstation = startOutstation(
                        loop,
                        NettyNetwork.createWithTls(
                                new TlsFiles(files.caCertificate(), files.certificate(), files.privateKey())),
                        address);
                Session session = cluster.openSession("operator1");
                cluster.waitForAllLinks();
                assertProbeRefusesAServedStation(cluster);
                String main = findActiveGateway(session);
                cluster.sendSignal(main, "KILL");
                String backup = waitUntil(
                        () -> findActiveGateway(session), gateway -> gateway != null && !gateway.equals(main));
                String proxyAddress = cluster.getClusterFile()
                        .gateways()
                        .get(backup.equals("g1") ? 0 : 1)
                        .proxyAddresses()
                        .get("A");
                assertThat(session.getSupervision().getPoint("SPARE").join().verified())
                        .isFalse();
                Stream.of(session, cluster.openSession("operator2"))
                        .forEach(signer -> signer.getSupervision()
                                .verifyStation("A", "site test")
                                .join());
                String directAddress = "127.0.0.1:" + ports.allocatePorts(1);
                var directOutstation = startOutstation(loop, NettyNetwork.createPlain(), directAddress);

                try (ForeignMaster direct = new ForeignMaster(directAddress);
                        ForeignMaster proxied = new ForeignMaster(proxyAddress)) {
                    direct.operateStation();
                    proxied.operateStation();
                    assertThat(proxied.received).isEqualTo(direct.received);
                    assertThat(outstation.requests).isEqualTo(directOutstation.requests);
                    proxied.selectClose(19);
                    assertThat(proxied.received.getLast()).contains("negative con: true");
                    assertDecodedByTshark(proxied.socket.getDump());
                }
                directOutstation.listener.cancel();

                assertThat(session.searchDecisions(Map.of("user", "scada"))
                                .join()
                                .decisions())
                        .map(Decision::outcome)
                        .containsExactly(Outcome.REFUSED, Outcome.DISPATCHED, Outcome.DISPATCHED, Outcome.PERMITTED);
                outstation.listener.cancel();
            }
        }
    }

    @Test
    void upRejectsAnExternalStationWithoutPoints() throws IOException {
        ModelFiles.write(
                directory.resolve("model.json"),
                SingleMasterOutstation.createNetwork().buildDefinition());
        Cli.Result result = Cli.runCommand(
                "up",
                "--model",
                directory.resolve("model.json"),
                "--directory",
                directory.resolve("cluster"),
                "--iec104-config",
                writeConfiguration("Z", "127.0.0.1:2404"));
        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.output()).contains("station 'Z'");
        assertThat(directory.resolve("cluster")).doesNotExist();
    }

    private Path writeConfiguration(String station, String address) throws IOException {
        Files.writeString(directory.resolve("rtu.csv"), SingleMasterOutstation.POINT_LIST);
        Path file = directory.resolve("iec104.json");
        Json.write(
                file,
                Map.of(
                        "pointList",
                        "rtu.csv",
                        "stations",
                        List.of(Map.of(
                                "station",
                                station,
                                "address",
                                address,
                                "maxCacheAgeMs",
                                0,
                                "directExecute",
                                true,
                                "relayedTypes",
                                List.of(112)))));
        return file;
    }

    private static void assertProbeRefusesAServedStation(TestCluster cluster) {
        Path gatewayFile = cluster.getDirectory().resolve("g1/gateway.json");
        Cli.Result result = Cli.runCommand(
                "stations", "probe", "A", "--cluster", cluster.getDirectory(), "--gateway-config", gatewayFile);

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.output()).contains("the gateways [g1, g2] serve station 'A'");
    }

    private static String findActiveGateway(Session session) {
        StationLink link = session.listLinks().join().getFirst();
        return link.status() == StationLink.Status.FRESH ? link.activeGateway() : null;
    }

    private static SingleMasterOutstation startOutstation(NettyEventLoop loop, Network network, String address) {
        SingleMasterOutstation outstation = new SingleMasterOutstation(loop, network, address);
        outstation.furtherReplies = List.of("0d01 1400 0500 640000 0000204100", "0101 9400 0900 700000 01");
        return outstation;
    }

    private void assertDecodedByTshark(String dump) throws IOException, InterruptedException {
        String decoded = String.join(
                "\n",
                PacketCapture.writeCapture(directory, 2404, dump.lines().toList())
                        .runTshark("-V"));
        assertThat(decoded)
                .contains("STARTDT con", "C_IC_NA_1", "M_ST_NA_1", "C_CS_NA_1", "C_DC_TA_1", "ActTerm")
                .doesNotContain("Expert Info", "Malformed", "<ERR");
    }
}
