package io.interlock.faultharness.cluster;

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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Sends commands through the SCADA proxies of a cluster with generated point lists, and records them. Thread-safe. */
public final class ScadaClient implements AutoCloseable {
    private final ScadaSystem scada;
    private final Recorder recorder;

    public ScadaClient(Path clusterFile, Path modelFile, Path fieldDirectory, Recorder recorder) {
        this.recorder = recorder;
        Map<String, Set<OutstationBehavior>> behaviorsByStation = new HashMap<>();
        Set<String> dnp3Stations = new HashSet<>();
        for (SimulatorConfiguration.HostedStation station : readStations(fieldDirectory.resolve("simulator.json"))) {
            if (station.iec104() != null) {
                behaviorsByStation.put(station.id(), station.iec104().behaviors());
            } else if (station.dnp3() != null) {
                behaviorsByStation.put(station.id(), station.dnp3().behaviors());
                dnp3Stations.add(station.id());
            }
        }
        scada = new ScadaSystem(
                ModelFiles.read(modelFile),
                NettyNetwork.createPlain(),
                Json.read(clusterFile, ClusterFile.class).listProxyAddresses(),
                behaviorsByStation,
                dnp3Stations::contains,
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
        long issueNs = System.nanoTime();
        ScadaMaster.Responses responses = scada.sendCommand(ScadaMaster.Step.valueOf(step), device, isClose, false);
        String confirmation = responses.confirmation().join().name();
        ScadaCommand command = new ScadaCommand(
                responses.requestHex(),
                step,
                issueNs,
                issueNs + responses.queueTimeNs().get(),
                System.nanoTime(),
                confirmation);
        recorder.addObservation(command);
        return command;
    }

    @Override
    public void close() {
        scada.close();
    }

    private static List<SimulatorConfiguration.HostedStation> readStations(Path simulatorFile) {
        return Files.exists(simulatorFile)
                ? Json.read(simulatorFile, SimulatorConfiguration.class).stations()
                : List.of();
    }
}
