package io.interlock.core.state.supervision;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.LastKnownValue;
import io.interlock.core.api.Movement;
import io.interlock.core.api.PointVerification;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Tag;
import io.interlock.core.api.telemetry.RelayedCommand;
import io.interlock.core.api.telemetry.StationSetup;
import io.interlock.core.format.SinceLevel;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.RecentTrips;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.log.AlarmChange;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.MovementCursor;
import io.interlock.core.state.log.SkippedRange;
import io.interlock.core.state.log.StationFindings;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.RecloseWindows;
import io.interlock.core.state.table.StationStream;
import io.interlock.core.state.table.Transaction;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The tables of this package. They exist from format level {@link #FORMAT_LEVEL}. */
public final class Supervision {
    /** The first format level whose snapshots store the {@link RecentTrips}. */
    private static final int RECENT_TRIPS_LEVEL = 4;

    /** From this format level on, the active gateway decides on shadow mode, and a single signature replaces no verification. */
    private static final int COMMISSIONING_LEVEL = 4;

    public static final int FORMAT_LEVEL = 2;

    PSortedMap<String, AddressEvidence> evidence;
    PSortedMap<String, List<AwaitedCommand>> commands;
    final PilotTable pilot;
    PointHistoryTable points;
    long movementRateLimitMs;
    private final AlarmTable alarms;
    private final StreamCursorTable streamCursors;
    private PSortedMap<String, StationFindings> findings;
    private PSortedMap<String, RelayCursor> relayCursors;
    private Set<String> proxyUsers;

    /** The origin of the last logged report of a relayed command at {@code station}. */
    public record RelayCursor(String station, long runId, long sequence) {}

    /** The stored form. */
    public record Snapshot(
            List<Alarm> alarms,
            List<PointHistory> points,
            long movementRateLimitMs,
            List<AddressEvidence> evidence,
            List<AwaitedCommand> commands,
            List<StationFindings> findings,
            PilotTable.Snapshot pilot,
            @SinceLevel(value = 4, omittable = true) List<RelayCursor> relayCursors,
            @SinceLevel(value = 4, omittable = true) List<MovementCursor> movementCursors,
            @SinceLevel(value = 4, omittable = true) List<SkippedRange> skippedRanges) {
        public static final Snapshot EMPTY = new Snapshot(
                List.of(),
                List.of(),
                0,
                List.of(),
                List.of(),
                List.of(),
                new PilotTable.Snapshot(List.of(), 0),
                List.of(),
                List.of(),
                List.of());
    }

    public Supervision(Snapshot snapshot, GridModel model) {
        alarms = new AlarmTable(snapshot.alarms());
        points = PointHistoryTable.loadTable(model, snapshot.points());
        movementRateLimitMs = snapshot.movementRateLimitMs();
        pilot = new PilotTable(snapshot.pilot());
        streamCursors = new StreamCursorTable(snapshot.movementCursors(), snapshot.skippedRanges());
        evidence = TreePMap.empty();
        commands = TreePMap.from(snapshot.commands().stream().collect(Collectors.groupingBy(AwaitedCommand::station)));
        findings = TreePMap.empty();
        relayCursors = TreePMap.empty();
        snapshot.relayCursors().forEach(cursor -> relayCursors = relayCursors.plus(cursor.station(), cursor));
        snapshot.evidence().forEach(value -> evidence = evidence.plus(value.station(), value));
        storeFindings(snapshot.findings());
        proxyUsers = collectProxyUsers(evidence);
    }

    private Supervision(Supervision original) {
        alarms = original.alarms.copy();
        points = original.points.copy();
        movementRateLimitMs = original.movementRateLimitMs;
        pilot = original.pilot.copy();
        streamCursors = new StreamCursorTable(original.streamCursors);
        evidence = original.evidence;
        commands = original.commands;
        findings = original.findings;
        relayCursors = original.relayCursors;
        proxyUsers = original.proxyUsers;
    }

    public Supervision copy() {
        return new Supervision(this);
    }

    public Snapshot createSnapshot() {
        return new Snapshot(
                alarms.getListedAlarms(),
                points.getHistories(),
                movementRateLimitMs,
                List.copyOf(evidence.values()),
                commands.values().stream().flatMap(List::stream).toList(),
                List.copyOf(findings.values()),
                pilot.createSnapshot(),
                List.copyOf(relayCursors.values()),
                streamCursors.listCursors(),
                streamCursors.listRanges());
    }

    public AlarmTable getAlarms() {
        return alarms;
    }

    public StreamCursorTable getStreamCursors() {
        return streamCursors;
    }

    public PilotTable getPilot() {
        return pilot;
    }

    public @Nullable Movement findLastMovement(int device) {
        return points.getHistory(device).lastMovement();
    }

    /** Returns the last movement of {@code device} if the rate limit has kept it from the archive so far, or else null. */
    public @Nullable Movement findUnarchivedMovement(int device) {
        return points.getHistory(device).findUnarchivedMovement();
    }

    /** Returns the last known value that was reported for {@code point}, however old. */
    public @Nullable Reading findKnownValue(int point, NetworkTables tables) {
        Reading reported = tables.stations().getReported(point);
        return reported.isUnknown() ? points.getHistory(point).lastKnown() : reported;
    }

    /** Returns the value that preceded the unknown one which {@code point} had after the previous entry. */
    public @Nullable Reading findValueBeforeUnknown(int point) {
        return points.getHistory(point).lastKnown();
    }

    /** Returns null if the effective reading of {@code point} is known, or never was. */
    public @Nullable LastKnownValue findLastKnownValue(int point, NetworkTables tables, long logTimeMs) {
        Reading value =
                tables.grid().getTopology().getReading(point).isUnknown() ? findKnownValue(point, tables) : null;
        if (value == null) {
            return null;
        }
        if (value == tables.stations().getReported(point)) {
            int station = tables.grid().getModel().getPointStation(point);
            return new LastKnownValue(
                    value, tables.stations().getLink(station, logTimeMs).ageMs());
        }
        Long knownAtMs = points.getHistory(point).lastKnownLogTimeMs();
        return new LastKnownValue(value, knownAtMs == null ? null : logTimeMs - knownAtMs);
    }

    public StationFindings getFindings(String station) {
        return requireNonNullElse(findings.get(station), StationFindings.ofGateways(station, List.of()));
    }

    public AddressEvidence getEvidence(String station) {
        return requireNonNullElse(
                evidence.get(station), new AddressEvidence(station, Map.of(), Map.of(), List.of(), List.of()));
    }

    /** Returns the stations for which {@code gateway} has declared a setup. */
    public List<String> listDeclaredStations(String gateway) {
        return evidence.values().stream()
                .filter(value -> value.setups().containsKey(gateway))
                .map(AddressEvidence::station)
                .toList();
    }

    /** Returns whether a gateway uses the account {@code name} for a SCADA proxy. */
    public boolean isProxyUser(String name) {
        return proxyUsers.contains(name);
    }

    private static Set<String> collectProxyUsers(Map<String, AddressEvidence> evidence) {
        return evidence.values().stream()
                .flatMap(value -> value.setups().values().stream())
                .flatMap(setup -> Stream.ofNullable(setup.proxyUser()))
                .collect(Collectors.toUnmodifiableSet());
    }

    /** {@code station} must be in the model. */
    public Commissioning getCommissioning(String station, NetworkTables tables) {
        return getCommissioning(station, tables, COMMISSIONING_LEVEL);
    }

    private Commissioning getCommissioning(String station, NetworkTables tables, int formatLevel) {
        StationStream stream = tables.stations()
                .getStream(tables.grid().getModel().getStations().requireIndex(station));
        return new Commissioning(
                getEvidence(station),
                stream.gateways(),
                formatLevel >= COMMISSIONING_LEVEL ? stream.activeGateway() : null);
    }

    public List<AwaitedCommand> getAwaitedCommands(String station, long logTimeMs) {
        List<AwaitedCommand> stored = commands.get(station);
        return stored == null
                ? List.of()
                : stored.stream()
                        .filter(command -> logTimeMs <= command.deadlineMs() + command.extensionMs())
                        .toList();
    }

    void setAwaitedCommands(String station, List<AwaitedCommand> awaited) {
        commands = awaited.isEmpty() ? commands.minus(station) : commands.plus(station, List.copyOf(awaited));
    }

    public void applyFindings(EntryContent.Findings content, NetworkTables tables, Transaction transaction) {
        storeFindings(content.stations());
        content.alarms().forEach(transaction::changeAlarm);
        SettledSwitches settled = new SettledSwitches(this, tables, transaction.getLogTimeMs());
        content.settledSwitches().forEach(id -> settled.settleSwitch(id, transaction));
    }

    /** Records that {@code hold} was placed on a section that is dead, or reads dead although it {@code reachesSource}. */
    public void addDeadHold(Tag hold, boolean reachesSource) {
        List<String> deadHolds = reachesSource ? List.of() : List.of(hold.id());
        List<String> deadSourceSubjects = reachesSource ? List.of(hold.id()) : List.of();
        hold.stations()
                .forEach(station -> findings =
                        findings.plus(station, getFindings(station).withAddedBaselines(deadHolds, deadSourceSubjects)));
    }

    private void storeFindings(List<StationFindings> changed) {
        changed.forEach(value -> findings = findings.plus(value.station(), value));
    }

    /** Returns the evidence of the stations that have unconfirmed events. */
    public List<AddressEvidence> listUnconfirmedEvidence() {
        return evidence.values().stream()
                .filter(value -> !value.unconfirmedEvents().isEmpty())
                .toList();
    }

    public void storeUnconfirmedEvents(EntryContent.UnconfirmedEvents content) {
        content.eventsByStation()
                .forEach((station, events) ->
                        evidence = evidence.plus(station, getEvidence(station).withUnconfirmedEvents(events)));
    }

    public void applySetups(EntryContent.Setups content, NetworkTables tables, Transaction transaction) {

        for (StationSetup setup : content.setups()) {
            replaceEvidence(getEvidence(setup.station()).withSetup(content.gateway(), setup), tables, transaction);
        }
        for (String station : content.removedStations()) {
            replaceEvidence(getEvidence(station).withSetup(content.gateway(), null), tables, transaction);
        }
        proxyUsers = collectProxyUsers(evidence);
        // A command that was sent to the previous addresses proves nothing about the new ones.
        AddressMonitor addresses = new AddressMonitor(this, tables, transaction);
        content.setups().forEach(setup -> addresses.preventVerification(setup.station(), null));
    }

    /** Returns whether {@code command} repeats a report that is already logged. */
    public boolean isRelayLogged(RelayedCommand command) {
        RelayCursor cursor = relayCursors.get(command.station());
        RelayedCommand.Origin origin = command.origin();
        return cursor != null
                && origin != null
                && cursor.runId() == origin.runId()
                && cursor.sequence() >= origin.sequence();
    }

    public void applyRelay(RelayedCommand command, NetworkTables tables, Transaction transaction) {
        RelayedCommand.Origin origin = command.origin();
        if (origin != null) {
            relayCursors = relayCursors.plus(
                    command.station(), new RelayCursor(command.station(), origin.runId(), origin.sequence()));
        }
        new AddressMonitor(this, tables, transaction).trackRelay(command);
    }

    /** Stores those of {@code verifications} that differ from the current ones, for the current rows of {@code station}. */
    public void applyVerifications(
            String station, List<PointVerification> verifications, NetworkTables tables, Transaction transaction) {
        Commissioning commissioning = getCommissioning(station, tables);
        Map<String, AddressEvidence.Attestation> attestations = new HashMap<>();
        for (PointVerification point : verifications) {
            Long rowHash = commissioning.findRowHash(point.id());
            if (rowHash != null && !point.equals(commissioning.getVerification(point.id()))) {
                AddressEvidence.Attestation previous =
                        getEvidence(station).attestations().get(point.id());
                // The previous verification holds again if the suspicion is withdrawn before the second signature.
                boolean isFirstSignature = transaction.getFormatLevel() >= COMMISSIONING_LEVEL
                        && !point.verified()
                        && !point.signedBy().isEmpty();
                attestations.put(
                        point.id(),
                        isFirstSignature && previous != null && previous.verified() && previous.rowHash() == rowHash
                                ? previous.withPendingSigners(point.signedBy())
                                : new AddressEvidence.Attestation(
                                        rowHash, point.verified(), point.signedBy(), List.of()));
            }
        }
        replaceEvidence(getEvidence(station).withAttestations(attestations), tables, transaction);
    }

    /**
     * Moves the histories of points to the indices of {@code next}, whose model {@code transaction} has activated.
     *
     * @param base the tables of any version under the previous model, or null
     * @param migratedBase {@code base} after this method, or null
     */
    public void migratePoints(
            @Nullable Supervision base,
            @Nullable Supervision migratedBase,
            NetworkTables next,
            Transaction transaction) {
        PointHistoryTable previous = points;
        points = migratedBase == null
                ? PointHistoryTable.loadTable(next.grid().getModel(), List.of())
                : migratedBase.points.copy();
        points.migrateChanges(
                previous,
                base == null ? null : base.points,
                next,
                requireNonNull(transaction.findMigration()),
                transaction);
        streamCursors.retainElements(next.grid().getModel());
    }

    /** Applies the consequences of what {@code transaction} has done to {@code tables}. */
    public void finishTransaction(
            NetworkTables tables, boolean isModelChanged, Supplier<String> alarmIdSupplier, Transaction transaction) {
        GridModel model = tables.grid().getModel();
        if (isModelChanged) {

            VerificationMigration.endMovedVerifications(this, tables, transaction);
            commands.values().stream()
                    .flatMap(List::stream)
                    .filter(command -> model.getPoints().findIndex(command.device()) == IdIndex.ABSENT)
                    .forEach(command -> commands = commands.minus(command.station()));
        }
        if (!transaction.getEvents().isEmpty()
                || !transaction.getReportedChanges().isEmpty()) {
            IntList trippedBreakers = new MovementTracker(this, tables, transaction).trackTransaction();
            if (transaction.getFormatLevel() >= RECENT_TRIPS_LEVEL) {
                trippedBreakers.forEach(breaker -> addRecentTrip(breaker, tables, transaction));
            }
        }
        if (transaction.getFormatLevel() < RecloseWindows.FORMAT_LEVEL) {
            // These levels keep no trip for an overdue disconnector.
            RecentTrips trips = tables.grid().getTopology().getRecentTrips();
            trips.removeTripsUpTo(trips.getOldestDispatchVersion(OutstandingCommand.Phase.DISPATCHED));
        }
        alarms.applyChanges(model, alarmIdSupplier, transaction);
        if (isModelChanged) {
            alarms.retainStations(model, transaction);
            if (transaction.getFormatLevel() >= Alarm.LIFE_CYCLE_LEVEL) {
                findings.values().stream()
                        .map(StationFindings::station)
                        .filter(station -> !station.equals(Alarm.NO_STATION)
                                && model.getStations().findIndex(station) == IdIndex.ABSENT)
                        .forEach(station -> findings = findings.minus(station));
            }
        }
    }

    /** Stores and publishes {@code next}, and withdraws WRONG_DEVICE_MOVED for the points that it no longer suspects. */
    void replaceEvidence(AddressEvidence next, NetworkTables tables, Transaction transaction) {
        String station = next.station();
        AddressEvidence previous = getEvidence(station);
        if (next.equals(previous)) {
            return;
        }
        evidence = evidence.plus(station, next);
        List<String> released = previous.suspicions().stream()
                .map(AddressEvidence.Suspicion::point)
                .filter(point -> !next.isSuspected(point))
                .toList();
        if (!released.isEmpty()) {
            transaction.changeAlarm(
                    AlarmChange.createWithdrawal(AlarmCode.WRONG_DEVICE_MOVED, station, released, List.of()));
        }
        GridModel model = tables.grid().getModel();
        if (model.getStations().findIndex(station) != IdIndex.ABSENT) {
            publishProgress(station, tables, transaction);
            samplePilotLink(station, tables, transaction);
        }
    }

    /** A takeover changes the mode of {@code station} if its gateways disagree on it. */
    void applyLinkChange(String station, NetworkTables tables, Transaction transaction) {
        boolean wasShadow = pilot.isShadow(station);
        samplePilotLink(station, tables, transaction);
        if (transaction.getFormatLevel() >= COMMISSIONING_LEVEL && pilot.isShadow(station) != wasShadow) {
            publishProgress(station, tables, transaction);
        }
    }

    private void publishProgress(String station, NetworkTables tables, Transaction transaction) {
        transaction.emitEvent(getCommissioning(station, tables, transaction.getFormatLevel())
                .getProgress(tables.grid().getModel())
                .withoutPoints());
    }

    private void samplePilotLink(String station, NetworkTables tables, Transaction transaction) {
        int index = tables.grid().getModel().getStations().findIndex(station);
        if (index != IdIndex.ABSENT && evidence.get(station) != null) {
            long logTimeMs = transaction.getLogTimeMs();
            pilot.sampleLink(
                    tables.stations().getLink(index, logTimeMs),
                    getCommissioning(station, tables, transaction.getFormatLevel())
                            .isShadow(),
                    logTimeMs);
        }
    }

    private static void addRecentTrip(int breaker, NetworkTables tables, Transaction transaction) {
        tables.grid().getTopology().getRecentTrips().addTrip(new RecentTrips.Trip(breaker, transaction.getVersion()));
        tables.recloseWindows().startWindow(breaker, transaction);
        transaction.markPossibleTrip();
    }
}
