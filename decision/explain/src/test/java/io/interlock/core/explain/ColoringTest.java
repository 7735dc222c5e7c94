package io.interlock.core.explain;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Certainty;
import io.interlock.core.api.Color;
import io.interlock.core.api.ColorChange;
import io.interlock.core.api.Reading;
import io.interlock.core.api.SectionColor;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.prover.topology.Coloring;
import io.interlock.core.prover.topology.CommandEffect;
import io.interlock.core.prover.topology.Preview;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.generator.GridGenerator;
import io.interlock.oracle.TestCommand;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares local searches with the full coloring on networks too large for the oracle. */
class ColoringTest {
    @Test
    void localColorsEqualTheFullColoringWhileReadingsChange() {
        TopologyState state = new Scenario(GridGenerator.generate(60, 1)).getState();
        GridModel model = state.getModel();
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 12; round++) {
            for (int count = 0; count < 60; count++) {
                int device = random.nextInt(model.getSwitchCount());
                // Earths appear only in later rounds, so that earlier searches for one exhaust the possible graph.
                if (round > 7 || model.getNode2(device) != IdIndex.ABSENT) {
                    state.setReading(
                            device,
                            count % 4 > 0 ? Reading.STALE : random.nextBoolean() ? Reading.OPEN : Reading.CLOSED);
                }
            }
            Coloring before = Coloring.colorGrid(state);
            random.ints(0, model.getSwitchCount())
                    .filter(device -> state.getReading(device) == Reading.OPEN)
                    .limit(25)
                    .forEach(device -> {
                        TopologyState closed = state.copy();
                        closed.setReading(device, Reading.CLOSED);
                        Coloring after = Coloring.colorGrid(closed);
                        assertThat(new CommandEffect(state, new Command(device, Action.CLOSE, false))
                                        .createPreview()
                                        .colorChanges())
                                .isEqualTo(IntStream.range(0, model.getSectionCount())
                                        .filter(section ->
                                                !before.getColor(section).equals(after.getColor(section)))
                                        .mapToObj(section -> new ColorChange(
                                                model.getSectionId(section),
                                                model.describeSection(section),
                                                before.getColor(section),
                                                after.getColor(section)))
                                        .toList());
                    });
        }
    }

    @Test
    void listsTheNearestChangesButEveryLostLoad() {
        int sectionCount = CommandEffect.MAX_LISTED_SECTIONS + 100;
        TestNetworkBuilder builder = new TestNetworkBuilder().addSource("G", "A.n0");
        for (int index = 0; index < sectionCount; index++) {
            builder.addBreaker("A.Q" + index, "A.n" + index, "A.n" + (index + 1), Position.CLOSED);
        }
        TopologyState state =
                new Scenario(builder.addLoad("far", "A.n" + sectionCount).buildDefinition()).getState();

        Preview preview = new CommandEffect(
                        state, new Command(state.getModel().getPoints().requireIndex("A.Q0"), Action.OPEN, false))
                .createPreview();

        assertThat(preview.colorChanges())
                .hasSize(CommandEffect.MAX_LISTED_SECTIONS)
                .extracting(ColorChange::section)
                .contains("A.n1")
                .doesNotContain("A.n" + sectionCount);
        assertThat(preview.omittedChangeCount()).isEqualTo(100);
        assertThat(preview.loadsLost()).containsExactly("far");
    }

    @Test
    void previewsALargeChangeAndLeavesTheStateUnchanged() {
        TestNetworkBuilder builder = new TestNetworkBuilder().addSource("G", "n0");
        for (int index = 0; index < 600; index++) {
            builder.selectStation("S" + index / 10)
                    .addBreaker("B" + index, "n" + index, "n" + (index + 1), Position.CLOSED);
        }
        Scenario scenario = new Scenario(
                        builder.addLoad("D", "n600").addSensor("V", "n600").buildDefinition())
                .setReading("V", Reading.LIVE);
        Preview preview = scenario.createChecker()
                .previewCommand(Scenario.toCommand(TestCommand.openDevice("B0"), scenario.getModel()));
        assertThat(preview.loadsLost()).containsExactly("D");
        assertThat(preview.colorChanges())
                .hasSize(600)
                .extracting(ColorChange::after)
                .containsOnly(new SectionColor(Color.DEAD, Certainty.CERTAIN));
        assertThat(Coloring.colorGrid(scenario.getState()).getIsland(600)).isZero();
    }

    @Test
    void keepsACopyIndependentOfItsOriginal() {
        Scenario scenario = new Scenario(new TestNetworkBuilder()
                .addSource("G1", "a")
                .addSource("G2", "b")
                .addBreaker("B", "a", "b", Position.OPEN)
                .buildDefinition());
        TopologyState copy = scenario.getState().copy();
        scenario.setReading("B", Reading.CLOSED);
        assertThat(Coloring.colorGrid(scenario.getState()).getIslandCount()).isEqualTo(1);
        assertThat(Coloring.colorGrid(copy).getIslandCount()).isEqualTo(2);
    }
}
