package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Downloads an online backup. */
@AutoService(Subcommand.class)
@Command(
        name = "backup",
        description = "As an administrator, download the state and the decision archive of a running cluster.")
public final class BackupCommand extends ClientCommand {
    @Option(
            names = "--output",
            required = true,
            paramLabel = "FILE",
            description = "The backup file, for 'interlock restore'.")
    private Path file;

    @Override
    public Integer call() {
        return downloadFile(
                file, (session, output) -> session.getAdministration().downloadBackup(output));
    }
}
