package io.interlock.core.state.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.RecentTrips;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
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
        DEAD,
        /** Dead, but the bay has a source, and the last node a line with the breaker R2. */
        DEAD_BEHIND_SOURCE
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

    @Test
    void findsTheFarEndOfALargeDeadAreaWithoutCrossingIt() {
        assertThat(countVisits(Grid.DEAD_BEHIND_SOURCE, 20_000, "R2", "R2"))
                .isEqualTo(countVisits(Grid.DEAD_BEHIND_SOURCE, 2_000, "R2", "R2"))
                .isLessThan(4_000);
    }

    /** The dead area has 2,000 nodes, and the candidates are those of a storm elsewhere. */
    @Test
    void listsASmallRegionInsteadOfTestingManyCandidates() {
        TestNetworkBuilder builder =
                new TestNetworkBuilder().addSource("G", "grid").addBreaker("X", "grid", "n0", Position.OPEN);
        IntStream.range(0, 2_000)
                .forEach(index -> builder.addBreaker("B" + index, "n" + index, "n" + (index + 1), Position.CLOSED));
        IntStream.range(0, 20_000)
                .forEach(index -> builder.addBreaker("T" + index, "a" + index, "b" + index, Position.OPEN));
        GridModel model = builder.buildModel();
        TopologyState topology = new TopologyState(model);
        IntPredicate isOpen = device -> model.getSwitch(device).normalPosition() == Position.OPEN;
        IntStream.range(0, model.getSwitchCount())
                .forEach(device -> topology.setReading(device, isOpen.test(device) ? Reading.OPEN : Reading.CLOSED));
        RestrictedSwitches switches = new RestrictedSwitches(
                isOpen, () -> IntStream.range(0, model.getSwitchCount()).filter(isOpen));
        CircuitSearch search = new CircuitSearch(topology);

        assertThat((Set<Integer>) search.findRestrictedEnds(model.getPoints().requireIndex("X"), switches, 3))
                .isEmpty();
        assertThat(search.getVisitCount()).isLessThan(30_000);
    }

    /** A plan's search lists every region node by node. */
    @Test
    void findsTheSameEndsOnTheContractedGraph() {
        int findingCount = 0;
        for (int seed = 0; seed < Integer.getInteger("circuits.seeds", 1_500); seed++) {
            Random random = new Random(seed);
            TopologyState topology = new TopologyState(createRandomModel(random, seed % 3 == 0));
            GridModel model = topology.getModel();
            topology.getKernel().getGraphs().setNodeStepLimit(random.nextInt(8));
            for (int round = 0; round < 10; round++) {
                changeRandomPoints(topology, random, round == 0 ? 1 : 0.2);
                IntSet devices = IntOpenHashSet.toSet(random.ints(3, 0, model.getSwitchCount()));
                RestrictedSwitches switches = new RestrictedSwitches(devices::contains, devices::intStream);
                int device = random.nextInt(model.getSwitchCount());

                IntSet expected = new CircuitSearch(topology, node -> false)
                        .findRestrictedEnds(device, switches, Integer.MAX_VALUE);

                assertThat((Set<Integer>)
                                new CircuitSearch(topology).findRestrictedEnds(device, switches, Integer.MAX_VALUE))
                        .as("seed %d, round %d", seed, round)
                        .isEqualTo(expected);
                assertThat((Set<Integer>) new CircuitSearch(topology).findRestrictedEnds(device, switches, 1))
                        .as("seed %d, round %d", seed, round)
                        .hasSize(Math.min(1, expected.size()))
                        .isSubsetOf(expected);
                findingCount += expected.isEmpty() ? 0 : 1;
            }
        }
        assertThat(findingCount).isGreaterThan(1_000);
    }

    /** Up to 30 stations in a tree with a few loops. The search examines the first 128 nodes of a region in any case. */
    private static GridModel createRandomModel(Random random, boolean hasFollowingSources) {
        TestNetworkBuilder builder = new TestNetworkBuilder();
        int nodesPerStation = 3 + random.nextInt(12);
        int nodeCount = nodesPerStation * (1 + random.nextInt(30));
        int sourcePeriod = 5 + random.nextInt(2 * nodeCount);
        int sensorPeriod = 3 + random.nextInt(nodeCount);
        for (int index = 0; index < nodeCount; index++) {
            String node = "n" + index;
            builder.selectStation("S" + index / nodesPerStation);
            int offset = index % nodesPerStation;
            if (offset == 0) {
                builder.addBreaker("B" + index, node, "m" + index, Position.CLOSED);
            }
            for (int count = random.nextInt(8) == 0 ? 2 : 1; index > 0 && count > 0; count--) {
                String id = index + "_" + count;
                String other = "n" + (index - 1 - random.nextInt(offset == 0 ? index : offset));
                Position position = random.nextInt(4) == 0 ? Position.OPEN : Position.CLOSED;
                if (offset == 0) {
                    builder.addLine("L" + id, "m" + index, other);
                } else if (random.nextBoolean()) {
                    builder.addBreaker("B" + id, node, other, position);
                } else {
                    builder.addDisconnector("D" + id, node, other, position);
                }
            }
            if (random.nextInt(sourcePeriod) == 0) {
                builder.addSource("G" + index, node);
            }
            if (hasFollowingSources && random.nextInt(8) == 0) {
                builder.addFollowingSource("W" + index, node);
            }
            if (random.nextInt(sensorPeriod) == 0) {
                builder.addSensor("V" + index, node);
            }
            if (random.nextInt(5) == 0) {
                builder.addLoad("C" + index, node);
            }
        }
        return builder.buildModel();
    }

    private static void changeRandomPoints(TopologyState topology, Random random, double probability) {
        GridModel model = topology.getModel();
        for (int point = 0; point < model.getPoints().size(); point++) {
            if (random.nextDouble() >= probability) {
                continue;
            }
            int draw = random.nextInt(24);
            if (model.isSwitch(point)) {
                topology.setReading(point, draw == 0 ? Reading.STALE : draw < 4 ? Reading.OPEN : Reading.CLOSED);
                topology.setReclosing(point, draw == 1);
                topology.removeOutstanding(point, "P");
                if (draw == 2 || draw == 4) {
                    Command command = new Command(point, draw == 2 ? Action.CLOSE : Action.OPEN, false);
                    topology.putOutstanding(new OutstandingCommand(
                            "P", "operator", command, OutstandingCommand.Phase.DISPATCHED, 0, 0));
                } else if (draw == 5) {
                    topology.getRecentTrips().addTrip(new RecentTrips.Trip(point, 1));
                }
            } else {
                topology.setReading(point, draw < 3 ? Reading.STALE : draw < 7 ? Reading.LIVE : Reading.DEAD);
                topology.setOutOfService(point, draw == 3);
            }
        }
    }

    private static long countVisits(Grid grid, int nodeCount, String restrictedId, String... expectedEnds) {
        TestNetworkBuilder builder = new TestNetworkBuilder()
                .addBreaker("X", "n0", "bay", Position.OPEN)
                .addLine("L", "bay", "far")
                .addBreaker("R", "far", "load", Position.OPEN)
                .addLoad("D", "load");
        for (int index = 0; index < nodeCount; index++) {
            builder.addBreaker("B" + index, "n" + index, "n" + (index + 1), Position.CLOSED);
            if (grid.compareTo(Grid.DEAD) < 0 && index % 10 == 9) {
                builder.addSource("G" + index, "n" + index);
            }
        }
        if (grid == Grid.LIVE_WITH_DISTANT_SENSOR) {
            builder.addSensor("V", "n" + nodeCount);
        } else if (grid == Grid.DEAD_BEHIND_SOURCE) {
            builder.addSource("G", "bay")
                    .addLine("L2", "n" + nodeCount, "far2")
                    .addBreaker("R2", "far2", "end", Position.OPEN);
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

        assertThat(search.findRestrictedEnds(
                                model.getPoints().requireIndex("X"),
                                new RestrictedSwitches(device -> device == restricted, () -> IntStream.of(restricted)),
                                Integer.MAX_VALUE)
                        .intStream()
                        .mapToObj(model.getPoints()::getId))
                .containsExactly(expectedEnds);
        return search.getVisitCount();
    }
}
