package io.interlock.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.Position;
import io.interlock.core.model.PowerPoints;
import io.interlock.generator.physics.LoadFlow;
import io.interlock.generator.physics.PhysicalGrid;
import io.interlock.generator.storm.Storm;
import java.util.DoubleSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GridLoadingTest {
    private static PhysicalGrid createNormalState(ModelDefinition model) {
        return new PhysicalGrid(model, device -> model.switches().get(device).normalPosition() == Position.CLOSED);
    }

    /** Returns the shares of their rating or capacity that the branches and sources carry. */
    private static DoubleSummaryStatistics summarizeLoading(GridModel model, PhysicalGrid physics) {
        ModelDefinition definition = model.getDefinition();
        PowerPoints points = model.getPowerPoints();
        double[] powersMw = new LoadFlow(model).computePowersMw(physics::isClosed);
        assertThat(IntStream.range(0, points.size())
                        .filter(point -> points.getKind(point).compareTo(PowerPoints.Kind.LOAD) >= 0)
                        .mapToDouble(point -> powersMw[point])
                        .sum())
                .isCloseTo(0, within(1e-6));
        return IntStream.range(0, points.size())
                .filter(point -> points.getKind(point) != PowerPoints.Kind.LOAD)
                .mapToDouble(point -> Math.abs(powersMw[point])
                        / switch (points.getKind(point)) {
                            case LINE -> getRatingMw(model, definition.lines().get(points.getElement(point)), point);
                            case TRANSFORMER ->
                                getRatingMw(model, definition.transformers().get(points.getElement(point)), point);
                            default ->
                                definition
                                        .sources()
                                        .get(points.getElement(point))
                                        .maxPowerMw();
                        })
                .summaryStatistics();
    }

    private static double getRatingMw(GridModel model, Branch branch, int point) {
        int end = branch.nodes()
                .indexOf(model.getNode(model.getPowerPoints().getNode(point)).id());
        return branch.ends() == null
                ? branch.ratingMw()
                : branch.ends().get(end).ratingMw();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 12, 120})
    void loadsNothingAboveSeventyPercentInTheNormalState(int stationCount) {
        ModelDefinition plain = StormEquipment.addToModel(GridGenerator.generate(stationCount, stationCount));
        ModelDefinition model = GridLoading.addToModel(plain);

        assertThat(model.switches()).isEqualTo(plain.switches());
        assertThat(GridLoading.addToModel(plain)).isEqualTo(model);
        assertThat(summarizeLoading(GridModel.compile(model), createNormalState(model))
                        .getMax())
                .isBetween(0.3, 0.7);
    }

    @Test
    void loadsRadialFeeders() {
        ModelDefinition model = GridLoading.addToModel(RadialGridGenerator.generate(2, 1));

        assertThat(summarizeLoading(GridModel.compile(model), createNormalState(model))
                        .getMax())
                .isBetween(0.3, 0.7);
    }

    @Test
    void hasAnOverloadInAStorm() {
        ModelDefinition model = GridLoading.addToModel(StormEquipment.addToModel(GridGenerator.generate(420, 1)));
        Map<String, Position> changes = Storm.generate(model, 0, 1).getChangedPositions();
        PhysicalGrid physics = new PhysicalGrid(model, index -> {
            ModelDefinition.Switch device = model.switches().get(index);
            return changes.getOrDefault(device.id(), device.normalPosition()) == Position.CLOSED;
        });

        assertThat(summarizeLoading(GridModel.compile(model), physics).getMax()).isGreaterThan(1);
    }

    @Test
    void refusesToReplaceRatings() {
        ModelDefinition model = GridLoading.addToModel(GridGenerator.generate(3, 1));

        assertThatThrownBy(() -> GridLoading.addToModel(model)).hasMessageContaining("ratingMw");
    }
}
