package io.interlock.cli.audit;

import io.interlock.archive.audit.AuditReport;
import io.interlock.archive.audit.DecisionExplanation;
import io.interlock.core.ControlCharacters;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Permit;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The text output of the audit commands. */
final class AuditText {
    private AuditText() {}

    static String formatReport(AuditReport report) {
        List<String> lines = new ArrayList<>();
        if (report.lastHash() != null) {
            lines.add(
                    "Hash chain: intact up to network version " + report.lastVersion() + ", hash " + report.lastHash());
            lines.add("Decisions: %d archived, %d replayed, %d outside this replica's history"
                    .formatted(
                            report.decisionCount(),
                            report.replayedDecisionCount(),
                            report.decisionCount()
                                    - report.replayedDecisionCount()
                                    - report.unreplayed().stream()
                                            .mapToLong(AuditReport.DecisionRange::count)
                                            .sum()));
        }
        report.unreplayed()
                .forEach(range -> lines.add("Not replayed under their own rules: %d decisions, %s to %s, %s"
                        .formatted(
                                range.count(),
                                range.firstId(),
                                range.lastId(),
                                describeEvaluator(range.evaluatorVersion()))));
        if (report.pendingEntryCount() > 0) {
            lines.add("Log entries newer than the archive: " + report.pendingEntryCount());
        }
        report.restores().forEach(restore -> lines.add("Restore at " + restore));
        lines.add("Mismatches: " + report.mismatchCount());
        lines.addAll(report.mismatches());
        return joinLines(lines);
    }

    static String formatExplanation(DecisionExplanation explanation) {
        Decision decision = explanation.decision();
        List<String> lines = new ArrayList<>();
        lines.add("%s: %s %s, requested by %s at %s, on network version %d"
                .formatted(
                        decision.outcome(),
                        decision.action().formatCommand(decision.synchronize()),
                        decision.device(),
                        decision.user(),
                        Instant.ofEpochMilli(decision.wallTimeMs()),
                        decision.networkVersion()));
        decision.reasons().forEach(reason -> lines.add("Reason " + reason.code() + ": " + reason.message()));
        if (decision.basis() != null) {
            lines.add(decision.basis().summary());
        }
        decision.notes().forEach(note -> lines.add("Note: " + note));
        if (explanation.permit() != null) {
            lines.add("Last state of its permit: " + formatPermit(explanation.permit()));
        }
        DecisionExplanation.Replay replay = explanation.replay();
        if (replay == null) {
            lines.add("Replay: the decision is outside this replica's history");
            return joinLines(lines);
        }
        lines.add("Replay on model " + replay.modelHash() + ": "
                + Objects.requireNonNullElse(
                        replay.mismatch(),
                        replay.decidedAgain()
                                ? "confirmed"
                                : "not decided again, " + describeEvaluator(decision.evaluatorVersion())));
        replay.readings().entrySet().stream()
                .collect(Collectors.groupingBy(
                        Map.Entry::getValue,
                        TreeMap::new,
                        Collectors.mapping(Map.Entry::getKey, Collectors.joining(", "))))
                .forEach((reading, points) -> lines.add(reading + " in " + decision.station() + ": " + points));
        replay.unknownStations().forEach(link -> lines.add("Station " + link.station() + " was " + link.status()));
        replay.outstandingPermits().forEach(permit -> lines.add("Outstanding: " + formatPermit(permit)));
        return joinLines(lines);
    }

    private static String describeEvaluator(@Nullable Integer version) {
        return version == null
                ? "logged without an evaluator version (release 1.0.0, or an upgrade from it)"
                : "made by evaluator version " + version;
    }

    private static String formatPermit(Permit permit) {
        return "%s %s (%s %s, held by %s) %s"
                .formatted(
                        permit.id(),
                        permit.state(),
                        permit.action().formatCommand(permit.synchronize()),
                        permit.device(),
                        permit.holder(),
                        permit.detail())
                .strip();
    }

    /** Control characters in users' text must not reach the terminal. */
    private static String joinLines(List<String> lines) {
        return lines.stream().map(ControlCharacters::replaceWithSpaces).collect(Collectors.joining("\n"));
    }
}
