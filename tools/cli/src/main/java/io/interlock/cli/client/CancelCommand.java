package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Cancels a permit. */
@AutoService(Subcommand.class)
@Command(name = "cancel", description = "Cancel a permit that has not been dispatched.")
public final class CancelCommand extends ClientCommand {
    @Parameters(paramLabel = "PERMIT", description = "The id of an issued permit.")
    private String permitId;

    @Override
    public Integer call() {
        return printRow(session -> session.cancelPermit(permitId), TextFormats.PERMITS);
    }
}
