package io.interlock.core.explain;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.ProofChecker;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.search.PathFinder;
import io.interlock.core.prover.search.ProofSearch;
import io.interlock.core.prover.search.Solution;
import io.interlock.core.prover.search.Workspace;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.generator.GridGenerator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches on a grid whose islands are large enough to be cached. */
class PathSearchTest {
    private static final List<View> VIEWS = List.of(View.CONDUCTING, View.SYNCHRONOUS, View.ISOLATION);

    private final TopologyState state = new Scenario(GridGenerator.generate(100, 1)).getState();
    private final GridModel model = state.getModel();
    private final Workspace workspace = state.getWorkspace();
    private final WorldSet worlds = new WorldSet(new Facts(state));
    private final int gridNode = model.getNode1(model.getPoints().requireIndex("S1.132.L1.Q0"));

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void kernelAcceptsEveryPathAndCutWhileIslandsChange(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        deenergizeSensors();
        int[] points = random.ints(model.getPoints().size() / 8, 0, model.getSwitchCount())
                .toArray();
        int cutCount = 0;
        for (int round = 0; round < 4_000; round++) {
            state.setReading(
                    points[random.nextInt(points.length)],
                    List.of(Reading.OPEN, Reading.CLOSED, Reading.STALE).get(random.nextInt(3)));
            int sensor =
                    random.nextInt(model.getSwitchCount(), model.getPoints().size());
            state.setReading(sensor, random.nextBoolean() ? Reading.LIVE : Reading.STALE);
            Frame frame = Frame.CONDUCTING
                    .withView(VIEWS.get(random.nextInt(VIEWS.size())))
                    .withPosition(points[random.nextInt(points.length)], random.nextBoolean());
            int start = random.nextInt(model.getNodes().size());
            Formula formula = random.nextBoolean()
                    ? frame.reaches(start, Feature.LIVE_SENSOR)
                    : frame.connects(start, random.nextInt(model.getNodes().size()));
            Atom atom = ((Formula.Literal) formula).atom();
            Truth bound = random.nextBoolean() ? Truth.TRUE : Truth.UNCERTAIN;

            PathFinder.Result result = workspace.pathFinder().findPath(worlds, atom, bound, Long.MAX_VALUE);

            Atom exact =
                    atom.withStart(frame.withMode(bound == Truth.TRUE ? Mode.CERTAIN : Mode.POSSIBLE), atom.start());
            Step step = result.isFound()
                    ? new Step.Path(exact, result.edges())
                    : new Step.Cut(exact, result.outcome() == PathFinder.Outcome.TARGET_EXHAUSTED);
            assertThat(ProofChecker.checkProof(
                            new Formula.Literal(exact, !result.isFound()),
                            worlds,
                            List.of(step, new Step.Contradiction()),
                            workspace.traversal(),
                            Long.MAX_VALUE))
                    .as("round %d: %s", round, step)
                    .isTrue();
            cutCount += result.isFound() ? 0 : 1;
            state.setReading(sensor, Reading.DEAD);
        }
        assertThat(cutCount).isBetween(400, 3_600);
    }

    @Test
    void refutesAPathThroughTheWholeGridWithoutVisitingItsNodes() {
        deenergizeSensors();

        assertThat(countCutSteps(Frame.CONDUCTING)).isLessThan(model.getNodes().size() / Workspace.VISITS_PER_STEP / 2);
    }

    @Test
    void proofSearchStaysValidAfterALaterOneHasReusedItsArrays() {
        Formula supplied = Frame.CONDUCTING.reaches(gridNode, Feature.SOURCE);
        ProofSearch earlier = new ProofSearch(workspace, 100_000);
        assertThat(earlier.solveFormula(Frame.CONDUCTING.reaches(gridNode, Feature.BRANCH), worlds.getFacts()))
                .isInstanceOf(Solution.Witness.class);

        new ProofSearch(workspace, 100_000)
                .solveFormula(Frame.CONDUCTING.withView(View.WITHOUT_SWITCHES).connects(0, 1), worlds.getFacts());

        assertThat(earlier.solveFormula(supplied, worlds.getFacts())).isInstanceOf(Solution.Witness.class);
    }

    private long countCutSteps(Frame frame) {
        long firstStep = workspace.getStepCount();
        Atom atom = new Atom(frame, gridNode, Feature.LIVE_SENSOR, IdIndex.ABSENT, null);
        assertThat(workspace
                        .pathFinder()
                        .findPath(worlds, atom, Truth.TRUE, Long.MAX_VALUE)
                        .outcome())
                .isEqualTo(PathFinder.Outcome.START_EXHAUSTED);
        return workspace.getStepCount() - firstStep;
    }

    private void deenergizeSensors() {
        for (int sensor = model.getSwitchCount(); sensor < model.getPoints().size(); sensor++) {
            state.setReading(sensor, Reading.DEAD);
        }
    }
}
