package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.core.api.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Uses a permit. */
@AutoService(Subcommand.class)
@Command(name = "dispatch", description = "Check a permit again and send its command to the field.")
public final class DispatchCommand extends DecidingCommand {
    @Parameters(paramLabel = "PERMIT", description = "The id of an issued permit.")
    private String permitId;

    @Override
    public Integer call() {
        return printDecision(session -> session.dispatchPermit(new Request.Dispatch(createRequestId(), permitId)));
    }
}
