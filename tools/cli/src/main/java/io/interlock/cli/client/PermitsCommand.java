package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.client.Session;
import io.interlock.core.InvalidInputException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists, shows and releases permits. */
@AutoService(Subcommand.class)
@Command(name = "permits", description = "List the outstanding permits, show one, or release one that is in doubt.")
public final class PermitsCommand extends ClientCommand {
    @Override
    public Integer call() {
        return printTable(Session::listOutstandingPermits, TextFormats.PERMITS);
    }

    @Command(name = "show", description = "Show an outstanding or ended permit.")
    int showPermit(@Parameters(paramLabel = "PERMIT") String permitId) {
        return printRow(session -> session.getPermit(permitId), TextFormats.PERMITS);
    }

    @Command(name = "release", description = "Sign the release of an in-doubt permit. Two users must sign.")
    int releasePermit(
            @Parameters(paramLabel = "PERMIT") String permitId,
            @Option(names = "--drive-disabled", description = "Attest that the device's drive is disabled.")
                    boolean driveDisabled,
            @Mixin Justification justification) {
        if (!driveDisabled) {
            throw new InvalidInputException("a release requires the attestation --drive-disabled");
        }
        return printRow(session -> session.releasePermit(permitId, justification.text), TextFormats.PERMITS);
    }
}
