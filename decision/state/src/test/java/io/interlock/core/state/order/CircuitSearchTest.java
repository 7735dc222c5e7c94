package io.interlock.core.state.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.prover.topology.TopologyState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** n0 -[B0]- n1 -[B1]- n2 ..., and at n0: -(X)- bay === L === far -(R)- load, where R is restricted. */
class CircuitSearchTest {
    enum Grid {
        /** Each tenth node has a source. */
        LIVE_WITHOUT_SENSORS,
        /** As before, with one live sensor at the last node. */
        LIVE_WITH_DISTANT_SENSOR,
        DEAD
    }

    @ParameterizedTest
    @EnumSource(names = {"LIVE_WITHOUT_SENSORS", "LIVE_WITH_DISTANT_SENSOR"})
    void findsTheFarEndWithoutVisitingTheLiveGrid(Grid grid) {
        assertThat(countVisits(grid, 20_000, "R", "R"))
                .isEqualTo(countVisits(grid, 2_000, "R", "R"))
                .isLessThan(1_000);
    }

    @Test
    void visitsNoLargeDeadIslandThatASmallDeadSideCannotEnergize() {
        assertThat(countVisits(Grid.DEAD, 20_000, "B5"))
                .isEqualTo(countVisits(Grid.DEAD, 2_000, "B5"))
                .isLessThan(1_000);
    }

    private static long countVisits(Grid grid, int nodeCount, String restrictedId, String... expectedEnds) {
        TestNetworkBuilder builder = new TestNetworkBuilder()
                .addBreaker("X", "n0", "bay", Position.OPEN)
                .addLine("L", "bay", "far")
                .addBreaker("R", "far", "load", Position.OPEN)
                .addLoad("D", "load");
        for (int index = 0; index < nodeCount; index++) {
            builder.addBreaker("B" + index, "n" + index, "n" + (index + 1), Position.CLOSED);
            if (grid != Grid.DEAD && index % 10 == 9) {
                builder.addSource("G" + index, "n" + index);
            }
        }
        if (grid == Grid.LIVE_WITH_DISTANT_SENSOR) {
            builder.addSensor("V", "n" + nodeCount);
        }
        GridModel model = builder.buildModel();
        TopologyState topology = new TopologyState(model);
        for (int point = 0; point < model.getPoints().size(); point++) {
            topology.setReading(
                    point,
                    model.isSwitch(point)
                            ? Reading.valueOf(
                                    model.getSwitch(point).normalPosition().name())
                            : Reading.LIVE);
        }
        CircuitSearch search = new CircuitSearch(topology);
        int restricted = model.getPoints().requireIndex(restrictedId);

        assertThat(search.findRestrictedEnds(model.getPoints().requireIndex("X"), device -> device == restricted)
                        .intStream()
                        .mapToObj(model.getPoints()::getId))
                .containsExactly(expectedEnds);
        return search.getVisitCount();
    }
}
