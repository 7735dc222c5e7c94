package io.interlock.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.InvalidInputException;
import io.interlock.core.analysis.modelreview.ModelReview;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Node;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.prover.topology.Coloring;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GridGeneratorTest {
    @Test
    void generatesSafeNormalStateAtEverySize() {
        IntStream.concat(IntStream.rangeClosed(1, 80), IntStream.of(420, 1000)).forEach(stationCount -> {
            GridModel model = GridModel.compile(GridGenerator.generate(stationCount, stationCount));
            ModelReview review = ModelReview.reviewModel(model);
            Coloring coloring = ModelReview.colorNormalState(model);
            assertThat(review.stationCount()).isEqualTo(stationCount);
            assertThat(review.findings()).isEmpty();
            assertThat(review.islandCount()).isEqualTo(stationCount < 4 ? 1 : stationCount < 10 ? 2 : 3);
            assertThat(model.getDefinition().loads()).allMatch(load -> getIsland(model, coloring, load.node()) >= 0);
        });
    }

    @Test
    void dependsOnlyOnSizeAndSeed() {
        assertThat(GridGenerator.generate(30, 7))
                .isEqualTo(GridGenerator.generate(30, 7))
                .isNotEqualTo(GridGenerator.generate(30, 8));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 42})
    void generatesAbout38000SwitchesWithAllFeaturesFor420Stations(long seed) {
        ModelDefinition model = GridGenerator.generate(420, seed);
        assertThat(model.switches().size()).isBetween(36_000, 40_000);
        for (String idSuffix : List.of(".BC.Q0", ".BS.Q0", ".R1.Q0", ".D1B.Q0", ".BB1.Q15", ".F2B.Q0")) {
            assertThat(model.switches()).anyMatch(device -> device.id().endsWith(idSuffix));
        }
        assertThat(model.switches().stream().map(Switch::kind).distinct())
                .containsExactlyInAnyOrder(SwitchKind.values());
        assertThat(model.nodes().stream().map(Node::nominalKv).distinct())
                .containsExactlyInAnyOrder(33.0, 132.0, 400.0);
        assertThat(model.lines()).filteredOn(line -> line.nodes().size() == 3).hasSizeGreaterThan(20);
        Collection<Long> stationSizes = model.switches().stream()
                .collect(Collectors.groupingBy(Switch::station, Collectors.counting()))
                .values();
        assertThat(Collections.max(stationSizes)).isGreaterThan(10 * Collections.min(stationSizes));
    }

    @Test
    void leavesFirstTieDeadBetweenTwoIslands() {
        GridModel model = GridModel.compile(GridGenerator.generate(10, 1));
        Coloring coloring = ModelReview.colorNormalState(model);
        assertThat(getIsland(model, coloring, "S7.132.TIE1")).isNegative();
        assertThat(Stream.of("S7.132.TIE1.n1", "S8.132.TIE1.n1").map(node -> getIsland(model, coloring, node)))
                .doesNotHaveDuplicates()
                .doesNotContain(-1);
    }

    @Test
    void hasDistinctNameForEveryStation() {
        PlaceNames names = new PlaceNames(new Random(1));
        assertThat(IntStream.range(0, GridGenerator.MAX_STATION_COUNT)
                        .mapToObj(names::getName)
                        .distinct()
                        .count())
                .isEqualTo(GridGenerator.MAX_STATION_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 20_001})
    void refusesStationCountOutOfRange(int stationCount) {
        assertThatThrownBy(() -> GridGenerator.generate(stationCount, 1))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("but is " + stationCount);
    }

    private static int getIsland(GridModel model, Coloring coloring, String node) {
        return coloring.getIsland(model.getNodeSection(model.getNodes().requireIndex(node)));
    }
}
