package io.interlock.archive.audit;

import io.interlock.archive.Archive;
import io.interlock.archive.History;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Reading;
import io.interlock.core.api.StationLink;
import io.interlock.core.decider.DecisionVerifier;
import io.interlock.core.model.GridModel;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.LogEntry;
import java.util.ArrayList;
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
        List<Replay> replays = new ArrayList<>();
        HistoryReplayer.replayHistory(archive, history, decision.networkVersion(), (state, entry) -> {
            if (state.getVersion() == decision.networkVersion()) {
                replays.add(captureState(state, entry, decision));
            }
            return state.getVersion() < decision.networkVersion();
        });
        Permit permit = decision.permitId() == null ? null : archive.findResource(Permit.class, decision.permitId());
        return new DecisionExplanation(decision, permit, replays.isEmpty() ? null : replays.getFirst());
    }

    private static Replay captureState(InterlockState state, LogEntry entry, Decision decision) {
        GridModel model = state.getModel();
        int station = model.getStations().findIndex(decision.station());
        Map<String, Reading> readings = new LinkedHashMap<>();
        for (int point = 0; point < model.getPoints().size(); point++) {
            if (model.getPointStation(point) == station) {
                readings.put(model.getPoints().getId(point), state.getTopology().getPublishedReading(point));
            }
        }
        return new Replay(
                DecisionVerifier.canReplayDecision(state, decision),
                DecisionVerifier.findMismatch(state, entry),
                state.getEncodedModel().hash(),
                readings,
                state.getStationLinks().stream()
                        .filter(link -> link.status() != StationLink.Status.FRESH)
                        .toList(),
                state.getOutstandingPermits());
    }
}
