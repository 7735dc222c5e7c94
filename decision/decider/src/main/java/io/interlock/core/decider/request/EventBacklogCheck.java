package io.interlock.core.decider.request;

import io.interlock.core.api.Permit;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.StationLink;
import io.interlock.core.decider.check.SafetyChecker;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.SectionSet;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.PermitRecord;
import java.util.List;
import java.util.Map;

/** Refuses a dispatch if a change and a change back of an affected section may wait in the event queue of a station. */
record EventBacklogCheck(InterlockState state, SafetyChecker checker, long logTimeMs) {
    /** As at any station, a change in the last {@link StationLink#MAX_AGE_MS} need not be known. */
    List<Reason> checkDispatch(PermitRecord record, Command command) {
        GridModel model = state.getModel();
        Map<String, Long> startsMsByStation = state.getOwnership().getBacklogStartsMs();
        long requiredMs = logTimeMs - StationLink.MAX_AGE_MS;
        if (startsMsByStation.values().stream().allMatch(startMs -> startMs >= requiredMs)
                || record.permit().expiresAtLogTimeMs() - Permit.LIFETIME_MS >= requiredMs
                || command.action().isOpening(model.getSwitchKind(command.device()))) {
            return List.of();
        }
        for (SectionSet sections : List.of(record.affectedSections(), checker.findAffectedSections(command))) {
            for (int section : sections.toArray()) {
                for (int node : model.getSectionNodes(section)) {
                    String station = model.getStations().getId(model.getNodeStation(node));
                    long startMs = startsMsByStation.getOrDefault(station, requiredMs);
                    if (startMs < requiredMs) {
                        return List.of(checker.createReason(
                                ReasonCode.SECTION_CHANGED,
                                command,
                                "%s may have changed since the permit was issued, because the events of station %s are %d ms behind"
                                        .formatted(model.describeSection(section), station, logTimeMs - startMs)));
                    }
                }
            }
        }
        return List.of();
    }
}
