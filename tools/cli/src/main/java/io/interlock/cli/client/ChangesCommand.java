package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.core.api.AdminAction;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.ChangePage;
import io.interlock.core.api.ChangePage.EndedChange;
import io.interlock.core.api.ChangeReview;
import io.interlock.core.api.Tokens;
import io.interlock.protocol.codec.AdminActionTexts;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Reviews the proposals of other administrators. */
@AutoService(Subcommand.class)
@Command(name = "changes", description = "List, approve or reject the changes that await a second administrator.")
public final class ChangesCommand extends ClientCommand {
    private static final Table<EndedChange> ENDED_CHANGES = new Table<EndedChange>()
            .addColumn("CHANGE", ended -> ended.change().id())
            .addColumn("TIME", ended -> Instant.ofEpochMilli(ended.wallTimeMs()))
            .addColumn("STATE", ended -> ended.change().state())
            .addColumn("PROPOSED BY", ended -> ended.change().proposedBy())
            .addColumn("DECIDED BY", ended -> ended.change().decidedBy())
            .addColumn("JUSTIFICATION", ended -> ended.change().justification())
            .addColumn(
                    "ACTION",
                    ended -> AdminActionTexts.describeAction(ended.change().action()));

    @Override
    public Integer call() {
        return printTable(
                session -> session.getAdministration().listProposedChanges(),
                new Table<AdminChange>()
                        .addColumn("CHANGE", AdminChange::id)
                        .addColumn("PROPOSED BY", AdminChange::proposedBy)
                        .addColumn("JUSTIFICATION", AdminChange::justification)
                        .addColumn("ACTION", change -> AdminActionTexts.describeAction(change.action())));
    }

    @Command(name = "history", description = "List the ended changes, with who proposed and decided each.")
    int listEndedChanges() {
        return runWithSession(session -> {
            List<EndedChange> changes = new ArrayList<>();
            String cursor = null;
            do {
                ChangePage page =
                        session.getAdministration().listEndedChanges(cursor).join();
                changes.addAll(page.changes());
                cursor = page.nextCursor();
            } while (cursor != null);
            return printResult(changes, ENDED_CHANGES::formatRows, true);
        });
    }

    @Command(name = "show", description = "Print a proposal with its side effects, and each value before and after.")
    int showChange(@Parameters(paramLabel = "CHANGE") String changeId) {
        return printReply(session -> session.getAdministration().reviewChange(changeId), ChangesCommand::formatReview);
    }

    private static Stream<String> formatReview(ChangeReview review) {
        AdminChange change = review.change();
        List<String> lines = new ArrayList<>(TextFormats.formatChange(change).toList());
        lines.add("Justification of %s: %s".formatted(change.proposedBy(), change.justification()));
        review.differences()
                .forEach(difference -> lines.add(
                        "  %s: %s -> %s".formatted(difference.subject(), difference.before(), difference.after())));
        review.sideEffects().forEach(effect -> lines.add("  Side effect: " + effect));
        return lines.stream();
    }

    @Command(name = "approve", description = "Approve and apply another administrator's proposal.")
    int approveChange(@Parameters(paramLabel = "CHANGE") String changeId) {
        return runWithSession(session -> {
            // A random share would make each repetition under one key a different request.
            boolean issuesToken = session.getAdministration().listProposedChanges().join().stream()
                    .anyMatch(proposal ->
                            proposal.id().equals(changeId) && proposal.action() instanceof AdminAction.IssueToken);
            String share = issuesToken ? generateSecret() : null;
            AdminChange change = session.getAdministration()
                    .approveChange(changeId, share == null ? null : Tokens.hashToken(share))
                    .join();
            return share != null
                    ? printResult(new SecretReply(change, share), SecretReply::formatLines, true)
                    : printResult(change, TextFormats::formatChange, true);
        });
    }

    @Command(name = "reject", description = "Reject or withdraw a proposal.")
    int rejectChange(@Parameters(paramLabel = "CHANGE") String changeId) {
        return printReply(session -> session.getAdministration().rejectChange(changeId), TextFormats::formatChange);
    }
}
