package io.interlock.archive.audit;

import static java.util.Objects.requireNonNull;

import io.interlock.archive.Archive;
import io.interlock.archive.History;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Reading;
import io.interlock.core.api.StationLink;
import io.interlock.core.model.GridModel;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateVersion;
import io.interlock.core.state.log.ConcurrentCheck;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An archived decision with the facts behind it.
 *
 * @param permit the last state of the permit that the decision issued or named
 * @param replay null if the history no longer covers the decision
 */
public record DecisionExplanation(
        Decision decision,
        @Nullable Permit permit,
        @Nullable Replay replay) {
    /**
     * The state at the decision's version.
     *
     * @param decidedAgain false if this evaluator did not provably make the decision
     * @param mismatch how deciding again differs from the log, or null
     * @param readings the effective readings in the device's station, by point id
     */
    public record Replay(
            boolean decidedAgain,
            @Nullable String mismatch,
            String modelHash,
            Map<String, Reading> readings,
            List<StationLink> unknownStations,
            List<Permit> outstandingPermits) {}

    public static DecisionExplanation explainDecision(Archive archive, History history, String decisionId) {
        Decision decision = archive.findDecision(decisionId);
        if (decision == null) {
            throw new InvalidInputException("the archive has no decision \"" + decisionId + "\"");
        }
        ReplayVisitor visitor = new ReplayVisitor(decision);
        HistoryReplayer.replayHistory(archive, history, decision.networkVersion(), visitor);
        Permit permit = decision.permitId() == null ? null : archive.findResource(Permit.class, decision.permitId());
        return new DecisionExplanation(decision, permit, visitor.replay);
    }

    /** Follows the history from the version of a decision to its entry. */
    private static final class ReplayVisitor implements HistoryReplayer.Visitor {
        private final Decision decision;
        private final DecisionReplayer decisions = new DecisionReplayer();
        private @Nullable StateVersion checkedVersion;
        private @Nullable Replay replay;

        ReplayVisitor(Decision decision) {
            this.decision = decision;
        }

        @Override
        public boolean visitEntry(InterlockState state, LogEntry entry) {
            if (state.getVersion() < decision.networkVersion()) {
                return true;
            }
            if (state.getVersion() == decision.networkVersion()) {
                checkedVersion = state.publishVersion();
            }
            if (checkedVersion != null
                    && entry.content() instanceof EntryContent.Answer answer
                    && answer.receipt().reply() instanceof Decision logged
                    && logged.decisionId().equals(decision.decisionId())) {
                DecisionReplayer.Result result = requireNonNull(decisions.replayDecision(state, entry));
                state.moveToVersion(checkedVersion);
                replay = captureState(state, result);
                return false;
            }
            decisions.skipEntry(state);
            return checkedVersion != null
                    && state.getVersion() < decision.networkVersion() + ConcurrentCheck.MAX_ENTRY_COUNT;
        }

        @Override
        public void visitEffects(LogEntry entry, Effects effects) {
            decisions.addEffects(entry, effects);
        }
    }

    private static Replay captureState(InterlockState state, DecisionReplayer.Result result) {
        GridModel model = state.getModel();
        int station = model.getStations().findIndex(result.decision().station());
        Map<String, Reading> readings = new LinkedHashMap<>();
        for (int point = 0; point < model.getPoints().size(); point++) {
            if (model.getPointStation(point) == station) {
                readings.put(model.getPoints().getId(point), state.getTopology().getPublishedReading(point));
            }
        }
        return new Replay(
                result.isReplayed(),
                result.mismatch(),
                state.getEncodedModel().hash(),
                readings,
                state.getStationLinks().stream()
                        .filter(link -> link.status() != StationLink.Status.FRESH)
                        .toList(),
                state.getOutstandingPermits());
    }
}
