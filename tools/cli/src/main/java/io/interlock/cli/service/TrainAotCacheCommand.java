package io.interlock.cli.service;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.client.InterlockClient;
import io.interlock.client.Session;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.deployment.AotCache;
import io.interlock.deployment.SingleProcessCluster;
import io.interlock.server.warmup.ProcessWarmUp;
import io.interlock.server.warmup.WarmUpGrid;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The training run of an {@link AotCache}: a start with its warm-up, telemetry, commands and a restart of the leader. */
@AutoService(Subcommand.class)
@Command(name = AotCache.TRAINING_COMMAND, hidden = true, description = "Run a temporary cluster in this process.")
public final class TrainAotCacheCommand implements Subcommand {

    @Parameters(paramLabel = "DIRECTORY", description = "A new directory for the cluster.")
    private Path directory;

    @Override
    public Integer call() {
        System.setProperty(ProcessWarmUp.DURATION_PROPERTY, "300");
        ModelDefinition model = WarmUpGrid.createModel();
        try (SingleProcessCluster cluster = new SingleProcessCluster(directory, model);
                InterlockClient client = InterlockClient.connect(cluster.getClusterFile())) {
            Session session = client.openSession(cluster.getClusterFile().getToken("operator1"));
            requestPermits(session, model);
            String leaderId = session.getStatus().join().leaderId();
            if (leaderId != null) {
                cluster.restartReplica(leaderId);
            }
            requestPermits(session, model);
        }
        return 0;
    }

    /** A failed request on a busy machine only makes the training less thorough. */
    private static void requestPermits(Session session, ModelDefinition model) {
        CompletableFuture.allOf(model.switches().stream()
                        .map(device -> session.requestPermit(device.id(), Action.OPEN))
                        .toArray(CompletableFuture<?>[]::new))
                .exceptionally(error -> null)
                .join();
    }
}
