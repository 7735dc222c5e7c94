package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.client.Session;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.rules.Reason;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists, requests, approves and rejects overrides. */
@AutoService(Subcommand.class)
@Command(name = "override", description = "List, request, approve or reject overrides of a refusal.")
public final class OverrideCommand extends ClientCommand {
    private static final Table<RuleOverride> OVERRIDES = new Table<RuleOverride>()
            .addColumn("OVERRIDE", RuleOverride::id)
            .addColumn("STATE", RuleOverride::state)
            .addColumn("ACTION", override -> override.action().formatCommand(override.synchronize()))
            .addColumn("DEVICE", RuleOverride::device)
            .addColumn(
                    "RULES",
                    override -> override.reasons().stream().map(Reason::code).toList())
            .addColumn("REQUESTED BY", RuleOverride::requestedBy)
            .addColumn("APPROVED BY", RuleOverride::approvedBy)
            .addColumn("JUSTIFICATION", RuleOverride::justification);

    @Override
    public Integer call() {
        return printTable(Session::listOverrides, OVERRIDES);
    }

    @Command(name = "request", description = "Request an override of a refused decision.")
    int requestOverride(@Parameters(paramLabel = "DECISION") String decisionId, @Mixin Justification justification) {
        return printRow(session -> session.requestOverride(decisionId, justification.text), OVERRIDES);
    }

    @Command(
            name = "reject",
            aliases = "withdraw",
            description = "End an unused override: your own, or another user's.")
    int cancelOverride(
            @Parameters(paramLabel = "OVERRIDE") String overrideId,
            @Option(names = "--reason", paramLabel = "TEXT", description = "Shown to the requester.") @Nullable
                    String reason) {
        return printRow(session -> session.cancelOverride(overrideId, reason), OVERRIDES);
    }

    @Command(name = "approve", description = "Approve another user's override, for use with 'submit --override'.")
    int approveOverride(@Parameters(paramLabel = "OVERRIDE") String overrideId) {
        return printRow(session -> session.approveOverride(overrideId), OVERRIDES);
    }
}
