package io.interlock.cli.service;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.deployment.AotCache;
import io.interlock.deployment.AotTraining;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Runs the {@link AotTraining}. */
@AutoService(Subcommand.class)
@Command(name = AotCache.TRAINING_COMMAND, hidden = true, description = "Run a temporary cluster in this process.")
public final class TrainAotCacheCommand implements Subcommand {

    @Parameters(paramLabel = "DIRECTORY", description = "A new directory for the cluster.")
    private Path directory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        AotTraining.runTraining(directory);
        return 0;
    }
}
