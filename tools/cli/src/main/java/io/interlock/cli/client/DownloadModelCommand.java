package io.interlock.cli.client;

import io.interlock.protocol.codec.ModelFiles;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Downloads a model, so that an administrator can compare it with another. */
@Command(name = "download", description = "Download the active or a proposed model from a running cluster.")
public final class DownloadModelCommand extends ClientCommand {
    @Option(names = "--output", required = true, paramLabel = "FILE", description = "The model file to write.")
    private Path file;

    @Option(names = "--change", paramLabel = "ID", description = "Download the model of this proposal.")
    private @Nullable String changeId;

    @Override
    public Integer call() {
        return runWithSession(session -> {
            ModelFiles.write(
                    file,
                    (changeId == null
                                    ? session.getModel()
                                    : session.getAdministration().getProposedModel(changeId))
                            .join());
            return ExitCode.OK;
        });
    }
}
