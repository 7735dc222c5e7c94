package io.interlock.core.explain;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.api.SectionColor;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.topology.Coloring;
import io.interlock.core.prover.topology.LocalColoring;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.generator.GridGenerator;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The oracle's networks are too small for the repair of large components, so a full coloring is the reference here. */
class LocalColoringTest {
    private static final int STEP_COUNT = 1_500;
    private static final int STEPS_PER_LOG_OVERFLOW = 150;

    private final TopologyState state = new Scenario(GridGenerator.generate(80, 1)).getState();
    private final GridModel model = state.getModel();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Deque<Runnable> reversals = new ArrayDeque<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void agreesWithAFullColoringAfterEachChange(boolean isBlackout) {
        if (isBlackout) {
            disconnectSources();
        }
        openRandomSwitches();
        Set<SectionColor> seenColors = new HashSet<>();
        for (int step = 1; step <= STEP_COUNT; step++) {
            while (reversals.size() > random.nextInt(8)) {
                reversals.pop().run();
            }
            IntStream.range(0, random.nextInt(4)).forEach(unused -> applyRandomChange());
            for (int count = 0; step % STEPS_PER_LOG_OVERFLOW == 0 && count < 10_000; count++) {
                state.setReading(0, state.getReading(0));
            }
            seenColors.addAll(assertColorsOfFullColoring(random.nextInt(model.getSwitchCount()), random.nextBoolean()));
        }
        assertThat(seenColors).hasSize(8);
    }

    /** Asks about few or all sections, so that the facts of some components stay unknown. */
    private List<SectionColor> assertColorsOfFullColoring(int device, boolean isClosed) {
        TopologyState moved = state.copy();
        moved.setReading(device, isClosed ? Reading.CLOSED : Reading.OPEN);
        Coloring expected = Coloring.colorGrid(moved);
        LocalColoring actual = state.colorLocally(device, isClosed);
        List<Integer> sections = (random.nextBoolean()
                        ? random.ints(3, 0, model.getSectionCount())
                        : IntStream.range(0, model.getSectionCount()))
                .boxed()
                .toList();
        assertThat(sections)
                .allMatch(section -> actual.deriveColor(
                                model.getSectionNodes(section).getInt(0))
                        .equals(expected.getColor(section)));
        return sections.stream().map(expected::getColor).toList();
    }

    /** Gives the grid dead sections, which a change of an earthing switch or sensor recolors. */
    private void openRandomSwitches() {
        random.ints(model.getSwitchCount() / 30, 0, model.getSwitchCount())
                .forEach(device -> state.setReading(device, Reading.OPEN));
    }

    private void disconnectSources() {
        for (int point = 0; point < model.getPoints().size(); point++) {
            if (!model.isSwitch(point)) {
                state.setReading(point, Reading.DEAD);
            } else if (model.getStationNodes(model.getPointStation(point))
                    .intStream()
                    .anyMatch(node -> !model.getNodeSources(node).isEmpty())) {
                state.setReading(point, Reading.OPEN);
            }
        }
    }

    private void applyRandomChange() {
        if (random.nextInt(20) == 0) {
            int node = random.nextInt(model.getNodes().size());
            state.addPortableEarth(node, "E");
            reversals.push(() -> state.removePortableEarth(node, "E"));
            return;
        }
        int point = random.nextInt(model.getPoints().size());
        Reading previous = state.getReading(point);
        List<Reading> readings = model.isSwitch(point)
                ? List.of(Reading.OPEN, Reading.CLOSED, Reading.STALE)
                : List.of(Reading.DEAD, Reading.LIVE, Reading.STALE);
        state.setReading(point, readings.get(random.nextInt(readings.size())));
        reversals.push(() -> state.setReading(point, previous));
    }
}
