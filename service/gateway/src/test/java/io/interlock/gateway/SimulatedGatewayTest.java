package io.interlock.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.gateway.dnp3.Dnp3Configuration;
import io.interlock.gateway.iec104.Iec104Configuration;
import io.interlock.gateway.owner.OwnerPath;
import io.interlock.replication.storage.SimulatedStorage;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import io.interlock.transport.simulation.SimulatedProcess;
import io.interlock.transport.simulation.SimulatedWorld;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;

/** The fixture of tests that run one gateway, a leader and a follower on a simulated clock and network. */
abstract class SimulatedGatewayTest {
    static final Instant START_TIME = Instant.parse("2027-07-01T12:00:00Z");

    final SimulatedWorld world = new SimulatedWorld(1);
    final SimulatedProcess gatewayProcess = world.startProcess("g1");
    final SimulatedStorage disk = new SimulatedStorage(1);
    final MeterRegistry registry = new SimpleMeterRegistry();
    final FakeLeader leader = startReplica("r1", 1);
    final FakeLeader follower = startReplica("r2", 0);

    @AfterEach
    void assertNoUnhandledException() {
        assertThat(world.getFrameErrors()).isEmpty();
    }

    void startGateway(Iec104Configuration iec104, GatewayConfiguration.Tuning tuning) {
        startGateway(iec104, null, tuning);
    }

    void startGateway(Iec104Configuration iec104, Dnp3Configuration dnp3, GatewayConfiguration.Tuning tuning) {
        Network network = gatewayProcess.createNetwork(new Identity(Identity.Role.GATEWAY, "g1"));
        Gateway unused = new Gateway(
                new GatewayConfiguration(
                        "g1",
                        Path.of("tls"),
                        null,
                        "g1:1",
                        Map.of("r1", "r1:1", "r2", "r2:1"),
                        null,
                        iec104,
                        dnp3,
                        tuning),
                new Gateway.Environment(
                        gatewayProcess,
                        List.of(gatewayProcess),
                        network,
                        network,
                        world.createRandom(),
                        () -> START_TIME.plusNanos(world.getTimeNs()),
                        registry,
                        new OwnerPath.Disk(disk, disk.createExecutor(gatewayProcess))));
    }

    void runForMs(long durationMs) {
        world.runFor(TimeUnit.MILLISECONDS.toNanos(durationMs));
    }

    void runUntil(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, TimeUnit.SECONDS.toNanos(30))).isTrue();
    }

    private FakeLeader startReplica(String id, long term) {
        SimulatedProcess process = world.startProcess(id);
        FakeLeader replica = new FakeLeader(process, term);
        process.createNetwork(new Identity(Identity.Role.REPLICA, id))
                .listen(process, id + ":1", FakeLeader.FRAMING, () -> replica);
        return replica;
    }
}
