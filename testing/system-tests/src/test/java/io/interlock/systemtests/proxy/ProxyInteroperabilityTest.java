package io.interlock.systemtests.proxy;

import static io.interlock.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.codec.ModelFiles;
import io.interlock.systemtests.harness.Cli;
import io.interlock.systemtests.harness.ClusterLogReporter;
import io.interlock.systemtests.harness.Programs;
import io.interlock.systemtests.harness.TestCluster;
import io.interlock.transport.Addresses;
import io.interlock.transport.NettyEventLoop;
import io.interlock.transport.NettyNetwork;
import io.interlock.transport.PortAllocator;
import io.interlock.transport.TlsFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.openmuc.j60870.ASdu;
import org.openmuc.j60870.CauseOfTransmission;
import org.openmuc.j60870.ClientConnectionBuilder;
import org.openmuc.j60870.Connection;
import org.openmuc.j60870.ConnectionEventListener;
import org.openmuc.j60870.ie.IeDoubleCommand;
import org.openmuc.j60870.ie.IeDoubleCommand.DoubleCommandState;
import org.openmuc.j60870.ie.IeQualifierOfInterrogation;
import org.openmuc.j60870.ie.IeTime56;

/** OpenMUC's j60870, which shares no code with the proxy, is the SCADA of an external station of real processes. */
@ExtendWith(ClusterLogReporter.class)
class ProxyInteroperabilityTest implements ConnectionEventListener {
    private static final int COMMON_ADDRESS = 5;

    private final List<String> received = new CopyOnWriteArrayList<>();

    @TempDir
    Path directory;

    @Test
    void foreignMasterMonitorsAndSwitchesThroughTheBackupGateway() throws IOException {
        RecordingSocket socket = new RecordingSocket();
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
                    options -> options.withIec104Configuration(file).withScadaProxy(true))) {
                var files = cluster.getClusterFile().stationCertificates().get("A");
                var outstation = new SingleMasterOutstation(
                        loop,
                        NettyNetwork.createWithTls(
                                new TlsFiles(files.caCertificate(), files.certificate(), files.privateKey())),
                        address);
                Session session = cluster.openSession("operator1");
                cluster.waitForAllLinks();
                String main = findActiveGateway(session);
                cluster.sendSignal(main, "KILL");
                String backup = waitUntil(
                        () -> findActiveGateway(session), gateway -> gateway != null && !gateway.equals(main));
                String proxyAddress = cluster.getClusterFile()
                        .gateways()
                        .get(backup.equals("g1") ? 0 : 1)
                        .proxyAddresses()
                        .get("A");
                try (Connection master = new ClientConnectionBuilder(InetAddress.getLoopbackAddress())
                        .setPort(Addresses.parse(proxyAddress).getPort())
                        .setSocketFactory(socket.createFactory())
                        .build()) {
                    operateStation(master);
                }
                assertThat(session.searchDecisions(Map.of("user", "scada"))
                                .join()
                                .decisions())
                        .map(Decision::outcome)
                        .containsExactly(Outcome.DISPATCHED, Outcome.PERMITTED, Outcome.REFUSED);
                outstation.listener.cancel();
            }
        }
        assertDecodedByTshark(socket.getDump());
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

    @Override
    public void newASdu(ASdu asdu) {
        received.add(asdu.getTypeIdentification() + " " + asdu.getCauseOfTransmission()
                + (asdu.isNegativeConfirm() ? " negative" : ""));
    }

    @Override
    public void connectionClosed(IOException cause) {}

    @Override
    public void dataTransferStateChanged(boolean isStopped) {}

    private Path writeConfiguration(String station, String address) throws IOException {
        Files.writeString(directory.resolve("rtu.csv"), SingleMasterOutstation.POINT_LIST);
        Path file = directory.resolve("iec104.json");
        Json.write(
                file,
                Map.of(
                        "pointList",
                        "rtu.csv",
                        "stations",
                        List.of(Map.of("station", station, "address", address, "requireVerified", false))));
        return file;
    }

    private static String findActiveGateway(Session session) {
        return session.listLinks().join().getFirst().activeGateway();
    }

    private void operateStation(Connection master) throws IOException {
        master.startDataTransfer(this);
        master.interrogation(COMMON_ADDRESS, CauseOfTransmission.ACTIVATION, new IeQualifierOfInterrogation(20));
        assertReceived(
                "C_IC_NA_1 ACTIVATION_CON",
                "M_DP_NA_1 INTERROGATED_BY_STATION",
                "M_ST_NA_1 INTERROGATED_BY_STATION",
                "C_IC_NA_1 ACTIVATION_TERMINATION");
        master.synchronizeClocks(COMMON_ADDRESS, new IeTime56(System.currentTimeMillis()));
        assertReceived("C_CS_NA_1 ACTIVATION_CON");
        sendClose(master, 19, true);
        assertReceived("C_DC_NA_1 ACTIVATION_CON negative");
        sendClose(master, 17, true);
        assertReceived("C_DC_NA_1 ACTIVATION_CON");
        sendClose(master, 17, false);
        assertReceived("C_DC_NA_1 ACTIVATION_CON", "M_DP_NA_1 SPONTANEOUS", "C_DC_NA_1 ACTIVATION_TERMINATION");
    }

    private static void sendClose(Connection master, int address, boolean isSelect) throws IOException {
        master.doubleCommand(
                COMMON_ADDRESS,
                CauseOfTransmission.ACTIVATION,
                address,
                new IeDoubleCommand(DoubleCommandState.ON, 0, isSelect));
    }

    private void assertReceived(String... expected) {
        assertThat(waitUntil(() -> List.copyOf(received), asdus -> asdus.size() >= expected.length))
                .containsExactly(expected);
        received.clear();
    }

    private void assertDecodedByTshark(String dump) throws IOException {
        Path text = Files.writeString(directory.resolve("traffic.txt"), dump);
        String capture = directory.resolve("traffic.pcap").toString();
        Cli.runProcess(new ProcessBuilder(
                Programs.requireProgram("text2pcap").toString(), "-D", "-T", "2404,40000", text.toString(), capture));
        String decoded = Cli.runProcess(
                        new ProcessBuilder(Programs.requireProgram("tshark").toString(), "-n", "-r", capture, "-V"))
                .output();
        assertThat(decoded)
                .contains("STARTDT con", "C_IC_NA_1", "M_ST_NA_1", "C_CS_NA_1", "C_DC_NA_1", "ActTerm")
                .doesNotContain("Expert Info", "Malformed", "<ERR");
    }
}
