package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.AdminAction;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Decision;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Rejection;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Node;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateVersion;
import io.interlock.core.state.StateWriter;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.generator.GridGenerator;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Activates random model updates after a random history, once from a preparation and once without. The preparation is of an
 * earlier version, or of one on a branch that was discarded.
 */
class PreparedActivationTest {
    private static final int SEED_COUNT = 16;
    private static final int UPDATE_COUNT = 8;

    @Test
    void equalsTheMigrationOfTheWholeState() {
        List<History> histories = IntStream.range(0, SEED_COUNT)
                .parallel()
                .mapToObj(History::new)
                .peek(History::runUpdates)
                .toList();

        assertThat(histories.stream()
                        .mapToInt(history -> history.activationCount)
                        .sum())
                .isGreaterThan(SEED_COUNT * UPDATE_COUNT / 3);
        assertThat(histories.stream()
                        .mapToLong(history -> history.voidedPermitCount)
                        .sum())
                .isGreaterThan(SEED_COUNT);
    }

    private static final class History {
        private final Random random;
        private final TestInterlock interlock;
        private final List<Decision> decisions = new ArrayList<>();
        private int spareCount;
        private int activationCount;
        private long voidedPermitCount;

        History(int seed) {
            random = new Random(seed);
            ModelDefinition generated = GridGenerator.generate(4, seed);
            interlock = new TestInterlock(replaceElements(
                    generated,
                    generated.nodes(),
                    generated.switches().stream()
                            .map(device ->
                                    device.kind() == SwitchKind.BREAKER ? device.withAutoReclose(20_000) : device)
                            .toList()));
        }

        void runUpdates() {
            for (int update = 0; update < UPDATE_COUNT; update++) {
                runSteps(40);
                try {
                    AdminChange change = interlock.proposeModel(mutateModel(getDefinition()));
                    EncodedModel model = interlock.getState().findProposedModel(change.id());
                    StateVersion proposed = interlock.getState().publishVersion();
                    for (int pass = 0; pass < 2; pass++) {
                        prepareContexts(
                                random.nextBoolean() ? interlock.getState().publishVersion() : createBranch(proposed),
                                model);
                        runSteps(20);
                    }
                    compareActivations(change);
                } catch (RejectedException e) {
                    assertThat(e.getRejection().kind()).isEqualTo(Rejection.Kind.CONFLICT);
                    interlock
                            .getState()
                            .getProposedChanges()
                            .forEach(change ->
                                    interlock.submitRequest("admin2", new Request.RejectChange(null, change.id())));
                }
            }
        }

        private void compareActivations(AdminChange change) {
            InterlockState full = interlock.getState().copy();
            interlock.approveChange(change);
            InterlockState prepared = interlock.getState();
            interlock.getModels().retainPreparations(List.of());
            Effects effects = full.applyEntry(interlock.getLastEntry(), full.getTerm());

            assertThat(effects).isEqualTo(interlock.getLastEffects());
            assertThat(prepared.createSnapshot()).isEqualTo(full.createSnapshot());
            InterlockState loaded = InterlockState.fromSnapshot(full.createSnapshot(), interlock.getModels());
            assertThat(listDerivedValues(prepared)).isEqualTo(listDerivedValues(loaded));
            activationCount++;
            voidedPermitCount += effects.events().stream()
                    .filter(event -> event.resource() instanceof Permit)
                    .count();
        }

        /** Returns a successor of {@code version} with other permits, tags and readings than the log will have. */
        private StateVersion createBranch(StateVersion version) {
            StateWriter writer = new StateWriter(version.openState());
            Decider decider = new Decider(writer, writer.getState().getTerm(), interlock, applied -> {});
            for (int count = 0; count < 10; count++) {
                String device = selectElement(getDefinition().switches()).id();
                Request command =
                        new Request.Command("branch", device, selectAction(device), false, null, random.nextBoolean());
                ignoreRejection(() -> decider.decideRequest(new Submission("alice", command)));
                ignoreRejection(() -> decider.decideRequest(new Submission("alice", createTagRequest())));
            }
            new Decider(writer, writer.getState().getTerm() + 1, interlock, applied -> {})
                    .startTerm(
                            writer.getState().getLogTimeMs() + random.nextInt(4_000),
                            0,
                            new EntryContent.NewTerm(false, 0));
            return writer.getVersion();
        }

        private static void prepareContexts(StateVersion version, EncodedModel model) {
            try {
                StateQueries.prepareContexts(version, model, 1);
            } catch (InvalidInputException | IndexOutOfBoundsException e) {
                // The model lacks a device that has got a command or tag since the proposal.
            }
        }

        private void runSteps(int count) {
            for (int step = 0; step < count; step++) {
                ignoreRejection(this::runStep);
            }
        }

        private void runStep() {
            String device = selectElement(getDefinition().switches()).id();
            String station = selectElement(getDefinition().stations()).id();
            List<Tag> tags = interlock.getState().getTags();
            switch (random.nextInt(15)) {
                case 0, 1, 2, 3 -> decisions.add(interlock.requestPermit("bob", device, selectAction(device)));
                case 4 -> decisions.add(interlock.requestAndDispatch(device, selectAction(device)));
                case 5, 6 -> advanceRecentPermit();
                case 7, 8 ->
                    interlock.changePoint(
                            device,
                            selectElement(List.of(
                                    PointValue.OPEN, PointValue.OPEN, PointValue.CLOSED, PointValue.INTERMEDIATE)));
                case 9 ->
                    interlock.submitRequest(
                            "alice",
                            tags.size() > random.nextInt(8)
                                    ? new Request.RemoveTag(
                                            null, selectElement(tags).id())
                                    : createTagRequest());
                case 10 -> interlock.advanceTime(random.nextInt(4_000), station);
                case 11 ->
                    interlock.applyChange(new AdminAction.SuspendSensor(
                            selectElement(getDefinition().voltageSensors()).id(), 5));
                case 12 -> interlock.startTerm(random.nextInt(500), random.nextInt(100));
                default -> interlock.connectStations();
            }
        }

        private void advanceRecentPermit() {
            List<Decision> permitted = decisions.stream()
                    .filter(decision -> decision.permit() != null
                            && interlock.getState().findOutstandingPermit(decision.permitId()) != null)
                    .toList();
            if (!permitted.isEmpty()) {
                Decision decision = selectElement(permitted);
                if (interlock.getPermitState(decision) == PermitState.ISSUED) {
                    decisions.set(decisions.indexOf(decision), interlock.dispatchPermit(decision));
                } else {
                    interlock.executeInField(decision);
                }
            }
        }

        private Request createTagRequest() {
            TagKind kind = selectElement(List.of(TagKind.values()));
            return kind == TagKind.DO_NOT_OPERATE
                    ? new Request.AddTag(
                            null,
                            kind,
                            selectElement(getDefinition().switches()).id(),
                            null,
                            null,
                            "test")
                    : new Request.AddTag(
                            null,
                            kind,
                            null,
                            selectElement(getDefinition().nodes()).id(),
                            null,
                            "test",
                            kind == TagKind.PORTABLE_EARTH,
                            null);
        }

        /** Adds bays, which shifts most indices, and may remove a switch or change its kind. */
        private ModelDefinition mutateModel(ModelDefinition model) {
            List<Node> nodes = new ArrayList<>(model.nodes());
            List<Switch> switches = new ArrayList<>(model.switches());
            Switch removed = selectElement(switches);
            if (removed.node2() != null && random.nextBoolean()) {
                switches.remove(removed);
                if (random.nextBoolean()) {
                    switches.add(new Switch(
                            removed.id(),
                            null,
                            removed.station(),
                            SwitchKind.LOAD_BREAK_SWITCH,
                            removed.node1(),
                            removed.node2(),
                            Position.OPEN,
                            false));
                }
            }
            for (int count = 0; count < 6; count++) {
                Node neighbor = selectElement(nodes);
                String id = "spare" + spareCount++;
                nodes.addFirst(new Node(id, null, neighbor.station(), neighbor.nominalKv()));
                switches.addFirst(new Switch(
                        id + ".Q0",
                        null,
                        neighbor.station(),
                        SwitchKind.BREAKER,
                        neighbor.id(),
                        id,
                        Position.OPEN,
                        false));
            }
            return replaceElements(model, nodes, switches);
        }

        private ModelDefinition getDefinition() {
            return interlock.getState().getModel().getDefinition();
        }

        private Action selectAction(String device) {
            return interlock.getFieldValue(device) == PointValue.OPEN ? Action.CLOSE : Action.OPEN;
        }

        private <T> T selectElement(List<T> elements) {
            return elements.get(random.nextInt(elements.size()));
        }
    }

    private static void ignoreRejection(Runnable step) {
        try {
            step.run();
        } catch (RejectedException e) {
            // A random request may conflict with the state.
        }
    }

    /** Returns the indexes that a snapshot does not store. */
    private static List<List<Object>> listDerivedValues(InterlockState state) {
        TopologyState topology = state.getTopology();
        GridModel model = state.getModel();
        NetworkTables tables = state.getTables();
        Stream<List<Object>> points = IntStream.range(0, model.getPoints().size())
                .mapToObj(point -> List.of(
                        topology.getStatus(point),
                        topology.getReading(point),
                        topology.isTagged(point),
                        topology.isReclosing(point),
                        topology.isOutOfService(point),
                        tables.tags().getDeviceTags(point),
                        tables.permits().getPermitsInField(point),
                        tables.permits().getDevicesInField(model.getPointStation(point))));
        Stream<List<Object>> nodes = IntStream.range(0, model.getNodes().size())
                .mapToObj(node -> List.of(
                        topology.getStatus(topology.getNodeKey(node)),
                        topology.getPortableEarths(node),
                        topology.getHolds(model.getNodeSection(node)),
                        tables.tags().getTargetTags(TagKind.HOLD, node),
                        tables.tags().getTargetTags(TagKind.PORTABLE_EARTH, node)));
        List<Object> grid = List.of(
                topology.getStatus(topology.getNodeKey(model.getNodes().size())),
                topology.hasHeldSources(),
                TestInterlock.listOutstanding(state),
                topology.getRecentTrips().getLatestTripVersion(),
                topology.getRecentTrips().getOldestDispatchVersion(Phase.DISPATCHED),
                topology.getRecentTrips().getOldestDispatchVersion(Phase.OVERDUE),
                state.getStationLinks());
        return Stream.concat(Stream.concat(points, nodes), Stream.of(grid)).toList();
    }

    private static ModelDefinition replaceElements(ModelDefinition model, List<Node> nodes, List<Switch> switches) {
        return new ModelDefinition(
                model.format(),
                model.stations(),
                nodes,
                switches,
                model.lines(),
                model.transformers(),
                model.sources(),
                model.loads(),
                model.voltageSensors());
    }
}
