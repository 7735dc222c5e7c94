package io.interlock.cli.model;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.cli.client.DownloadModelCommand;
import io.interlock.cli.client.ProposeModelCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Groups the commands for network models. */
@AutoService(Subcommand.class)
@Command(
        name = "model",
        description = "Generate, import, validate and compare network models.",
        subcommands = {
            GenerateCommand.class,
            ImportCommand.class,
            ValidateCommand.class,
            DiffCommand.class,
            ProposeModelCommand.class,
            DownloadModelCommand.class
        })
public final class ModelCommand implements Subcommand {
    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() {
        throw new ParameterException(spec.commandLine(), "Missing required subcommand");
    }
}
