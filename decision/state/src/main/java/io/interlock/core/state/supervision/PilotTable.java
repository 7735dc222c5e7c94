package io.interlock.core.state.supervision;

import io.interlock.core.api.Observation;
import io.interlock.core.api.PilotReport;
import io.interlock.core.api.PilotReport.Tally;
import io.interlock.core.api.StationLink;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.table.Transaction;
import java.util.List;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The counters of each station that is or was in shadow mode. */
public final class PilotTable {
    private PSortedMap<String, Counters> countersByStation;
    private long lastObservedSequence;

    /** The stored form. */
    public record Snapshot(List<Counters> stations, long lastObservedSequence) {}

    /** See {@link PilotReport.Row}. */
    public record Counters(String station, long movementCount, Tally operations, Tally possibleTrips, LinkTimes link) {}

    /** The times accumulated up to the log time {@code sampledAtMs}, and the state since then. */
    public record LinkTimes(
            boolean shadow, boolean fresh, long sampledAtMs, long shadowMs, long freshMs, long interruptionCount) {
        LinkTimes addSample(boolean isShadow, StationLink link, long logTimeMs) {
            boolean isFresh = link.status() == StationLink.Status.FRESH;
            long elapsedMs = shadow ? logTimeMs - sampledAtMs : 0;
            // After an outage of the cluster, the readings expired long before the entry that says so.
            long overdueMs = link.ageMs() == null ? 0 : Math.clamp(link.ageMs() - StationLink.MAX_AGE_MS, 0, elapsedMs);
            return new LinkTimes(
                    isShadow,
                    isFresh,
                    logTimeMs,
                    shadowMs + elapsedMs,
                    freshMs + (fresh ? elapsedMs - overdueMs : 0),
                    interruptionCount + ((shadow && fresh && !isFresh) ? 1 : 0));
        }
    }

    PilotTable(Snapshot snapshot) {
        this(TreePMap.empty(), snapshot.lastObservedSequence());
        snapshot.stations().forEach(this::storeCounters);
    }

    private PilotTable(PSortedMap<String, Counters> countersByStation, long lastObservedSequence) {
        this.countersByStation = countersByStation;
        this.lastObservedSequence = lastObservedSequence;
    }

    PilotTable copy() {
        return new PilotTable(countersByStation, lastObservedSequence);
    }

    Snapshot createSnapshot() {
        return new Snapshot(List.copyOf(countersByStation.values()), lastObservedSequence);
    }

    /** Returns the sequence number of the last movement whose observation is logged. */
    public long getLastObservedSequence() {
        return lastObservedSequence;
    }

    public boolean isShadow(String station) {
        Counters counters = countersByStation.get(station);
        return counters != null && counters.link().shadow();
    }

    public boolean hasShadowStations() {
        return countersByStation.values().stream()
                .anyMatch(counters -> counters.link().shadow());
    }

    /** Reports on the stations of {@code links}, which are their current ones. */
    public PilotReport createReport(List<StationLink> links, long logTimeMs) {
        return PilotReport.sumRows(links.stream()
                .filter(link -> countersByStation.get(link.station()) != null)
                .map(link -> {
                    Counters counters = getCounters(link.station());
                    LinkTimes times = counters.link().addSample(true, link, logTimeMs);
                    return new PilotReport.Row(
                            counters.station(),
                            counters.operations(),
                            counters.possibleTrips(),
                            counters.movementCount()
                                    - counters.operations().observedCount()
                                    - counters.possibleTrips().observedCount(),
                            times.shadowMs(),
                            times.freshMs(),
                            times.interruptionCount());
                })
                .toList());
    }

    void sampleLink(StationLink link, boolean isShadow, long logTimeMs) {
        if (isShadow || isShadow(link.station())) {
            Counters counters = getCounters(link.station());
            storeCounters(new Counters(
                    link.station(),
                    counters.movementCount(),
                    counters.operations(),
                    counters.possibleTrips(),
                    counters.link().addSample(isShadow, link, logTimeMs)));
        }
    }

    void countMovement(String station) {
        if (isShadow(station)) {
            Counters counters = getCounters(station);
            storeCounters(new Counters(
                    station,
                    counters.movementCount() + 1,
                    counters.operations(),
                    counters.possibleTrips(),
                    counters.link()));
        }
    }

    public void applyObservations(EntryContent.Observations content, GridModel model, Transaction transaction) {
        lastObservedSequence = content.lastSequence();
        for (Observation observation : content.observations()) {
            Counters counters = getCounters(observation.station());
            Tally tally = Tally.countObservation(observation);
            int device = model.getPoints().findIndex(observation.device());
            boolean isTrip = device != IdIndex.ABSENT
                    && model.isSwitch(device)
                    && MovementTracker.isPossibleTrip(
                            model.getSwitchKind(device), observation.action(), observation.cause());
            storeCounters(new Counters(
                    observation.station(),
                    counters.movementCount(),
                    isTrip ? counters.operations() : counters.operations().addTally(tally),
                    isTrip ? counters.possibleTrips().addTally(tally) : counters.possibleTrips(),
                    counters.link()));
            transaction.emitEvent(observation);
        }
    }

    private Counters getCounters(String station) {
        Counters counters = countersByStation.get(station);
        return counters != null
                ? counters
                : new Counters(station, 0, Tally.ZERO, Tally.ZERO, new LinkTimes(false, false, 0, 0, 0, 0));
    }

    private void storeCounters(Counters counters) {
        countersByStation = countersByStation.plus(counters.station(), counters);
    }
}
