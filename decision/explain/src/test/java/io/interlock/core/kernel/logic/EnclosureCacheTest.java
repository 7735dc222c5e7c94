package io.interlock.core.kernel.logic;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.explain.oracle.RandomScenario;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.prover.search.WorkMeter;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * <pre>
 * source G -- TIE (open) -- n0 -- B0 -- n1 -- B1 -- ... sensor V
 * </pre>
 */
class EnclosureCacheTest {
    private static final int BREAKER_COUNT = 5_000;

    private final Scenario scenario = createIsland();
    private final GridModel model = scenario.getModel();
    private final Facts facts = new Facts(scenario.getState());
    private final Traversal traversal = new Traversal(model, new WorkMeter());

    private static Scenario createIsland() {
        TestNetworkBuilder builder = new TestNetworkBuilder()
                .addBreaker("TIE", "grid", "n0", Position.OPEN)
                .addSource("G", "grid");
        for (int index = 0; index < BREAKER_COUNT; index++) {
            builder.addBreaker("B" + index, "n" + index, "n" + (index + 1), Position.CLOSED);
        }
        return new Scenario(builder.addSensor("V", "n" + BREAKER_COUNT).buildDefinition())
                .setReading("V", Reading.DEAD);
    }

    @Test
    void traversesADeadIslandOnlyForItsFirstProofs() {
        cacheIsland();
        long firstStep = traversal.getMeter().getStepCount();

        assertThat(checkIslandCut(facts, fixPosition("B7", false))).isTrue();

        assertThat(traversal.getMeter().getStepCount() - firstStep).isLessThan(BREAKER_COUNT / 5);
    }

    @ParameterizedTest
    @CsvSource({"TIE, CLOSED", "TIE, STALE", "V, LIVE", "V, STALE"})
    void rejectsTheCutAndItsSupportOnceTheIslandMayHaveVoltage(String point, Reading reading) {
        cacheIsland();
        Support.Recorder recorder = traversal.resetRecorder();
        assertThat(checkIslandCut(facts.withRecorder(recorder), Frame.CONDUCTING))
                .isTrue();
        Support support = new Support(recorder);
        assertThat(support.agreesWith(facts)).isTrue();

        scenario.setReading(point, reading);

        assertThat(support.agreesWith(facts)).isFalse();
        assertThat(checkIslandCut(facts, Frame.CONDUCTING)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void traversesAnIslandOnlyForItsFirstProofsOfSeparation(boolean isFromTarget) {
        for (int count = 0; count < EnclosureCache.CONNECTIONS_PER_ENTRY; count++) {
            assertThat(checkSeparation("grid", Frame.CONDUCTING, isFromTarget)).isTrue();
        }
        long firstStep = traversal.getMeter().getStepCount();

        assertThat(checkSeparation("grid", fixPosition("B7", false), isFromTarget))
                .isTrue();

        assertThat(traversal.getMeter().getStepCount() - firstStep).isLessThan(BREAKER_COUNT / 5);
        assertThat(checkSeparation("grid", fixPosition("TIE", true), isFromTarget))
                .isFalse();
        assertThat(checkSeparation("n0", Frame.CONDUCTING, isFromTarget)).isFalse();
        assertThat(checkSeparation("n0", fixPosition("B7", false), isFromTarget))
                .isTrue();
    }

    @Test
    void rejectsACutWhoseFrameClosesTheBoundary() {
        cacheIsland();

        assertThat(checkIslandCut(facts, fixPosition("TIE", true))).isFalse();
    }

    @Test
    void acceptsTheSameCutsAsATraversalWithoutHistory() {
        Random random = new Random(1);
        int cachedCount = 0;
        for (int seed = 0; seed < 300; seed++) {
            RandomScenario generator = new RandomScenario(seed, 2);
            GridModel network = generator.getScenario().getModel();
            Traversal reused = new Traversal(network, new WorkMeter());
            for (int index = 0; index < 400; index++) {
                if (index % 20 == 0) {
                    generator.recordOutcome(generator.generateCommand(), random.nextBoolean());
                    generator.changeTags();
                }
                Facts current = new Facts(generator.getScenario().getState());
                Atom atom = generateAtom(network, random);
                cachedCount += reused.enclosures.findEnclosure(atom) == null ? 0 : 1;

                assertThat(checkCut(current, atom, reused))
                        .as("seed %d, %s", seed, atom)
                        .isEqualTo(checkCut(current, atom, new Traversal(network, new WorkMeter())));

                int target = (atom.start() + index) % network.getNodes().size();
                Step.Cut separation =
                        new Step.Cut(new Atom(atom.frame(), atom.start(), Feature.NONE, target, null), index % 3 == 0);
                assertThat(checkCut(current, separation, reused))
                        .as("seed %d, %s", seed, separation)
                        .isEqualTo(checkCut(current, separation, new Traversal(network, new WorkMeter())));
            }
        }
        assertThat(cachedCount).isGreaterThan(10_000);
    }

    private static Atom generateAtom(GridModel network, Random random) {
        Frame frame = new Frame(
                        View.values()[random.nextInt(View.values().length)],
                        Mode.values()[random.nextInt(Mode.values().length)],
                        null)
                .withPosition(random.nextInt(network.getSwitchCount()), random.nextBoolean());
        int features = random.nextBoolean() ? Feature.VOLTAGE : 1 << random.nextInt(15);
        return new Atom(frame, random.nextInt(network.getNodes().size()), features, IdIndex.ABSENT, null);
    }

    private void cacheIsland() {
        assertThat(checkIslandCut(facts, Frame.CONDUCTING)).isTrue();
        assertThat(checkIslandCut(facts, Frame.CONDUCTING)).isTrue();
    }

    private Frame fixPosition(String device, boolean isClosed) {
        return Frame.CONDUCTING.withPosition(model.getPoints().requireIndex(device), isClosed);
    }

    private boolean checkIslandCut(Facts view, Frame frame) {
        int start = model.getNodes().requireIndex("n" + BREAKER_COUNT / 2);
        return checkCut(view, new Atom(frame, start, Feature.VOLTAGE, IdIndex.ABSENT, null), traversal);
    }

    /** Checks a cut from the middle of the island to {@code otherNode}. */
    private boolean checkSeparation(String otherNode, Frame frame, boolean isFromTarget) {
        int middle = model.getNodes().requireIndex("n" + BREAKER_COUNT / 2);
        int other = model.getNodes().requireIndex(otherNode);
        Atom atom = new Atom(frame, isFromTarget ? other : middle, Feature.NONE, isFromTarget ? middle : other, null);
        return checkCut(facts, new Step.Cut(atom, isFromTarget), traversal);
    }

    private static boolean checkCut(Facts view, Atom atom, Traversal search) {
        return checkCut(view, new Step.Cut(atom, false), search);
    }

    private static boolean checkCut(Facts view, Step.Cut cut, Traversal search) {
        return ProofChecker.checkCut(new WorldSet(view), List.of(), cut, search, Long.MAX_VALUE);
    }
}
