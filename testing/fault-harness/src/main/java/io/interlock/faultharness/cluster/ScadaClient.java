package io.interlock.faultharness.cluster;

import static java.util.Objects.requireNonNull;

import io.interlock.client.ClusterFile;
import io.interlock.faultharness.recording.Recorder;
import io.interlock.faultharness.recording.ScadaCommand;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.codec.ModelFiles;
import io.interlock.simulator.SimulatorConfiguration;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.simulator.scada.ScadaMaster;
import io.interlock.simulator.scada.ScadaSystem;
import io.interlock.transport.NettyNetwork;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Sends commands through the SCADA proxies of a cluster with generated point lists, and records them. Thread-safe. */
public final class ScadaClient implements AutoCloseable {
    private final ScadaSystem scada;
    private final Recorder recorder;

    public ScadaClient(Path clusterFile, Path modelFile, Path fieldDirectory, Recorder recorder) {
        this.recorder = recorder;
        scada = new ScadaSystem(
                ModelFiles.read(modelFile),
                NettyNetwork.createPlain(),
                Json.read(clusterFile, ClusterFile.class).listProxyAddresses(),
                readBehaviors(fieldDirectory.resolve("simulator.json")),
                station -> asdu -> {});
    }

    public boolean requiresSelect(String device) {
        return scada.requiresSelect(device);
    }

    public boolean hasDevice(String device) {
        return scada.hasDevice(device);
    }

    /** Blocks until the confirmation, or the end of the connection. */
    public ScadaCommand sendCommand(String step, String device, boolean isClose) {
        long sendNs = System.nanoTime();
        ScadaMaster.Responses responses = scada.sendCommand(ScadaMaster.Step.valueOf(step), device, isClose, false);
        String confirmation = responses.confirmation().join().name();
        ScadaCommand command = new ScadaCommand(responses.requestHex(), step, sendNs, System.nanoTime(), confirmation);
        recorder.addObservation(command);
        return command;
    }

    @Override
    public void close() {
        scada.close();
    }

    private static Map<String, Set<OutstationBehavior>> readBehaviors(Path simulatorFile) {
        if (!Files.exists(simulatorFile)) {
            return Map.of();
        }
        return Json.read(simulatorFile, SimulatorConfiguration.class).stations().stream()
                .filter(station -> station.iec104() != null)
                .collect(Collectors.toMap(
                        SimulatorConfiguration.HostedStation::id,
                        station -> requireNonNull(station.iec104()).behaviors()));
    }
}
