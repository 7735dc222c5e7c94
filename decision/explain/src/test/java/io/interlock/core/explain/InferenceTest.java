package io.interlock.core.explain;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.anyOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.explain.oracle.RandomScenario;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Domain;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Gain;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.ProofChecker;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.prover.search.WorkMeter;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks single inferences of the kernel on random atoms, by evaluating them in random worlds. */
class InferenceTest {
    private static final int SEED_COUNT = 400;
    private static final List<Integer> FEATURES = List.of(
            Feature.NONE,
            Feature.NONE,
            Feature.SOURCE,
            Feature.LOAD,
            Feature.VOLTAGE,
            Feature.EARTH,
            Feature.REPORTED_EARTH,
            Feature.UNHELD_LOAD);

    private final SplittableRandom random = new SplittableRandom(1);
    private TopologyState state;
    private GridModel model;
    private Traversal traversal;

    @Test
    void blocksNoPathThatAWorldHas() {
        forEachState(() -> {
            WorldSet world = createWorld(new Facts(state));
            Frame frame = Frame.CONDUCTING.withView(random.nextBoolean() ? View.CONDUCTING : View.ISOLATION);
            List<Literal> literals = Stream.generate(() -> createAtom(frame))
                    .limit(8)
                    .map(atom -> new Literal(atom, holdsIn(new Literal(atom, true), world)))
                    .toList();
            literals.stream()
                    .filter(Literal::isPositive)
                    .forEach(literal -> assertThat(ProofChecker.checkCut(
                                    new WorldSet(new Facts(state)),
                                    literals,
                                    new Step.Cut(literal.atom(), random.nextBoolean()),
                                    traversal,
                                    Long.MAX_VALUE))
                            .isFalse());
        });
    }

    @Test
    void recordsEveryReadingThatBoundsARegion() {
        forEachState(() -> {
            Frame frame = Frame.CONDUCTING
                    .withView(random.nextBoolean() ? View.CONDUCTING : View.ISOLATION)
                    .withMode(random.nextBoolean() ? Mode.WORLD : Mode.UNKNOWN_ACTIVE);
            Barrier barrier =
                    new Barrier(FEATURES.get(random.nextInt(FEATURES.size())), IntSet.of(selectNode()), List.of());
            int start = selectNode();
            Support.Recorder recorder = new Support.Recorder();
            IntList region = traversal.listRegion(
                    new Facts(state).withRecorder(recorder), frame, start, barrier, Long.MAX_VALUE);
            Support support = new Support(recorder);
            for (int point = 0; point < model.getPoints().size(); point++) {
                for (int status : new int[] {0, Status.ACTIVE, Status.UNKNOWN}) {
                    Facts changed = new Facts(state).withStatus(point, status);
                    assertThat(!support.agreesWith(changed)
                                    || region.containsAll(
                                            traversal.listRegion(changed, frame, start, barrier, Long.MAX_VALUE)))
                            .as("point %d with status %d", point, status)
                            .isTrue();
                }
            }
        });
    }

    /**
     * <pre>
     * s -+- U1 (unknown) - a - B1 - x (barrier)
     *    |                 +-- B2 - y - B3 -+
     *    +- U2 (unknown) ------------------ b
     * </pre>
     */
    @Test
    void recordsThePathThroughAnEarlierBlockedComponent() {
        Scenario scenario = new Scenario(new TestNetworkBuilder()
                        .selectStation("S")
                        .addNodes("s", "a", "x", "y", "b")
                        .addBreaker("U1", "s", "a", Position.OPEN)
                        .addBreaker("U2", "s", "b", Position.OPEN)
                        .addBreaker("B1", "a", "x", Position.CLOSED)
                        .addBreaker("B2", "a", "y", Position.CLOSED)
                        .addBreaker("B3", "y", "b", Position.CLOSED)
                        .buildDefinition())
                .setReading("U1", Reading.STALE)
                .setReading("U2", Reading.STALE);
        model = scenario.getModel();
        Support.Recorder recorder = new Support.Recorder();
        int start = model.getNodes().requireIndex("s");
        Barrier barrier = new Barrier(Feature.NONE, IntSet.of(model.getNodes().requireIndex("x")), List.of());

        assertThat(new Traversal(model, new WorkMeter())
                        .listRegion(
                                new Facts(scenario.getState()).withRecorder(recorder),
                                Frame.CONDUCTING,
                                start,
                                barrier,
                                Long.MAX_VALUE)
                        .toIntArray())
                .containsExactly(start);
        assertThat(new Support(recorder).getKeys().intStream().mapToObj(model.getPoints()::getId))
                .containsOnly("B1", "B2", "B3");
    }

    @Test
    void acceptsNoEdgeOfAnotherNode() {
        forEachState(() -> {
            int start = random.nextInt(model.getNodes().size() - 1);
            int edge = model.getAdjacency().getFirstEdge(start + 1);
            Literal connection = new Literal(
                    new Atom(
                            Frame.CONDUCTING,
                            start,
                            Feature.NONE,
                            model.getAdjacency().getTarget(edge),
                            null),
                    true);
            List<Step> proof = List.of(new Step.Path(connection.atom(), IntList.of(edge)), new Step.Contradiction());
            assertThat(ProofChecker.checkProof(
                            connection.negate(), new WorldSet(new Facts(state)), proof, traversal, Long.MAX_VALUE))
                    .isFalse();
        });
    }

    @Test
    void omitsNoElementFromAGridWideEnumeration() {
        forEachState(() -> {
            int feature = random.nextBoolean() ? Feature.TRAVELING_DISCONNECTOR : Feature.UNKNOWN_DISCONNECTOR;
            Formula.Quantifier exists = (Formula.Quantifier) Frame.CONDUCTING.exists(
                    selectNode(),
                    feature,
                    Feature.NONE,
                    device -> allOf(mayCarryCurrent(device), not(isBypassed(device))));
            Support.Recorder recorder = new Support.Recorder();
            List<Step> proof = List.of(new Step.Enumeration(exists.domain(), true), new Step.Contradiction());
            if (ProofChecker.checkProof(
                    exists, new WorldSet(new Facts(state).withRecorder(recorder)), proof, traversal, Long.MAX_VALUE)) {
                WorldSet world = new WorldSet(new Facts(state)).withValues(selectPoints(), true);
                assertThat(holdsIn(exists, world)).isFalse();
                assertThat(new Support(recorder).agreesWith(new Facts(state)))
                        .isEqualTo(feature == Feature.UNKNOWN_DISCONNECTOR);
            }
        });
    }

    @Test
    void refutesOnlyAUniversalQuantifierWithSomeOfItsElements() {
        forEachState(() -> {
            Domain domain = new Domain(Frame.CONDUCTING, selectNode(), Feature.UNKNOWN_DISCONNECTOR, Feature.NONE);
            IntList nodes = IntList.of(selectNode());
            List<Step> proof = List.of(new Step.Instances(domain, nodes), new Step.Contradiction());
            for (boolean isAll : new boolean[] {false, true}) {
                Formula formula = new Formula.Quantifier(isAll, domain, device -> Formula.of(false));
                assertThat(ProofChecker.checkProof(
                                formula, new WorldSet(new Facts(state)), proof, traversal, Long.MAX_VALUE))
                        .isEqualTo(isAll
                                && !domain.listElementsAt(nodes, new Facts(state))
                                        .isEmpty());
            }
        });
    }

    @Test
    void derivesAConditionThatEveryGainSatisfies() {
        forEachState(() -> {
            int device = random.nextInt(model.getSwitchCount());
            Facts facts = new Facts(state);
            int status = facts.getStatus(device);
            if (status != 0 && status != Status.ACTIVE) {
                return;
            }
            Command command = new Command(device, status == 0 ? Action.CLOSE : Action.OPEN, false);
            SwitchMovement movement = SwitchMovement.of(model, command);
            Facts permitted = facts.withStatus(device, status | Status.of(command));
            for (int count = 0; count < 8; count++) {
                Formula formula = random.nextBoolean() ? createFormula() : anyOf(createFormula(), createFormula());
                IntList activePoints = selectPoints();
                WorldSet moved = new WorldSet(permitted)
                        .withValues(IntList.of(device), command.isClose())
                        .withValues(activePoints, true);
                WorldSet unmoved = new WorldSet(facts).withValues(activePoints, true);
                if (holdsIn(formula, moved) && !holdsIn(formula, unmoved)) {
                    assertThat(holdsIn(new Gain(movement).deriveFormula(formula), unmoved))
                            .as("%s", formula)
                            .isTrue();
                }
            }
        });
    }

    /** A weaker condition would be sound, but would refuse commands that endanger nothing. */
    @Test
    void derivesTheExactGainOfAJunctionOfLiterals() {
        forEachState(() -> {
            int device = random.nextInt(model.getSwitchCount());
            Facts facts = new Facts(state).withStatus(device, Status.UNKNOWN);
            boolean isClose = random.nextBoolean();
            Gain gain = new Gain(
                    SwitchMovement.of(model, new Command(device, isClose ? Action.CLOSE : Action.OPEN, false)));
            Formula first = new Literal(createAtom(Frame.CONDUCTING), isClose);
            Formula second = new Literal(createAtom(Frame.CONDUCTING), random.nextBoolean());
            IntList activePoints = selectPoints();
            WorldSet moved =
                    new WorldSet(facts).withValues(IntList.of(device), isClose).withValues(activePoints, true);
            WorldSet unmoved =
                    new WorldSet(facts).withValues(IntList.of(device), !isClose).withValues(activePoints, true);

            // For an earthing switch, the condition also covers its reading, which no world changes.
            if (!gain.movement().isEarthingSwitch()) {
                for (Formula formula : List.of(allOf(first, second), anyOf(first, second))) {
                    assertThat(holdsIn(gain.deriveFormula(formula), unmoved))
                            .as("%s", formula)
                            .isEqualTo(holdsIn(formula, moved) && !holdsIn(formula, unmoved));
                }
            }
        });
    }

    /** A domain may omit a disconnector for which this is false. */
    private Formula mayCarryCurrent(int disconnector) {
        Frame open = Frame.CONDUCTING.withPosition(disconnector, false);
        return allOf(
                open.reaches(model.getNode1(disconnector), Feature.INFEED),
                open.reaches(model.getNode2(disconnector), Feature.INFEED));
    }

    private Formula isBypassed(int disconnector) {
        return Frame.CONDUCTING
                .withView(View.SWITCHES_ONLY)
                .withPosition(disconnector, false)
                .connects(model.getNode1(disconnector), model.getNode2(disconnector));
    }

    private Formula createFormula() {
        int start = selectNode();
        int features = FEATURES.get(random.nextInt(2, FEATURES.size()));
        boolean usesFirstTerminal = random.nextBoolean();
        UnaryOperator<Formula> sign = random.nextBoolean() ? Formula::not : UnaryOperator.identity();
        Frame bay = Frame.CONDUCTING.withView(View.WITHOUT_BREAKERS);
        return switch (random.nextInt(4)) {
            case 0 ->
                bay.exists(
                        start,
                        Feature.UNKNOWN_DISCONNECTOR,
                        Feature.NONE,
                        device -> allOf(
                                mayCarryCurrent(device),
                                bay.withPosition(device, true).connects(start, model.getNode1(device)),
                                sign.apply(Frame.CONDUCTING
                                        .withPosition(device, false)
                                        .reaches(
                                                usesFirstTerminal ? model.getNode1(device) : model.getNode2(device),
                                                features))));
            case 1 ->
                bay.exists(
                        start,
                        Feature.HELD_LOAD,
                        Feature.NONE,
                        node -> allOf(bay.connects(start, node), sign.apply(Frame.CONDUCTING.reaches(node, features))));
            default ->
                new Literal(
                        createAtom(Frame.CONDUCTING.withMode(
                                random.nextInt(3) == 0 ? Mode.UNCOMMANDED_ACTIVE : Mode.WORLD)),
                        random.nextBoolean());
        };
    }

    private Atom createAtom(Frame frame) {
        int features = FEATURES.get(random.nextInt(FEATURES.size()));
        IntSet ignoredNodes = features == Feature.LOAD && random.nextBoolean()
                ? IntOpenHashSet.toSet(IntStream.generate(this::selectNode).limit(5))
                : null;
        return new Atom(
                frame, selectNode(), features, features == Feature.NONE ? selectNode() : IdIndex.ABSENT, ignoredNodes);
    }

    /** Evaluates {@code formula} with every unassigned point open or dead. */
    private boolean holdsIn(Formula formula, WorldSet world) {
        return switch (formula) {
            case Literal(Atom atom, boolean isPositive) ->
                state.getWorkspace()
                                .pathFinder()
                                .findPath(world, atom, Truth.TRUE, Long.MAX_VALUE)
                                .isFound()
                        == isPositive;
            case Formula.Deferred deferred -> holdsIn(deferred.getFormula(), world);
            case Formula.Junction(boolean isAll, List<Formula> operands) ->
                operands.stream().anyMatch(operand -> holdsIn(operand, world) != isAll) != isAll;
            case Formula.Quantifier quantifier ->
                holdsIn(
                        new Formula.Junction(
                                quantifier.isAll(),
                                quantifier
                                        .domain()
                                        .listElements(world.getFacts(), traversal, Long.MAX_VALUE)
                                        .intStream()
                                        .mapToObj(quantifier::createBody)
                                        .toList()),
                        world);
        };
    }

    private WorldSet createWorld(Facts facts) {
        return new WorldSet(facts).withValues(selectPoints(), true);
    }

    private IntList selectPoints() {
        return IntArrayList.toList(IntStream.range(0, model.getPoints().size()).filter(point -> random.nextBoolean()));
    }

    private int selectNode() {
        return random.nextInt(model.getNodes().size());
    }

    private void forEachState(Runnable check) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            RandomScenario generator = new RandomScenario(seed, seed % 4 == 0 ? 6 : 1);
            state = generator.getScenario().getState();
            model = state.getModel();
            traversal = new Traversal(model, new WorkMeter());
            for (int step = 0; step < 24; step++) {
                generator.recordOutcome(generator.generateCommand(), false);
                check.run();
            }
        }
    }
}
