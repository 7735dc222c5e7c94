package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.core.api.Request;
import io.interlock.protocol.http.SearchHit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Requests a permit. */
@AutoService(Subcommand.class)
@Command(name = "submit", description = "Request a permit for a command.")
public final class SubmitCommand extends DecidingCommand {
    @Mixin
    private DeviceAction command;

    @Option(names = "--dispatch", description = "Dispatch the permit at once.")
    private boolean dispatch;

    @Override
    public Integer call() {
        return printDecision(session -> session.submitCommand(new Request.Command(
                createRequestId(),
                names.getId(SearchHit.Kind.SWITCH, command.device),
                command.action,
                command.synchronize,
                command.overrideId,
                dispatch)));
    }
}
