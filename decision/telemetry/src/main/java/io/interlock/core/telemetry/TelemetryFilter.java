package io.interlock.core.telemetry;

import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.CommandReport;
import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.api.telemetry.TelemetryBatch;
import io.interlock.core.api.telemetry.TelemetryResult;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.MovementCursor;
import io.interlock.core.state.log.SkippedRange;
import io.interlock.core.state.supervision.StreamCursorTable;
import io.interlock.core.state.table.CommandProgress;
import io.interlock.core.state.table.StationStream;
import io.interlock.core.state.table.StationStream.Coverage;
import io.interlock.core.state.table.StationTable;
import io.interlock.core.state.table.TrackedPermit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reduces one gateway batch to what may be logged: reports that continue a station's applied stream without a gap, or
 * replace it with a snapshot, less what the other gateway has already delivered.
 */
public final class TelemetryFilter {
    private final InterlockState state;
    private final TelemetryProgress progress;
    private final Set<String> dueSnapshots;
    private final Set<String> polledStations;
    private final Map<String, DeferredSnapshot> deferredSnapshots;
    private final IdIndex stationIds;
    private final StationTable stations;
    private final String gateway;

    private final long logTimeMs;
    private final ReportTrimmer trimmer;
    private final Consumer<EntryContent> sink;
    private final Set<String> snapshotRequests = new LinkedHashSet<>();
    private final List<StationReport> acceptedReports = new ArrayList<>();
    private final List<StreamMerger> updatedMergers = new ArrayList<>();
    private final List<StationReport> sharedReportsWithChanges = new ArrayList<>();
    private final BitSet acceptedStations = new BitSet();
    private final List<String> stationsWithGap = new ArrayList<>();
    private final List<CommandReport> standbyCommands = new ArrayList<>();
    private final List<MovementCursor> movementCursors = new ArrayList<>();
    private final List<SkippedRange> skippedRanges = new ArrayList<>();

    private final BitSet interimStations = new BitSet();
    private Set<String> followedStations = Set.of();

    /** Creates a filter for one batch. {@code sink} must apply each entry to {@code state} before it returns. */
    public TelemetryFilter(
            InterlockState state,
            TelemetryProgress progress,
            String gateway,
            long logTimeMs,
            Consumer<EntryContent> sink) {

        this.state = state;
        this.progress = progress;
        dueSnapshots = progress.getDueSnapshots(gateway);
        polledStations = progress.getPolledStations(gateway);
        deferredSnapshots = progress.getDeferredSnapshots(gateway);
        this.gateway = gateway;

        this.logTimeMs = logTimeMs;
        this.sink = sink;
        stationIds = state.getModel().getStations();
        stations = state.getTables().stations();
        trimmer = new ReportTrimmer(state);
    }

    public TelemetryResult filterBatch(TelemetryBatch batch) {
        followedStations = batch.followedStations();
        for (StationReport report : batch.standbyReports()) {
            if (stationIds.findIndex(report.station()) != IdIndex.ABSENT && trimmer.isWellFormed(report)) {
                StreamMerger merger = progress.getMerger(report.station());
                polledStations.add(report.station());
                merger.addStandbyReport(gateway, report, logTimeMs);
                progress.getTakeoverEvidence(report.station()).addReport(gateway, report, logTimeMs);
                merger.drainCursors(movementCursors);
                progress.addUnloggedReport(gateway, report);
                report.commands().forEach(command -> addStandbyCommand(report, command));
            }
        }
        // In a loop of their own, the cache misses of the lookups overlap.
        int[] reportStations = new int[batch.reports().size()];
        Arrays.setAll(
                reportStations,
                index -> stationIds.findIndex(batch.reports().get(index).station()));
        for (int index = 0; index < reportStations.length; index++) {
            StationReport report = batch.reports().get(index);
            int station = reportStations[index];
            if (station == IdIndex.ABSENT) {
                trimmer.addProblem(report, "it is not in the model");
            } else if (state.getOwnership().findOwner(report.station()) != null) {
                trimmer.addProblem(report, "it has an owning gateway, whose stream alone changes its readings");
            } else if (trimmer.isWellFormed(report)) {
                if (acceptedStations.get(station)) {
                    // A station's second report is judged against the state after its first.
                    emitEntry(List.of(), List.of());
                }
                if (followedStations.contains(report.station())) {
                    addPrivateReport(station, report);
                } else {
                    addSharedReport(station, report);
                }
            }
        }
        if (batch.hasAllLinks()
                || !batch.linksUp().isEmpty()
                || !batch.linksDown().isEmpty()) {
            emitLinkChanges(batch);
        } else {
            emitEntry(List.of(), List.of());
        }
        emitSkippedChanges();
        return new TelemetryResult(
                List.copyOf(snapshotRequests), trimmer.getProblems(), progress.listUnloggedDevices(gateway));
    }

    /**
     * Adds the first result of a command that was sent on the connection of {@code report}. It has no order relative to the
     * followed readings, so an acknowledged command explains no movement, and stays pending for its operating window.
     */
    private void addStandbyCommand(StationReport report, CommandReport command) {
        TrackedPermit tracked = state.getTables().permits().findPermit(command.permitId());
        if (state.getFormatLevel() < CommandProgress.FORMAT_LEVEL
                || tracked == null
                || !tracked.getPermit().state().isInField()
                || !tracked.getPermit().station().equals(report.station())
                || tracked.getDelivery().command().stationEpoch() != report.epoch()) {
            return;
        }
        boolean isNewAcknowledgement = command.status() == CommandStatus.ACKNOWLEDGED && !tracked.acknowledged();
        if (isNewAcknowledgement || command.status() == CommandStatus.NOT_EXECUTED) {
            standbyCommands.add(new CommandReport(
                    command.sequence(),
                    command.permitId(),
                    command.status(),
                    command.detail(),
                    /* isPending= */ isNewAcknowledgement,
                    /* explainsMovement= */ false));
        }
    }

    private void emitLinkChanges(TelemetryBatch batch) {
        Set<String> linksUp = new LinkedHashSet<>(batch.linksUp());
        Stream<String> linksDown = batch.hasAllLinks()
                ? IntStream.range(0, stationIds.size())
                        .mapToObj(stationIds::getId)
                        .filter(station -> !linksUp.contains(station))
                : batch.linksDown().stream();
        List<String> lostLinks = selectByLink(linksDown, true);
        for (String station : lostLinks) {
            // A station may have sent an event to the standby only. A gap in the followed stream shows when it resumes.
            StationStream stream = stations.getStream(stationIds.requireIndex(station));
            if (polledStations.remove(station) && !gateway.equals(stream.activeGateway())) {
                stationsWithGap.add(station);
            }
        }
        emitEntry(selectByLink(linksUp.stream(), false), lostLinks);
    }

    private void addPrivateReport(int station, StationReport report) {
        polledStations.add(report.station());
        StationStream stream = stations.getStream(station);
        boolean hasGap = hasGap(stream, report);
        StreamMerger merger = progress.getMerger(report.station());
        TakeoverEvidence evidence = progress.getTakeoverEvidence(report.station());
        evidence.addReport(gateway, report, logTimeMs);
        boolean mayConfirm = hasGap && evidence.hasReportedSinceWatermark(gateway);
        StationReport accepted = acceptReport(station, stream, merger.addReport(gateway, report, logTimeMs));
        if (accepted != null) {
            // A station may send an event to one connection only, so even a contiguous standby stream can lack it.
            if (merger.takeDiscardedClose(gateway) || hasGap) {
                stationsWithGap.add(report.station());
            }
            merger.markLogged(gateway, accepted, hasGap, logTimeMs);
            updatedMergers.add(merger);
        } else {
            progress.addUnloggedReport(gateway, report);
            if (mayConfirm && addInterimReport(station, stream, report)) {
                stationsWithGap.add(report.station());
            }
        }

        merger.drainCursors(movementCursors);
    }

    /** Returns true if {@code report}, which is too old for a takeover, has confirmed the logged readings. */
    private boolean addInterimReport(int station, StationStream stream, StationReport report) {
        StationReport interim = hasCurrentSnapshot(report)
                ? progress.getTakeoverEvidence(report.station())
                        .createInterimReport(report, findNewerWatermark(stream, report))
                : null;
        if (interim != null) {
            acceptedReports.add(
                    trimmer.trimReport(station, interim, interim.fromSequence(), true, interim.watermark()));
            acceptedStations.set(station);
            interimStations.set(station);
        }
        return interim != null;
    }

    /** Adds a report of the station link, whose stream either gateway can continue. */
    private void addSharedReport(int station, StationReport received) {
        StationStream stream = stations.getStream(station);
        if (!received.changes().isEmpty()) {
            sharedReportsWithChanges.add(received);
        }
        if (!hasGap(stream, received)) {
            deferredSnapshots.remove(received.station());
            acceptReport(station, stream, received);
            return;
        }
        DeferredSnapshot deferred =
                deferredSnapshots.computeIfAbsent(received.station(), absent -> new DeferredSnapshot());
        StationReport report = deferred.appendReport(received);
        boolean hasGap = hasGap(stream, report);
        if (hasGap
                && canOtherGatewayContinue(stream, report)
                && deferred.shouldWait(stream, logTimeMs)
                && !changesPointList(station, report)) {
            if (report.snapshot() != null) {
                dueSnapshots.add(report.station());
            }
        } else if (acceptReport(station, stream, report) != null) {
            deferredSnapshots.remove(report.station());
            if (hasGap) {
                stationsWithGap.add(report.station());
                skippedRanges.add(progress.addBridgedGap(report));
            }
        }
    }

    private static boolean hasGap(StationStream stream, StationReport report) {
        return !stream.hasEpoch(report.epoch()) || report.fromSequence() > stream.sequence();
    }

    /** Call it after the batch's own reports are applied. */
    private void emitSkippedChanges() {
        for (StationReport report : sharedReportsWithChanges) {
            BridgedGap gap = progress.findBridgedGap(report.station());
            if (gap == null || !gap.isAdvancedBy(report)) {
                continue;
            }
            StationReport skipped = gap.drainSkippedChanges(report);
            skippedRanges.add(gap.createRange());
            if (skipped != null) {
                acceptedReports.add(skipped);
            }
        }
        for (StreamMerger merger : updatedMergers) {
            StationReport skipped = merger.drainSkippedChanges(gateway);
            merger.drainCursors(movementCursors);
            if (skipped != null) {
                acceptedReports.add(skipped);
            }
        }
        emitEntry(List.of(), List.of());
    }

    /** Adds the new part of {@code report} to the next entry and returns it, if there is one. */
    private @Nullable StationReport acceptReport(int station, StationStream stream, StationReport report) {
        boolean hasGap = hasGap(stream, report);
        Watermark watermark = findNewerWatermark(stream, report);
        boolean isSameEpoch = stream.hasEpoch(report.epoch());
        // Only a snapshot clears a pending device, and the gateway that reported it may have failed.
        if (report.snapshot() != null
                || (!report.commands().isEmpty() && !stream.pendingDevices().isEmpty())) {
            dueSnapshots.add(report.station());
        }
        boolean usesSnapshot = hasCurrentSnapshot(report)
                && (isSameEpoch ? report.toSequence() >= stream.sequence() : isLaterEpoch(stream, report, watermark));
        if (usesSnapshot) {
            snapshotRequests.remove(report.station());
            dueSnapshots.remove(report.station());
        } else if (hasGap
                || stream.coverage() != Coverage.COMPLETE
                || (report.toSequence() >= stream.sequence() && dueSnapshots.contains(report.station()))
                || changesPointList(station, report)
                || (report.snapshot() != null && !stream.pendingDevices().isEmpty())) {
            snapshotRequests.add(report.station());
        }
        // An interrupted stream takes the changes that a gateway has kept, and stays unknown until a snapshot.
        boolean continuesStream = !hasGap && (report.toSequence() > stream.sequence() || watermark != null);
        if (usesSnapshot || (continuesStream && !canSkipReport(station, stream, report))) {
            // The log may have the first changes of a private stream from the other gateway. The merger adds the rest.
            long startSequence =
                    followedStations.contains(report.station()) ? report.toSequence() : report.fromSequence();
            StationReport accepted = trimmer.trimReport(
                    station, report, hasGap ? startSequence : stream.sequence(), usesSnapshot, watermark);
            acceptedReports.add(accepted);
            acceptedStations.set(station);
            return accepted;
        }
        return null;
    }

    /** Such a snapshot cannot wait in {@link #dueSnapshots}, which the next leader lacks. */
    private boolean changesPointList(int station, StationReport report) {
        return report.snapshot() != null && !trimmer.hasAppliedPoints(station, report.snapshot());
    }

    /** A watermark can end a dispatched command, so a station with one gets them all. */
    private boolean canSkipReport(int station, StationStream stream, StationReport report) {
        return WatermarkThrottle.canSkipReport(report, stream, logTimeMs)
                && state.getTables().permits().getDevicesInField(station).isEmpty();
    }

    private boolean canOtherGatewayContinue(StationStream stream, StationReport report) {
        return stream.coverage() == Coverage.COMPLETE
                && stream.hasEpoch(report.epoch())
                && stream.pendingDevices().isEmpty()
                && stream.gateways().stream().anyMatch(other -> !other.equals(gateway));
    }

    private boolean hasCurrentSnapshot(StationReport report) {
        StationReport.Snapshot snapshot = report.snapshot();
        if (snapshot != null && snapshot.incarnation() != state.getIncarnation()) {
            trimmer.addProblem(
                    report,
                    "its snapshot names incarnation " + snapshot.incarnation() + ", expected "
                            + state.getIncarnation());
            return false;
        }
        return snapshot != null;
    }

    /**
     * Epochs have no order. But an epoch that answered a probe sent after the applied epoch's last data arrived cannot
     * be the earlier one, so adopting it never reverts a reading.
     */
    private boolean isLaterEpoch(StationStream stream, StationReport report, @Nullable Watermark watermark) {
        long lastDataMs = followedStations.contains(report.station())
                ? progress.getTakeoverEvidence(report.station()).getLastDataMs(report.epoch())
                : stream.lastDataMs();
        return stream.coverage() == Coverage.NONE || (watermark != null && watermark.logTimeMs() > lastDataMs);
    }

    private @Nullable Watermark findNewerWatermark(StationStream stream, StationReport report) {
        Watermark watermark = report.watermark();
        if (watermark == null || watermark.term() != state.getTerm()) {
            return null;
        }
        if (watermark.logTimeMs() > logTimeMs) {
            trimmer.addProblem(report, "its watermark is " + (watermark.logTimeMs() - logTimeMs) + " ms in the future");
            return null;
        }
        return isNewerWatermark(stream, watermark, logTimeMs) ? watermark : null;
    }

    static boolean isNewerWatermark(StationStream stream, Watermark watermark, long logTimeMs) {
        Watermark applied = stream.watermark();
        // After an outage that exceeds the jump, a gateway's measurement makes a silent station older, and is the only
        // basis for a deadline that has not already passed.
        boolean isRemeasured = applied != null
                && applied.term() != watermark.term()
                && stream.getAgeMs(logTimeMs) > StationLink.MAX_AGE_MS;
        return applied == null || isRemeasured || watermark.logTimeMs() > applied.logTimeMs();
    }

    private List<String> selectByLink(Stream<String> candidates, boolean isLinked) {
        return candidates
                .filter(stationId -> {
                    int station = stationIds.findIndex(stationId);
                    return station != IdIndex.ABSENT
                            && stations.getStream(station).gateways().contains(gateway) == isLinked;
                })
                .toList();
    }

    private void emitEntry(List<String> linksUp, List<String> linksDown) {
        if (state.getFormatLevel() < StreamCursorTable.FORMAT_LEVEL) {
            movementCursors.clear();
            skippedRanges.clear();
        }
        if (!acceptedReports.isEmpty()
                || !movementCursors.isEmpty()
                || !skippedRanges.isEmpty()
                || !linksUp.isEmpty()
                || !linksDown.isEmpty()
                || !standbyCommands.isEmpty()) {
            sink.accept(new EntryContent.Telemetry(
                    gateway,
                    List.copyOf(acceptedReports),
                    linksUp,
                    linksDown,
                    listActivatedStations(),
                    List.copyOf(stationsWithGap),
                    List.copyOf(standbyCommands),
                    List.copyOf(movementCursors),
                    List.copyOf(skippedRanges)));
            interimStations.clear();
            movementCursors.clear();
            skippedRanges.clear();
            standbyCommands.clear();
            stationsWithGap.clear();
            acceptedReports.clear();
            acceptedStations.clear();
        }
    }

    private List<String> listActivatedStations() {
        if (followedStations.isEmpty()) {
            return List.of();
        }
        return acceptedStations.stream()
                .filter(station -> followedStations.contains(stationIds.getId(station))
                        && !interimStations.get(station)
                        && !gateway.equals(stations.getStream(station).activeGateway()))
                .mapToObj(stationIds::getId)
                .toList();
    }
}
