package io.interlock.cli.workload;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.client.InterlockClient;
import io.interlock.deployment.AotCache;
import io.interlock.deployment.SingleProcessCluster;
import io.interlock.server.warmup.ProcessWarmUp;
import io.interlock.workload.SimulatorClient;
import io.interlock.workload.operator.Workload;
import io.interlock.workload.operator.WorkloadSettings;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The training run of an {@link AotCache}: a start, a storm and a change of leader. */
@AutoService(Subcommand.class)
@Command(name = AotCache.TRAINING_COMMAND, hidden = true, description = "Run a temporary cluster in this process.")
public final class TrainAotCacheCommand implements Subcommand {
    private static final WorkloadSettings WORKLOAD = new WorkloadSettings(40, 300, 10, 20, 20, 0, 1);
    private static final Duration PHASE_DURATION = Duration.ofSeconds(2);

    @Parameters(paramLabel = "DIRECTORY", description = "A new directory for the cluster.")
    private Path directory;

    @Override
    public Integer call() throws InterruptedException {
        System.setProperty(ProcessWarmUp.DURATION_PROPERTY, "300");
        try (SingleProcessCluster cluster = new SingleProcessCluster(directory);
                InterlockClient client = InterlockClient.connect(cluster.getClusterFile());
                SimulatorClient simulator = new SimulatorClient(cluster.getClusterFile());
                Workload workload =
                        new Workload(WORKLOAD, cluster.getClusterFile(), client, simulator, exchange -> {})) {
            workload.start();
            Thread.sleep(PHASE_DURATION);
            String leaderId = client.openSession(cluster.getClusterFile().getToken("supervisor1"))
                    .getStatus()
                    .join()
                    .leaderId();
            if (leaderId != null) {
                cluster.stopReplica(leaderId);
            }
            Thread.sleep(PHASE_DURATION);
        }
        return 0;
    }
}
