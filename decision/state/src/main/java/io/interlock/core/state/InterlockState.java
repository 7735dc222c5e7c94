package io.interlock.core.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.GridSettings;
import io.interlock.core.api.LastKnownValue;
import io.interlock.core.api.Movement;
import io.interlock.core.api.OpenSwitch;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PilotReport;
import io.interlock.core.api.PointStatus;
import io.interlock.core.api.PointVerification;
import io.interlock.core.api.Reading;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.SensorOutage;
import io.interlock.core.api.SourceMark;
import io.interlock.core.api.StationCommissioning;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.Tag;
import io.interlock.core.api.Token;
import io.interlock.core.api.User;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.format.FormatConverter;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.PowerReadings;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.prover.topology.TopologyVersion;
import io.interlock.core.state.log.ConcurrentCheck;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.core.state.order.OrderContext;
import io.interlock.core.state.order.OrderTable;
import io.interlock.core.state.ownership.OwnershipTable;
import io.interlock.core.state.supervision.Commissioning;
import io.interlock.core.state.supervision.OpenSwitches;
import io.interlock.core.state.supervision.Supervision;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.ProxyTable;
import io.interlock.core.state.table.Quota;
import io.interlock.core.state.table.QuotaTable;
import io.interlock.core.state.table.StationStream;
import io.interlock.core.state.table.TagTable;
import io.interlock.core.state.table.TimedTable;
import io.interlock.core.state.table.TrackedPermit;
import io.interlock.core.state.table.Transaction;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One thread's view of the replicated state, which is a deterministic function of the applied log entries. It holds that
 * thread's indexes and search arrays, so it is not thread-safe even for reads. Threads share {@link StateVersion}s. The
 * model, the user directory and all returned records are immutable.
 */
public final class InterlockState implements OrderContext {
    private static final Quota.Limits OVERRIDE_LIMITS = new Quota.Limits("open overrides", 5_000, 8);
    private static final Quota.Limits PROPOSAL_LIMITS = new Quota.Limits("changes awaiting approval", 1_000, 4);

    public final ModelCache models;
    QuotaTable<RuleOverride> overrides = new QuotaTable<>(
            new TimedTable<>(RuleOverride::id, RuleOverride::expiresAtLogTimeMs),
            new Quota(OVERRIDE_LIMITS),
            RuleOverride::requestedBy);
    QuotaTable<Proposal> proposals = new QuotaTable<>(
            new TimedTable<>(
                    proposal -> proposal.change().id(),
                    proposal -> proposal.change().expiresAtLogTimeMs()),
            new Quota(PROPOSAL_LIMITS),
            proposal -> proposal.change().proposedBy());
    OrderTable orders = new OrderTable(List.of(), List.of(), FormatLevel.OLDEST);
    ProxyTable proxyTable = new ProxyTable(List.of(), List.of());
    OwnershipTable ownership = new OwnershipTable(null);
    TimedTable<SourceMark> sourceMarks = new TimedTable<>(SourceMark::source, mark -> TimedTable.NEVER);
    UserDirectory users = UserDirectory.EMPTY;
    RuleModes ruleModes = RuleModes.DEFAULTS;
    long incarnation;
    long modelVersion;
    int formatLevel = FormatLevel.OLDEST;

    @Nullable
    EncodedModel encodedModel;

    @Nullable
    NetworkTables tables;

    @Nullable
    Supervision supervision;

    @Nullable
    GridSettings settings;

    @Nullable
    Long restoreLogTimeMs;

    private long version;
    private long term;
    private long logTimeMs;

    /** Creates the state before the first entry. */
    public InterlockState(ModelCache models) {
        this.models = models;
    }

    public static InterlockState fromSnapshot(StateSnapshot snapshot, ModelCache models) {
        InterlockState state = new InterlockState(models);
        state.version = snapshot.version();
        state.term = snapshot.term();
        state.logTimeMs = snapshot.logTimeMs();
        state.incarnation = snapshot.incarnation();
        state.modelVersion = snapshot.modelVersion();
        state.restoreLogTimeMs = snapshot.restoreLogTimeMs();
        state.formatLevel =
                FormatLevel.requireSupported(requireNonNullElse(snapshot.formatLevel(), FormatLevel.OLDEST));
        state.ruleModes = snapshot.ruleModes();
        state.orders = new OrderTable(snapshot.orders(), snapshot.switchMarks(), state.formatLevel);
        state.proxyTable = new ProxyTable(snapshot.proxySelections(), snapshot.recentDispatches());
        state.ownership = new OwnershipTable(snapshot.ownership());
        state.users = new UserDirectory(snapshot.users(), snapshot.credentials());
        snapshot.overrides().forEach(state.overrides::putValue);
        snapshot.proposals().forEach(state.proposals::putValue);
        snapshot.sourceMarks().forEach(state.sourceMarks::putValue);
        state.settings = snapshot.settings();
        NetworkTables.Snapshot network = snapshot.network();
        if (network != null) {
            state.encodedModel = network.model();
            state.tables =
                    NetworkTables.fromSnapshot(network, models.getCompiledModel(network.model()), state.logTimeMs);
            state.supervision = new Supervision(
                    requireNonNullElse(snapshot.supervision(), Supervision.Snapshot.EMPTY), state.getModel());
        }

        return state;
    }

    public StateSnapshot createSnapshot() {
        StateSnapshot snapshot = new StateSnapshot(
                version,
                term,
                logTimeMs,
                incarnation,
                ruleModes,
                users.getUsers(),
                users.getCredentials(),
                overrides.getValues(),
                proposals.getValues(),
                tables == null
                        ? null
                        : tables.createSnapshot(
                                getEncodedModel(),
                                formatLevel < ConcurrentCheck.FORMAT_LEVEL
                                        ? version
                                        : version - ConcurrentCheck.MAX_ENTRY_COUNT),
                formatLevel == FormatLevel.OLDEST ? null : formatLevel,
                formatLevel < Supervision.FORMAT_LEVEL ? null : getSupervision().createSnapshot(),
                settings,
                orders.getOrders(),
                orders.getMarks(),
                proxyTable.getSelections(),
                proxyTable.getRecentDispatches(),
                modelVersion,
                restoreLogTimeMs,
                ownership.createSnapshot(),
                sourceMarks.getValues());
        return FormatConverter.convertToLevel(snapshot, formatLevel);
    }

    /** Returns the current values in constant time. Later entries leave them unchanged. */
    public StateVersion publishVersion() {
        InterlockState values = new InterlockState(models);
        values.shareValuesOf(this, tables == null ? null : tables.publishVersion());
        return new StateVersion(values);
    }

    /**
     * Takes the values of {@code target}, which may be any version, also an older or discarded one. Under the same model,
     * the cost grows only with the difference, and this thread's indexes then advance by the keys that differ.
     */
    public void moveToVersion(StateVersion target) {
        NetworkTables published = target.values.tables;
        shareValuesOf(target.values, published == null ? null : published.openVersion(tables));
    }

    /** Each table's copy shares its contents, because this runs for every entry. */
    private void shareValuesOf(InterlockState source, @Nullable NetworkTables sourceTables) {
        version = source.version;
        term = source.term;
        logTimeMs = source.logTimeMs;
        incarnation = source.incarnation;
        modelVersion = source.modelVersion;
        restoreLogTimeMs = source.restoreLogTimeMs;
        formatLevel = source.formatLevel;
        ruleModes = source.ruleModes;
        encodedModel = source.encodedModel;
        users = source.users;
        settings = source.settings;

        orders = source.orders.copy();
        proxyTable = source.proxyTable.copy();
        ownership = source.ownership.copy();
        supervision = source.supervision == null ? null : source.supervision.copy();
        overrides = source.overrides.copy();
        proposals = source.proposals.copy();
        sourceMarks = source.sourceMarks.copy();
        tables = sourceTables;
    }

    /** Returns another view of the current version, with indexes of its own. */
    public InterlockState copy() {
        return publishVersion().openState();
    }

    /**
     * Applies {@code entry}, unless it was decided on another version or in another term than {@code appendTerm}, the
     * consensus term that appended it.
     */
    public Effects applyEntry(LogEntry entry, long appendTerm) {
        boolean isTermValid =
                entry.term() == appendTerm && (entry.term() == term || entry.content() instanceof EntryContent.NewTerm);
        if (!isTermValid || entry.predecessorVersion() != version) {
            return Effects.IGNORED;
        }
        version++;
        term = entry.term();
        if (tables != null && entry.content() instanceof EntryContent.NewTerm newTerm) {
            tables.startTerm(newTerm, logTimeMs, Math.max(logTimeMs, entry.logTimeMs()));
            if (newTerm.hasJumped()) {
                proxyTable.excludeJump(Math.max(0, entry.logTimeMs() - logTimeMs));
            }
        }
        long previousLogTimeMs = logTimeMs;
        logTimeMs = Math.max(logTimeMs, entry.logTimeMs());
        return new EntryApplier(this, new Transaction(version, logTimeMs, entry.wallTimeMs(), formatLevel))
                .applyContent(entry.content(), previousLogTimeMs);
    }

    public boolean isBootstrapped() {
        return tables != null;
    }

    /** Returns the network version: the number of applied entries. */
    public long getVersion() {
        return version;
    }

    public long getTerm() {
        return term;
    }

    public long getLogTimeMs() {
        return logTimeMs;
    }

    public long getIncarnation() {
        return incarnation;
    }

    /** Returns the log time of the latest restore or forced recovery, unless there was none at a format level that stores it. */
    public @Nullable Long findRestoreLogTimeMs() {
        return restoreLogTimeMs;
    }

    /** Returns the {@link FormatLevel} of the entries that follow. */
    @Override
    public int getFormatLevel() {
        return formatLevel;
    }

    @Override
    public GridModel getModel() {
        return getTables().grid().getModel();
    }

    public OwnershipTable getOwnership() {
        return ownership;
    }

    public ModelCache getModels() {
        return models;
    }

    /** Returns the network version of the active model's activation, or 0 at a format level that does not store it. */
    public long getModelVersion() {
        return modelVersion;
    }

    /** Returns the open overrides, which the caller must not modify. */
    public QuotaTable<RuleOverride> getOverrideTable() {
        return overrides;
    }

    /** Returns the pending proposals, which the caller must not modify. */
    public QuotaTable<Proposal> getProposalTable() {
        return proposals;
    }

    /** Returns the selections and recent dispatches of the SCADA proxies, which the caller must not modify. */
    public ProxyTable getProxyTable() {
        return proxyTable;
    }

    public EncodedModel getEncodedModel() {
        return requireNonNull(encodedModel, "the state has no bootstrap entry");
    }

    /** Returns null until a leader at format level 2 has logged them. */
    public @Nullable GridSettings findSettings() {
        return settings;
    }

    public RuleModes getRuleModes() {
        return ruleModes;
    }

    /** Returns the live topology, which the caller must not modify. */
    @Override
    public TopologyState getTopology() {
        return getTables().grid().getTopology();
    }

    /** Returns the active power at the model's power points. The result is valid until this view changes its version. */
    public PowerReadings getPowerReadings() {
        return getTables().power();
    }

    public List<StationLink> getStationLinks() {
        return IntStream.range(0, getModel().getStations().size())
                .mapToObj(this::getStationLink)
                .toList();
    }

    public StationLink getStationLink(int station) {
        return getTables().stations().getLink(station, logTimeMs);
    }

    /** Returns the epoch of the stream that is applied for {@code station}, or null if there is none. */
    public @Nullable Long findStationEpoch(String station) {
        int index = getModel().getStations().findIndex(station);
        if (index == IdIndex.ABSENT) {
            return null;
        }
        StationStream stream = getTables().stations().getStream(index);
        return stream.coverage() == StationStream.Coverage.NONE ? null : stream.epoch();
    }

    /** As {@link #findStationEpoch}, but null if neither a fresh reading nor a dispatched command depends on the epoch. */
    public @Nullable Long findEpochInUse(String station) {
        int index = getModel().getStations().findIndex(station);
        boolean isInUse = index != IdIndex.ABSENT
                && (getStationLink(index).status() == StationLink.Status.FRESH
                        || !getTables().permits().getDevicesInField(index).isEmpty());
        return isInUse ? findStationEpoch(station) : null;
    }

    /** Returns the gateways that have a link to {@code station}, which must be in the model. */
    public List<String> listLinkedGateways(String station) {
        return getStationLink(getModel().getStations().requireIndex(station)).gateways();
    }

    public List<Permit> getOutstandingPermits() {
        return getTables().permits().getPermits().stream()
                .map(TrackedPermit::getPermit)
                .filter(permit -> permit.state().isOutstanding())
                .toList();
    }

    public int getOutstandingPermitCount() {
        return getTables().permits().size();
    }

    /** Also finds a COMPLETED or RELEASED permit whose command can still move its device. */
    @Override
    public @Nullable Permit findOutstandingPermit(String permitId) {
        TrackedPermit tracked = getTables().permits().findPermit(permitId);
        return tracked == null ? null : tracked.getPermit();
    }

    /** Returns the dispatched commands without a result. Delivering one again makes its station repeat its status. */
    public List<FieldCommand> getUnresolvedCommands() {
        return getTables().permits().getPermitsInField().stream()
                .filter(tracked -> tracked.getPermit().state().isInField())
                .map(tracked -> tracked.getDelivery().command())
                .toList();
    }

    /** Returns the ISSUED permits of the SCADA proxies. */
    public List<ProxyTable.Selection> getProxySelections() {
        return proxyTable.getSelections();
    }

    /** Returns the REQUESTED and APPROVED overrides. */
    public List<RuleOverride> getOverrides() {
        return overrides.getValues();
    }

    @Override
    public OrderTable getOrders() {
        return orders;
    }

    public List<Tag> getTags() {
        return getTables().tags().getTags();
    }

    /** Returns the active alarms, ordered by code and station. */
    public List<Alarm> getAlarms() {
        return getSupervision().getAlarms().getAlarms();
    }

    /** Returns the active alarms, and those that have returned to normal without an acknowledgement. */
    public List<Alarm> getListedAlarms() {
        return getSupervision().getAlarms().getListedAlarms();
    }

    public @Nullable Alarm findAlarm(AlarmCode code, String station) {
        return getSupervision().getAlarms().findAlarm(code, station);
    }

    /** Returns the alarms, movements and commissioning state, which the caller must not modify. */
    public Supervision getSupervision() {
        return requireNonNull(supervision);
    }

    /** Returns the last movement of the switch {@code device}, or null if none was seen. */
    @Override
    public @Nullable Movement findLastMovement(int device) {
        return getSupervision().findLastMovement(device);
    }

    /** Returns null unless {@code device} has tripped or is switched off. */
    @Override
    public @Nullable OpenSwitch findOpenSwitch(int device) {
        return OpenSwitches.findOpenSwitch(
                getSupervision(),
                getTables(),
                device,
                orders.getMark(getModel().getPoints().getId(device)).withdrawal());
    }

    @Override
    public IntList listTrippedSwitches() {
        return OpenSwitches.listTrippedSwitches(getSupervision());
    }

    @Override
    public OpenSwitch.@Nullable Withdrawal findWithdrawal(int device) {
        return !orders.hasWithdrawals() || getSupervision().findKnownValue(device, getTables()) == Reading.CLOSED
                ? null
                : orders.getMark(getModel().getPoints().getId(device)).withdrawal();
    }

    /** Returns null if the reading of {@code point} is known, or never was. */
    public @Nullable LastKnownValue findLastKnownValue(int point) {
        return getSupervision().findLastKnownValue(point, getTables(), logTimeMs);
    }

    /** {@code station} must be in the model. */
    public Commissioning getCommissioning(String station) {
        return getSupervision().getCommissioning(station, getTables());
    }

    /** Returns the progress of {@code station}, which must be in the model, with its void signatures marked. */
    public StationCommissioning getCommissioningProgress(String station) {
        Commissioning commissioning = getCommissioning(station);
        return commissioning.summarizePoints(commissioning.getProgress(getModel()).points().stream()
                .map(point -> markVoidSignatures(station, point))
                .toList());
    }

    /** Until {@code point} is verified, a signature counts only while its user has authority for {@code station}. */
    public PointVerification markVoidSignatures(String station, PointVerification point) {
        if (point.verified() || point.signedBy().isEmpty()) {
            return point;
        }
        Map<Boolean, List<String>> signersByValidity = point.signedBy().stream()
                .collect(Collectors.partitioningBy(
                        name -> {
                            User user = findUser(name);
                            return user != null && user.hasAuthority(station);
                        },
                        Collectors.toUnmodifiableList()));
        return new PointVerification(
                point.id(),
                false,
                point.suspected(),
                requireNonNull(signersByValidity.get(true)),
                requireNonNull(signersByValidity.get(false)));
    }

    /** Throws {@link RejectedException} if the model lacks {@code pointId}. */
    public PointStatus getPointStatus(String pointId) {
        int point = getModel().getPoints().findIndex(pointId);
        if (point == IdIndex.ABSENT) {
            throw RejectedException.createNotFound("switch or sensor", pointId);
        }
        String station = getModel().getStations().getId(getModel().getPointStation(point));
        PointVerification verification =
                markVoidSignatures(station, getCommissioning(station).getVerification(pointId));
        return new PointStatus(
                pointId,
                station,
                getModel().isSwitch(point) && getModel().getSwitchKind(point).isLoadBreaking(),
                getTopology().getPublishedReading(point),
                findLastKnownValue(point),
                findLastMovement(point),
                verification.verified(),
                verification.suspected(),
                verification.signedBy(),
                getTopology().isOutOfService(point) ? getTopology().getReading(point) : null);
    }

    public PilotReport createPilotReport() {
        return getSupervision().getPilot().createReport(getStationLinks(), logTimeMs);
    }

    /** Returns the index of {@code stationId}, or throws {@link RejectedException}. */
    public int requireStation(String stationId) {
        return RejectedException.requireIndex(getModel().getStations(), "station", stationId);
    }

    /** Returns the index of the switch or node that {@code tag} is on. */
    public int findTagTarget(Tag tag) {
        return TagTable.findTarget(tag, getTables().grid().getCompiledModel());
    }

    public List<AdminChange> getProposedChanges() {
        return proposals.getValues().stream().map(Proposal::change).toList();
    }

    public List<EncodedModel> getProposedModels() {
        return proposals.getValues().stream()
                .flatMap(proposal -> Stream.ofNullable(proposal.model()))
                .toList();
    }

    /**
     * Does the part of activating {@code model} that grows with the grid, and keeps the result for any thread's later version.
     * This state stays unchanged. Returns the topology that the activation would have now. Throws if {@code model} lacks a
     * dispatched device or the target of a tag.
     */
    public TopologyVersion prepareActivation(EncodedModel model) {
        return PreparedActivation.prepareModel(this, model);
    }

    /** Returns null unless {@code changeId} is the pending proposal of a model. */
    public @Nullable EncodedModel findProposedModel(String changeId) {
        Proposal proposal = proposals.findValue(changeId);
        return proposal == null ? null : proposal.model();
    }

    public List<SensorOutage> getSensorOutages() {
        return getTables().outages().getValues();
    }

    /** Returns null unless an operator has marked the source {@code sourceId} as unavailable. */
    public @Nullable SourceMark findSourceMark(String sourceId) {
        return sourceMarks.findValue(sourceId);
    }

    public List<SourceMark> getSourceMarks() {
        return sourceMarks.getValues();
    }

    public UserDirectory getUserDirectory() {
        return users;
    }

    public List<User> getUsers() {
        return users.getUsers();
    }

    @Override
    public @Nullable User findUser(String name) {
        return users.findUser(name);
    }

    public List<Token> getTokens() {
        return users.getTokens();
    }

    /** Returns whether an entry at {@code timeMs} would change the state by its time alone. */
    public boolean isTimerDue(long timeMs) {
        return overrides.isTimerDue(timeMs)
                || proposals.isTimerDue(timeMs)
                || (tables != null && tables.isTimerDue(timeMs));
    }

    /** Returns the tables, which the caller must not modify. */
    public NetworkTables getTables() {
        if (tables == null) {
            throw new IllegalStateException("The state at version " + version + " has no bootstrap entry");
        }
        return tables;
    }
}
