package io.interlock.core.state.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** G - n0 -(B0)- n1 -(B1)- n2 ..., and at each node a feeder: ni -(Fi)- bayi -[Di]- loadi, with the sensor Vi at ni. */
class TripSearchTest {
    private static final int FEEDER_COUNT = 400;

    @ParameterizedTest
    @EnumSource(names = {"CLOSED", "STALE"})
    void visitsEachNodeAtMostTwiceForAllTripsOfAnEntry(Reading couplerReading) {
        TestNetworkBuilder builder = new TestNetworkBuilder().addSource("G", "n0");
        for (int index = 0; index < FEEDER_COUNT; index++) {
            builder.addBreaker("B" + index, "n" + index, "n" + (index + 1), Position.CLOSED)
                    .addSensor("V" + index, "n" + index)
                    .addBreaker("F" + index, "n" + index, "bay" + index, Position.CLOSED)
                    .addDisconnector("D" + index, "bay" + index, "load" + index, Position.CLOSED);
        }
        GridModel model = GridModel.compile(builder.buildDefinition());
        IdIndex points = model.getPoints();
        TopologyState topology = new TopologyState(model);
        for (int index = 0; index < FEEDER_COUNT; index++) {
            topology.setReading(points.requireIndex("B" + index), couplerReading);
            topology.setReading(points.requireIndex("V" + index), Reading.LIVE);
            topology.setReading(points.requireIndex("F" + index), Reading.OPEN);
            topology.setReading(points.requireIndex("D" + index), Reading.CLOSED);
        }
        IntList breakers =
                IntArrayList.toList(IntStream.range(0, FEEDER_COUNT).map(index -> points.requireIndex("F" + index)));
        AtomicInteger visitCount = new AtomicInteger();
        TripSearch search = new TripSearch(topology, node -> visitCount.incrementAndGet() < 0);

        List<List<String>> switchesByBreaker = search.findDisconnectedSwitches(breakers).stream()
                .map(switches -> switches.stream().mapToObj(points::getId).toList())
                .toList();

        assertThat(switchesByBreaker.get(7))
                .containsExactlyInAnyOrderElementsOf(
                        couplerReading == Reading.CLOSED ? List.of("D7") : List.of("B6", "B7", "D7"));
        assertThat(visitCount.get()).isLessThanOrEqualTo(2 * model.getNodes().size());
    }
}
