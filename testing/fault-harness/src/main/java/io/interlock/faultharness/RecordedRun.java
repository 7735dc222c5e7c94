package io.interlock.faultharness;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.faultharness.client.FieldControl;
import io.interlock.faultharness.client.HttpTransport;
import io.interlock.faultharness.client.ServiceClient;
import io.interlock.faultharness.cluster.ProxiedCluster;
import io.interlock.faultharness.cluster.RestorationStorm;
import io.interlock.faultharness.cluster.ScadaClient;
import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.injection.FaultContext;
import io.interlock.faultharness.injection.FaultSchedule;
import io.interlock.faultharness.recording.JsonFiles;
import io.interlock.faultharness.recording.RecordDirectory;
import io.interlock.faultharness.recording.RecordedObservation;
import io.interlock.faultharness.recording.Recorder;
import io.interlock.faultharness.recording.Timing;
import io.interlock.faultharness.workload.AdversarialWorkload;
import io.interlock.faultharness.workload.Targets;
import io.interlock.faultharness.workload.WorkloadContext;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs the workload and a fault schedule against a cluster, and writes everything that the checker needs. */
record RecordedRun(
        RecordDirectory directory,
        long seed,
        int commandRate,
        boolean testsExpiry,
        boolean hasPlannedOutages,
        boolean hasPermitProbes,
        boolean hasLineProbes,
        boolean hasRestoration,
        FaultSchedule schedule,
        PrintWriter progress) {
    /** Disconnectors then travel for about a second, so that circuits are earthed and restored many times. */
    private static final int TRAVEL_TIME_PERCENT = 20;

    /** In a storm, its operators send the configured command rate. */
    private static final int STORM_RANDOM_COMMAND_RATE = 5;

    /** {@code localCluster} is null if the harness did not start the cluster. */
    void recordRun(Path clusterFile, Path fieldDirectory, @Nullable ProxiedCluster localCluster) throws IOException {
        ObjectNode cluster = JsonFiles.readObject(clusterFile);
        try (Recorder recorder = new Recorder(directory, fieldDirectory, System.nanoTime());
                HttpTransport transport = new HttpTransport(cluster, clusterFile);
                ServiceClient client = new ServiceClient(cluster, transport, recorder)) {
            if (!Timing.waitUntil(FaultContext.READY_TIMEOUT, client::isClusterHealthy)) {
                throw new IllegalStateException(
                        "the cluster of " + clusterFile + " did not become ready with all stations fresh");
            }
            client.downloadFile(client.listReplicas().getFirst(), "/v1/model", directory.getModelFile());
            ObjectNode model = JsonFiles.readObject(directory.getModelFile());
            Grid grid = new Grid(model);
            runWorkload(
                    new WorkloadContext(
                            model,
                            grid,
                            new Targets(grid, seed),
                            client,
                            new FieldControl(cluster, transport),
                            recorder,
                            new Random(seed)),
                    clusterFile,
                    fieldDirectory,
                    localCluster);
            if (localCluster == null && Files.exists(directory.getExternalFaultFile())) {
                recordExternalFaults(recorder);
            }
            downloadMovements(client);
            for (String replica : client.listReplicas()) {
                client.downloadFile(replica, "/v1/decision-export", directory.getExportFile(replica));
            }
            if (localCluster != null) {
                client.listReplicas()
                        .forEach(replica -> localCluster.getProcess(replica).terminate());
                client.listReplicas().parallelStream()
                        .map(localCluster::auditReplica)
                        .forEach(recorder::addObservation);
            }
        }
    }

    private void downloadMovements(ServiceClient client) throws IOException {
        String cursor = "";
        for (int pageIndex = 0; pageIndex == 0 || !cursor.isEmpty(); pageIndex++) {
            Path file = directory.getMovementFile(pageIndex);
            Files.createDirectories(file.getParent());
            client.downloadFile(
                    client.listReplicas().getFirst(),
                    "/v1/movements?limit=1000" + (cursor.isEmpty() ? "" : "&cursor=" + cursor),
                    file);
            cursor = Files.exists(file)
                    ? JsonFiles.readObject(file).path("nextCursor").asText("")
                    : "";
        }
    }

    private void recordExternalFaults(Recorder recorder) {
        long offsetNs = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
        JsonFiles.readLines(
                directory.getExternalFaultFile(),
                fault -> recorder.addObservation(new RecordedObservation.ExternalFault(
                        offsetNs
                                + TimeUnit.MILLISECONDS.toNanos(
                                        fault.required("startWallTimeMs").asLong()),
                        offsetNs
                                + TimeUnit.MILLISECONDS.toNanos(
                                        fault.required("healedWallTimeMs").asLong()))));
    }

    private void runWorkload(
            WorkloadContext context, Path clusterFile, Path fieldDirectory, @Nullable ProxiedCluster localCluster) {
        int previousPercent = context.field().getSetting("travelTimePercent");

        // In a storm, a disconnector must still be moving when the readings of its silent station expire.
        context.field().putSetting("travelTimePercent", hasRestoration ? 100 : TRAVEL_TIME_PERCENT);
        try (RestorationStorm storm = hasRestoration ? startStorm(context, clusterFile) : null;
                ScadaClient scada =
                        new ScadaClient(clusterFile, directory.getModelFile(), fieldDirectory, context.recorder());
                AdversarialWorkload workload = new AdversarialWorkload(
                        context, hasRestoration ? STORM_RANDOM_COMMAND_RATE : commandRate, testsExpiry)) {
            workload.startScadaCommands(scada);
            if (storm != null) {
                workload.startSilentStationConflicts();
            }
            if (hasPlannedOutages) {
                workload.startPlannedOutages();
            }
            if (hasPermitProbes) {
                workload.startPermitProbes();
            }
            if (hasLineProbes) {
                workload.startLineProbes();
            }
            progress.println("The workload is running. The record is in " + directory.root());
            schedule.injectFaults(new FaultContext(localCluster, context, workload, new Random(seed)), progress);
        }
        context.field().putSetting("travelTimePercent", previousPercent);
    }

    private RestorationStorm startStorm(WorkloadContext context, Path clusterFile) {
        // The adversarial workload silences one more station.
        context.client()
                .expectSilentStations(RestorationStorm.countSilentStations(
                                context.model().path("stations").size())
                        + 1);
        return new RestorationStorm(clusterFile, commandRate, seed, context.recorder());
    }
}
