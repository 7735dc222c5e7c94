package io.interlock.cli.service;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.protocol.codec.Json;
import io.interlock.simulator.SimulatorConfiguration;
import io.interlock.simulator.SimulatorProcess;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one process of the field simulator until it is terminated. */
@AutoService(Subcommand.class)
@Command(name = "simulate", description = "Run simulated stations, the physical grid model, or both.")
public final class SimulateCommand implements Subcommand {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "Simulator configuration (JSON).")
    private Path configurationFile;

    @Override
    public Integer call() throws InterruptedException {
        SimulatorConfiguration configuration = Json.read(configurationFile, SimulatorConfiguration.class);
        SimulatorProcess process = SimulatorProcess.start(configuration);
        Runtime.getRuntime().addShutdownHook(new Thread(process::close));
        Thread.currentThread().join();
        return 0;
    }
}
