package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Decision;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.Event;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.Role;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.api.Tokens;
import io.interlock.core.api.User;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.PowerReport;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.CommandReport;
import io.interlock.core.api.telemetry.StationReport.PointChange;
import io.interlock.core.api.telemetry.StationReport.PointReading;
import io.interlock.core.api.telemetry.StationReport.Snapshot;
import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.api.telemetry.TelemetryBatch;
import io.interlock.core.api.telemetry.TelemetryResult;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.decider.concurrent.RecentEntries;
import io.interlock.core.format.FormatConverter;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.PowerPoints;
import io.interlock.core.state.AppliedEntry;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.StateSnapshot;
import io.interlock.core.state.StateVersion;
import io.interlock.core.state.StateWriter;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A leader, a follower that verifies every entry, an archive, and stations in their normal positions with dead sensors.
 * Users: alice, bob and carol (operators), local (station A only), chief (supervisor), viewer, and admin1 to admin3.
 */
public final class TestInterlock implements ArchiveLookup {
    public static final long STATION_CLOCK_OFFSET_MS = 7_000_000;

    private final Map<String, ModelDefinition> definitions = new HashMap<>();
    private final ModelCache models = new ModelCache(model -> definitions.get(model.hash()));
    private final Map<String, Resource> archive = new HashMap<>();
    private final Map<List<String>, Receipt> receipts = new HashMap<>();
    private final Map<String, PointValue> fieldValues = new HashMap<>();
    private final Map<String, Long> sequences = new HashMap<>();
    private final Map<String, Long> epochs = new HashMap<>();
    private final List<FieldCommand> fieldCommands = new ArrayList<>();
    private final List<LogEntry> entries = new ArrayList<>();
    private final RecentEntries recentEntries = new RecentEntries();
    private InterlockState follower = new InterlockState(models);
    private InterlockState state;
    private Decider decider;
    private Effects lastEffects;

    private long term;
    private long nowMs = 100_000;
    private int requestCount;

    public TestInterlock(ModelDefinition definition) {
        this(definition, RuleModes.DEFAULTS);
        connectStations();
    }

    /** Creates a cluster to which no station has connected. */
    public TestInterlock(ModelDefinition definition, RuleModes modes) {
        this(definition, modes, FormatLevel.NEWEST);
    }

    public TestInterlock(ModelDefinition definition, RuleModes modes, int formatLevel) {
        startTerm(0);
        List<EntryContent.Account> accounts = new ArrayList<>();
        Stream.of("alice", "bob", "carol").forEach(name -> accounts.add(createAccount(name, Role.OPERATOR)));
        Stream.of("admin1", "admin2", "admin3").forEach(name -> accounts.add(createAccount(name, Role.ADMINISTRATOR)));
        accounts.add(createAccount("chief", Role.SUPERVISOR));
        accounts.add(createAccount("viewer", Role.VIEWER));
        accounts.add(new EntryContent.Account(
                new User(
                        "local",
                        List.of(Role.OPERATOR),
                        false,
                        List.of(definition.stations().getFirst().id()),
                        false),
                List.of()));
        decider.decideBootstrap(new EntryContent.Bootstrap(1, encodeModel(definition), modes, accounts, formatLevel));
    }

    public static User createUser(String name, Role role) {
        return new User(name, List.of(role), true, List.of(), false);
    }

    private static EntryContent.Account createAccount(String name, Role role) {
        return new EntryContent.Account(createUser(name, role), List.of(Tokens.hashToken(name + "-token")));
    }

    public EncodedModel encodeModel(ModelDefinition definition) {
        String hash = "model" + definitions.size();
        definitions.put(hash, definition);
        definition
                .switches()
                .forEach(device -> fieldValues.putIfAbsent(
                        device.id(), PointValue.valueOf(device.normalPosition().name())));
        definition.voltageSensors().forEach(sensor -> fieldValues.putIfAbsent(sensor.id(), PointValue.DEAD));
        return new EncodedModel(hash, "");
    }

    /** Makes the follower's state the leader's in a new term, {@code jumpMs} later. */
    public void startTerm(long jumpMs) {
        startTerm(jumpMs, 0);
    }

    /** The new leader can prove that {@code provenMs} of real time have passed. */
    public void startTerm(long jumpMs, long provenMs) {
        state = follower.copy();
        decider = new Decider(new StateWriter(state), ++term, this, this::commitEntry);
        nowMs += jumpMs;
        decider.startTerm(
                nowMs, nowMs, new EntryContent.NewTerm(jumpMs > Permit.LIFETIME_MS, nowMs - jumpMs + provenMs));
    }

    private void commitEntry(AppliedEntry applied) {
        LogEntry entry = applied.entry();
        Effects leaderEffects = applied.effects();
        StateVersion predecessor = follower.publishVersion();
        LoggedDecision logged = LoggedDecision.findDecision(predecessor, entry, recentEntries);
        if (logged != null) {
            assertThat(logged.laterEntries()).isNotNull();
            assertThat(DecisionVerifier.findMismatch(follower, logged)).isNull();
        }
        recentEntries.addEntry(entry, leaderEffects, predecessor);
        assertThat(follower.applyEntry(entry, term)).isEqualTo(leaderEffects);
        FormatConverter.requireLevel(leaderEffects.events(), follower.getFormatLevel());
        entries.add(entry);
        lastEffects = leaderEffects;
        Receipt receipt = leaderEffects.receipt();
        if (receipt != null && receipt.submission().request().requestId() != null) {
            receipts.putIfAbsent(
                    List.of(
                            receipt.submission().user(),
                            receipt.submission().request().requestId()),
                    receipt);
        }
        fieldCommands.addAll(leaderEffects.fieldCommands());
        for (Event event : leaderEffects.events()) {
            if (event.resource() instanceof Decision decision) {
                assertThat(archive.put(decision.decisionId(), decision)).isNull();
            } else if (event.resource() instanceof Permit permit) {
                assertThat(findEndedPermit(permit.id()))
                        .as("earlier end of %s", permit)
                        .isNull();
                archive.put(permit.id(), permit);
            }
        }
    }

    /** Asserts that both replicas are equal, then rebuilds the follower from its snapshot. */
    public void reloadFollower() {
        StateSnapshot snapshot = follower.createSnapshot();
        assertThat(snapshot).isEqualTo(state.createSnapshot());
        follower = InterlockState.fromSnapshot(snapshot, models);
        assertThat(follower.createSnapshot()).isEqualTo(snapshot);
        assertThat(follower.getStationLinks()).isEqualTo(state.getStationLinks());
        for (int point = 0; point < state.getModel().getPoints().size(); point++) {
            assertThat(follower.getTopology().getReading(point))
                    .isEqualTo(state.getTopology().getReading(point));
        }
        assertThat(listOutstanding(follower)).isEqualTo(listOutstanding(state));
    }

    /** Lists the commands in the topology of {@code replica}. Each replica has its own origin for the ends of windows, so they count from the earliest. */
    public static List<OutstandingCommand> listOutstanding(InterlockState replica) {
        List<OutstandingCommand> commands = replica.getTopology().listOutstanding();
        long originMs = commands.stream()
                .filter(OutstandingCommand::isDispatched)
                .mapToLong(OutstandingCommand::windowEndMs)
                .min()
                .orElse(0);
        return commands.stream()
                .map(each -> new OutstandingCommand(
                        each.permitId(),
                        each.holder(),
                        each.command(),
                        each.phase(),
                        each.checkVersion(),
                        each.windowEndMs() - (each.isDispatched() ? originMs : 0)))
                .toList();
    }

    @Override
    public Decision findDecision(String decisionId) {
        return archive.get(decisionId) instanceof Decision decision ? decision : null;
    }

    @Override
    public Permit findEndedPermit(String permitId) {
        return archive.get(permitId) instanceof Permit permit && !permit.state().isOutstanding() ? permit : null;
    }

    @Override
    public Receipt findReceipt(String user, String requestId) {
        return receipts.get(List.of(user, requestId));
    }

    public InterlockState getState() {
        return state;
    }

    public Decider getDecider() {
        return decider;
    }

    public LogEntry getLastEntry() {
        return entries.getLast();
    }

    public Effects getLastEffects() {
        return lastEffects;
    }

    public List<LogEntry> getEntries() {
        return entries;
    }

    public ModelCache getModels() {
        return models;
    }

    public long getNowMs() {
        return nowMs;
    }

    public List<FieldCommand> getFieldCommands() {
        return fieldCommands;
    }

    public PointValue getFieldValue(String point) {
        return fieldValues.get(point);
    }

    public Reading getReading(String point) {
        return state.getTopology().getReading(state.getModel().getPoints().requireIndex(point));
    }

    public PermitState getPermitState(Decision decision) {
        return ((Permit) archive.get(decision.permitId())).state();
    }

    /** Advances time while every station is silent. */
    public void advanceSilently(long durationMs) {
        nowMs += durationMs;
        decider.advanceTime(nowMs, nowMs);
    }

    /** Advances time while all stations except {@code silentStations} answer probes. */
    public void advanceTime(long durationMs, String... silentStations) {
        for (long remainingMs = durationMs; remainingMs > 0; remainingMs -= 1_000) {
            advanceSilently(Math.min(remainingMs, 1_000));
            sendReports(
                    "g1",
                    getStationIds().stream()
                            .filter(station -> !List.of(silentStations).contains(station))
                            .map(station -> createReport(station, null, List.of(), List.of()))
                            .toArray(StationReport[]::new));
        }
    }

    /** Links each station to both gateways and sends its snapshot. */
    public void connectStations() {
        List<StationReport> reports =
                getStationIds().stream().map(this::createSnapshotReport).toList();
        decider.decideTelemetry(new TelemetryBatch("g1", reports, getStationIds(), List.of(), true));
        decider.decideTelemetry(new TelemetryBatch("g2", List.of(), getStationIds(), List.of(), true));
    }

    public void disconnectStation(String gateway, String station) {
        decider.decideTelemetry(new TelemetryBatch(gateway, List.of(), List.of(), List.of(station), false));
    }

    public void restartStation(String station) {
        advanceSilently(1);
        epochs.put(station, epochs.getOrDefault(station, 1L) + 1);
        sequences.remove(station);
        sendReports("g1", createSnapshotReport(station));
    }

    public TelemetryResult sendReports(String gateway, StationReport... reports) {
        return decider.decideTelemetry(new TelemetryBatch(gateway, List.of(reports), List.of(), List.of(), false));
    }

    /** Reports the power of all stations except {@code silentStations}, 1 ms from now. {@code powersMw} has each power point; NaN is bad quality. */
    public void reportPower(double[] powersMw, String... silentStations) {
        advanceSilently(1);
        decider.decidePower(
                "g1",
                getStationIds().stream()
                        .filter(station -> !List.of(silentStations).contains(station))
                        .map(station -> createPowerReport(station, powersMw, 0))
                        .toList());
    }

    public PowerReport createPowerReport(String stationId, double[] powersMw, long ageMs) {
        PowerPoints points = state.getModel().getPowerPoints();
        int station = state.getModel().getStations().requireIndex(stationId);
        int[] valuesKw = IntStream.range(points.getFirstPoint(station), points.getFirstPoint(station + 1))
                .map(point -> PowerReport.toKilowatts(powersMw[point]))
                .toArray();
        return new PowerReport(stationId, points.getLayoutHash(station), nowMs - ageMs, valuesKw);
    }

    public Watermark createWatermark(long ageMs) {
        return new Watermark(term, nowMs - ageMs, nowMs - ageMs + STATION_CLOCK_OFFSET_MS);
    }

    public StationReport createSnapshotReport(String station, String... pendingDevices) {
        GridModel model = state.getModel();
        List<PointReading> readings = model.getStationPoints(model.getStations().requireIndex(station))
                .intStream()
                .mapToObj(model.getPoints()::getId)
                .map(point -> new PointReading(point, fieldValues.get(point)))
                .toList();
        return createReport(
                station, new Snapshot(readings, state.getIncarnation(), List.of(pendingDevices)), List.of(), List.of());
    }

    /** Changes {@code point} to each of {@code values} in the field, and returns the report without sending it. */
    public StationReport createChangeReport(String point, PointValue... values) {
        GridModel model = state.getModel();
        String station = model.getStations()
                .getId(model.getPointStation(model.getPoints().requireIndex(point)));
        List<PointChange> changes = new ArrayList<>();
        for (PointValue value : values) {
            fieldValues.put(point, value);
            changes.add(new PointChange(sequences.getOrDefault(station, 0L) + changes.size() + 1, point, value));
        }
        return createReport(station, null, changes, List.of());
    }

    public void changePoint(String point, PointValue... values) {
        sendReports("g1", createChangeReport(point, values));
    }

    /** Reports that the unconfirmed switch {@code point} has been in {@code position}, which no poll has shown. */
    public void passPosition(String point, Position position) {
        GridModel model = state.getModel();
        String station = model.getSwitch(model.getPoints().requireIndex(point)).station();
        PointChange change =
                new PointChange(sequences.getOrDefault(station, 0L) + 1, point, PointValue.UNCONFIRMED, position);
        sendReports("g1", createReport(station, null, List.of(change), List.of()));
    }

    public void reportStatus(String station, String permitId, CommandStatus status) {
        CommandReport command = new CommandReport(sequences.getOrDefault(station, 0L) + 1, permitId, status, "test");
        sendReports("g1", createReport(station, null, List.of(), List.of(command)));
    }

    public TelemetryResult reportAcknowledgement(Decision decision, boolean isPending, Boolean explainsMovement) {
        return reportAcknowledgement(decision, "", isPending, explainsMovement);
    }

    public TelemetryResult reportAcknowledgement(
            Decision decision, String detail, Boolean isPending, Boolean explainsMovement) {
        CommandReport command = new CommandReport(
                sequences.getOrDefault(decision.station(), 0L) + 1,
                decision.permitId(),
                CommandStatus.ACKNOWLEDGED,
                detail,
                isPending,
                explainsMovement);
        return sendReports("g1", createReport(decision.station(), null, List.of(), List.of(command)));
    }

    /** Acknowledges a dispatched command and moves its device. */
    public void executeInField(Decision decision) {
        assertThat(decision.outcome()).as("%s", decision.reasons()).isEqualTo(Outcome.DISPATCHED);
        reportStatus(decision.station(), decision.permitId(), CommandStatus.ACKNOWLEDGED);
        changePoint(decision.device(), decision.action() == Action.CLOSE ? PointValue.CLOSED : PointValue.OPEN);
    }

    public Resource submitRequest(String user, Request request) {
        return decider.decideRequest(new Submission(user, request)).reply();
    }

    public Decision requestPermit(String user, String device, Action action) {
        return requestPermit(user, device, action, null);
    }

    public Decision requestPermit(String user, String device, Action action, String overrideId) {
        return (Decision)
                submitRequest(user, new Request.Command(createRequestId(), device, action, false, overrideId, false));
    }

    public Decision requestAndDispatch(String device, Action action) {
        return requestAndDispatch(device, action, false);
    }

    public Decision requestAndDispatch(String device, Action action, boolean synchronize) {
        return (Decision)
                submitRequest("alice", new Request.Command(createRequestId(), device, action, synchronize, null, true));
    }

    public Decision dispatchPermit(Decision decision) {
        return (Decision) submitRequest(decision.user(), new Request.Dispatch(createRequestId(), decision.permitId()));
    }

    public AdminChange proposeChange(AdminAction action) {
        return (AdminChange) submitRequest("admin1", new Request.ProposeChange(null, action, "test"));
    }

    public AdminChange proposeModel(ModelDefinition definition) {
        return (AdminChange) submitRequest("admin1", new Request.ProposeModel(null, encodeModel(definition), "test"));
    }

    public void approveChange(AdminChange change) {
        submitRequest("admin2", new Request.ApproveChange(null, change.id(), null));
    }

    public void applyChange(AdminAction action) {
        approveChange(proposeChange(action));
    }

    private StationReport createReport(
            String station, Snapshot snapshot, List<PointChange> changes, List<CommandReport> commands) {
        long fromSequence = sequences.getOrDefault(station, 0L);
        long toSequence = fromSequence + changes.size() + commands.size();
        sequences.put(station, toSequence);
        return new StationReport(
                station,
                epochs.getOrDefault(station, 1L),
                fromSequence,
                toSequence,
                snapshot,
                changes,
                commands,
                createWatermark(0));
    }

    private List<String> getStationIds() {
        return state.getModel().getDefinition().stations().stream()
                .map(ModelDefinition.Station::id)
                .toList();
    }

    private String createRequestId() {
        return "request" + ++requestCount;
    }
}
