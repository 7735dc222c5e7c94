package io.interlock.cli.client;

import io.interlock.protocol.codec.FileAccess;
import io.interlock.protocol.codec.Json;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Uploads a model for activation. */
@Command(
        name = "propose",
        description = "Propose a model to a running cluster. A second administrator's approval activates it.")
public final class ProposeModelCommand extends ClientCommand {
    @Parameters(paramLabel = "FILE", description = "The model file.")
    private Path file;

    @Mixin
    private Justification justification;

    @Override
    public Integer call() {
        byte[] content = FileAccess.readBytes(file, Json.MAX_FILE_BYTES);
        return printReply(
                session -> session.getAdministration().proposeModel(content, justification.text),
                TextFormats::formatChange);
    }
}
