package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.client.Session;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.Reason;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.WhatIfResult;
import java.util.List;
import java.util.stream.Stream;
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

    private record Review(RuleOverride override, WhatIfResult preview) {}

    @Override
    public Integer call() {
        return printTable(Session::listOverrides, OVERRIDES);
    }

    @Command(name = "show", description = "Print an open override, and what its command would do now.")
    int showOverride(@Parameters(paramLabel = "OVERRIDE") String overrideId) {
        return runWithSession(session -> {
            RuleOverride override = session.listOverrides().join().stream()
                    .filter(other -> other.id().equals(overrideId))
                    .findFirst()
                    .orElseThrow(() -> new InvalidInputException("there is no open override '" + overrideId + "'"));
            WhatIfResult preview = session.previewCommand(new WhatIfRequest(
                            override.device(), override.action(), override.synchronize(), null, false))
                    .join();
            return printResult(new Review(override, preview), review -> formatReview(session, review), true);
        });
    }

    private static Stream<String> formatReview(Session session, Review review) {
        return Stream.concat(
                OVERRIDES.formatRows(List.of(review.override())),
                CheckCommand.formatPreview(
                        session,
                        "Without it, the command would now be "
                                + review.preview().outcome(),
                        review.preview()));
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
