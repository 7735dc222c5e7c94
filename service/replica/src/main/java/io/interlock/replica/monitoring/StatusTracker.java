package io.interlock.replica.monitoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.interlock.core.api.Event;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.StationLink;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.replica.CommitListener;
import io.interlock.replica.ReplicaEnvironment;
import io.interlock.replica.ReplicaMetrics;
import io.interlock.replica.ReplicaStatus;
import io.interlock.replica.clock.LogTimeBounds;
import io.interlock.replica.commit.CommittedState;
import io.interlock.replica.commit.StateSummary;
import io.interlock.replica.peer.PeerLevels;
import io.interlock.replication.ReplicationStatus;
import io.micrometer.core.instrument.Gauge;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Summarizes the committed state on its thread, so that any thread can read the status. */
public final class StatusTracker implements CommitListener {
    /** A leader logs an entry at least every 500 ms, so an older state means a lost quorum or a lagging replica. */
    private static final long MAX_STATE_AGE_MS = 1_000;

    private final ReplicaEnvironment environment;
    private final CommittedState committed;
    private final LogTimeBounds bounds;
    private final PeerLevels peerLevels;
    private final ReplicaMetrics metrics;
    private final long startNs;

    private volatile StateAge stateAge = new StateAge(0, 0, 0, null);
    private volatile FieldSummary fieldSummary = new FieldSummary(0, 0, 0, 0, 0);
    private volatile Supplier<String> warningSource = () -> "";
    private volatile boolean isWarmingUp;
    private volatile boolean isVerifyingArchive;

    /** After an outage of the cluster all replicas are starting, so a load balancer has no better one to choose. */
    private volatile boolean hasSeenOutage;

    /** Follows each event of a link. Its other changes wait for the periodic summary. */
    private final Set<String> freshStations = new HashSet<>();

    private boolean hasModelChanged;

    /** The last entry was created no earlier than {@code createdNs} on the local clock. */
    private record StateAge(
            long networkVersion,
            long logTimeMs,
            int permitCount,
            @Nullable Long createdNs) {}

    private record FieldSummary(
            int stationCount,
            int freshStationCount,
            long redundantStationCount,
            long maxStationAgeMs,
            long inDoubtCount) {}

    public StatusTracker(
            ReplicaEnvironment environment,
            CommittedState committed,
            LogTimeBounds bounds,
            PeerLevels peerLevels,
            ReplicaMetrics metrics) {
        this.environment = environment;
        this.committed = committed;
        this.bounds = bounds;
        this.peerLevels = peerLevels;
        this.metrics = metrics;
        startNs = environment.stateLoop().getMonotonicTimeNs();
        registerGauges();
    }

    @Override
    public void onCommit(long networkVersion, Effects effects) {
        hasModelChanged |= effects.modelChanged();
        for (Event event : effects.events()) {
            if (event.resource() instanceof StationLink link) {
                trackLink(link);
            }
        }
    }

    @Override
    public void onSnapshotInstalled(long networkVersion) {
        hasModelChanged = true;
        publishChanges();
    }

    /** Call on the thread of the committed state, after entries were applied. */
    public void publishChanges() {
        if (hasModelChanged) {
            publishFieldSummary();
        } else if (freshStations.size() != fieldSummary.freshStationCount()) {
            FieldSummary previous = fieldSummary;
            replaceFieldSummary(new FieldSummary(
                    previous.stationCount(),
                    freshStations.size(),
                    previous.redundantStationCount(),
                    previous.maxStationAgeMs(),
                    previous.inDoubtCount()));
        }
        publishStateSummary();
    }

    private void trackLink(StationLink link) {
        if (link.status() == StationLink.Status.FRESH) {
            freshStations.add(link.station());
        } else {
            freshStations.remove(link.station());
        }
    }

    private void replaceFieldSummary(FieldSummary next) {
        metrics.stationLosses().increment(Math.max(0, fieldSummary.freshStationCount() - next.freshStationCount()));
        fieldSummary = next;
    }

    /** Call after the committed version has changed, or a bound on log time was learned. Thread-safe. */
    public synchronized void publishStateSummary() {
        StateSummary state = committed.getSummary();
        if (state.model() == null) {
            return;
        }
        long nowNs = environment.stateLoop().getMonotonicTimeNs();
        OptionalLong logTimeMs = bounds.getUpperBoundMs(state.term(), nowNs);
        Long createdNs = stateAge.createdNs();
        // Terms restart with each incarnation, so a restored state may carry the number of an unrelated term.
        if (logTimeMs.isPresent()
                && state.incarnation() == environment.log().getStatus().incarnation()) {
            createdNs = nowNs - MILLISECONDS.toNanos(Math.max(0, logTimeMs.getAsLong() - state.logTimeMs()));
        }
        stateAge = new StateAge(state.version(), state.logTimeMs(), state.permitCount(), createdNs);
        // An entry from before the start of this process can be recent, and show an outage that has ended since.
        if (fieldSummary.freshStationCount() == 0
                && hasRecentState()
                && createdNs != null
                && createdNs - startNs >= 0) {
            hasSeenOutage = true;
        }
    }

    /** Call on the thread of the committed state. The cost is linear in stations and dispatched commands. */
    public void publishFieldSummary() {
        InterlockState state = committed.getState();
        hasModelChanged = false;
        if (state.isBootstrapped()) {
            List<StationLink> links = state.getStationLinks();
            freshStations.clear();
            links.forEach(this::trackLink);
            replaceFieldSummary(new FieldSummary(
                    links.size(),
                    freshStations.size(),
                    links.stream().filter(link -> link.gateways().size() > 1).count(),
                    links.stream()
                            .mapToLong(link -> Objects.requireNonNullElse(link.ageMs(), 0L))
                            .max()
                            .orElse(0),
                    state.getUnresolvedCommands().stream()
                            .map(command -> state.findOutstandingPermit(command.permitId()))
                            .filter(permit -> permit != null && permit.state() == PermitState.IN_DOUBT)
                            .count()));
        }
    }

    /** Returns whether the committed state is provably recent. Thread-safe. */
    public boolean hasRecentState() {
        return isRecent(getAgeMs(stateAge));
    }

    /** Returns the number of stations whose readings count. Thread-safe. */
    private int getFreshStationCount() {
        return hasRecentState() ? fieldSummary.freshStationCount() : 0;
    }

    /** Returns the current status. Thread-safe. */
    public ReplicaStatus getStatus() {
        ReplicationStatus replication = environment.log().getStatus();
        StateAge state = stateAge;
        FieldSummary field = fieldSummary;
        Long ageMs = getAgeMs(state);
        boolean hasQuorum = isRecent(ageMs);
        String unreadiness = explainUnreadiness(replication, hasQuorum);
        String startUpTask = describeStartUpTask();
        int formatLevel = committed.getPublishedFormatLevel();
        return new ReplicaStatus(
                replication.replicaId(),
                replication.role(),
                replication.leaderId(),
                replication.term(),
                replication.incarnation(),
                replication.lastTerm(),
                replication.lastIndex(),
                unreadiness.isEmpty() && (startUpTask.isEmpty() || hasSeenOutage),
                hasQuorum,
                Stream.of(unreadiness, startUpTask, replication.detail(), warningSource.get())
                        .filter(detail -> !detail.isEmpty())
                        .findFirst()
                        .orElse(""),
                ageMs,
                state.networkVersion(),
                state.logTimeMs(),
                field.stationCount(),
                hasQuorum ? field.freshStationCount() : 0,
                state.permitCount(),
                (long) metrics.verificationMismatches().count(),
                replication.members(),
                formatLevel,
                FormatLevel.NEWEST,
                formatLevel < FormatLevel.NEWEST
                        ? peerLevels.listUpgradeBlockers(
                                replication, environment.stateLoop().getMonotonicTimeNs())
                        : List.of());
    }

    public void setWarningSource(Supplier<String> source) {
        warningSource = source;
    }

    public void setWarmingUp(boolean isWarmingUp) {
        this.isWarmingUp = isWarmingUp;
    }

    public void setVerifyingArchive(boolean isVerifyingArchive) {
        this.isVerifyingArchive = isVerifyingArchive;
    }

    private String describeStartUpTask() {
        if (isWarmingUp) {
            return "warming up";
        }
        return isVerifyingArchive ? "verifying the archive" : "";
    }

    /** Requests wait for the result of an election, so one that is shorter than the age limit leaves a replica ready. */
    private static String explainUnreadiness(ReplicationStatus replication, boolean hasQuorum) {
        if (!replication.isReady() && !(hasQuorum && replication.isElecting())) {
            return replication.detail();
        }
        return hasQuorum ? "" : "no entry of the last " + MAX_STATE_AGE_MS + " ms has been applied";
    }

    private static boolean isRecent(@Nullable Long ageMs) {
        return ageMs != null && ageMs <= MAX_STATE_AGE_MS;
    }

    private @Nullable Long getAgeMs(StateAge state) {
        return state.createdNs() == null
                ? null
                : NANOSECONDS.toMillis(environment.stateLoop().getMonotonicTimeNs() - state.createdNs());
    }

    private void registerGauges() {
        registerGauge(
                "replica.ready", "1 if this replica is ready", () -> getStatus().ready() ? 1 : 0);
        registerGauge(
                "replica.leader",
                "1 if this replica leads",
                () -> getStatus().role() == ReplicationStatus.Role.LEADER ? 1 : 0);
        registerGauge("format.level", "Format level that the cluster writes", committed::getPublishedFormatLevel);
        registerGauge("network.version", "Version of the committed state", () -> stateAge.networkVersion());
        registerGauge(
                "replication.lag.seconds",
                "Upper bound on the age of the last applied entry",
                () -> Optional.ofNullable(getAgeMs(stateAge))
                        .map(ageMs -> ageMs / 1e3)
                        .orElse(Double.NaN));
        registerGauge(
                "replication.lag.entries",
                "On the leader, committed entries that the slowest member lacks",
                () -> getStatus().members().stream()
                        .mapToLong(ReplicationStatus.Member::lagEntries)
                        .max()
                        .orElse(0));
        registerGauge("stations", "Stations in the model", () -> fieldSummary.stationCount());
        registerGauge("stations.fresh", "Stations whose readings count", this::getFreshStationCount);
        registerGauge(
                "stations.redundant",
                "Stations linked to more than one gateway",
                () -> fieldSummary.redundantStationCount());
        registerGauge(
                "station.age.max.seconds",
                "Greatest age of a station's readings",
                () -> fieldSummary.maxStationAgeMs() / 1e3);
        registerGauge("permits.outstanding", "Issued, dispatched and in-doubt permits", () -> stateAge.permitCount());
        registerGauge(
                "permits.in.doubt", "Dispatched commands without a result in time", () -> fieldSummary.inDoubtCount());
        registerGauge(
                "archive.backlog.bytes",
                "Committed entries not yet archived",
                committed.getArchiveWriter()::getBacklogBytes);
    }

    private void registerGauge(String name, String description, Supplier<Number> value) {
        Gauge.builder("interlock." + name, value).description(description).register(environment.meterRegistry());
    }
}
