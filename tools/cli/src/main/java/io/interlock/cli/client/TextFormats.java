package io.interlock.cli.client;

import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Certainty;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reason;
import io.interlock.core.api.Risk;
import io.interlock.core.api.SectionColor;
import io.interlock.protocol.codec.AdminActionTexts;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The text forms that several commands print. */
final class TextFormats {
    static final Table<Permit> PERMITS = new Table<Permit>()
            .addColumn("PERMIT", Permit::id)
            .addColumn("STATE", Permit::state)
            .addColumn("ACTION", permit -> permit.action().formatCommand(permit.synchronize()))
            .addColumn("DEVICE", Permit::device)
            .addColumn("HOLDER", Permit::holder)
            .addColumn("DETAIL", Permit::detail);

    private TextFormats() {}

    static Stream<String> formatDecision(Decision decision, @Nullable Permit currentPermit) {
        String headline = "%s: %s %s (decision %s at version %d%s)"
                .formatted(
                        decision.outcome(),
                        decision.action().formatCommand(decision.synchronize()),
                        decision.device(),
                        decision.decisionId(),
                        decision.networkVersion(),
                        decision.replayed() ? ", replayed" : "");
        Stream<String> permitLine = Stream.ofNullable(currentPermit)
                .map(permit -> permit.state() == PermitState.ISSUED
                        ? "Permit %s must be dispatched within %d s of its issue."
                                .formatted(permit.id(), Permit.LIFETIME_MS / 1000)
                        : "Permit %s is %s. %s"
                                .formatted(permit.id(), permit.state(), permit.detail())
                                .strip());
        Stream<String> basisLine = Stream.ofNullable(decision.basis()).map(basis -> "  " + basis.summary());
        return Stream.concat(
                formatVerdict(headline, decision.reasons(), decision.notes()), Stream.concat(basisLine, permitLine));
    }

    static Stream<String> formatVerdict(String headline, List<Reason> reasons, List<String> notes) {
        List<String> lines = new ArrayList<>(List.of(headline));
        reasons.forEach(reason -> lines.add(
                "  %s [%s, %s, %s]".formatted(reason.message(), reason.code(), reason.mode(), reason.certainty())));
        notes.forEach(note -> lines.add("  Note: " + note));
        return lines.stream();
    }

    static Stream<String> formatChange(AdminChange change) {
        String headline = "Change %s is %s: %s"
                .formatted(change.id(), change.state(), AdminActionTexts.describeAction(change.action()));
        return change.state() == AdminChange.State.PROPOSED
                ? Stream.of(
                        headline, "A second administrator applies it with: interlock changes approve " + change.id())
                : Stream.of(headline);
    }

    static String formatColor(SectionColor color) {
        return (color.certainty() == Certainty.POSSIBLE ? "possibly " : "") + color.color();
    }

    static Stream<String> formatRisks(List<Risk> risks) {
        return risks.stream().map(risk -> "  Risk: " + risk.message());
    }
}
