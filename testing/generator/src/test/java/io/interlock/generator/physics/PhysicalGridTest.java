package io.interlock.generator.physics;

import static io.interlock.core.model.Position.CLOSED;
import static io.interlock.core.model.Position.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.generator.GridGenerator;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** In each network, the device that moves is the first one, Q. */
class PhysicalGridTest {
    // G--a--(T)--b--Q--earth
    @Test
    void detectsEarthOnLiveThroughTransformer() {
        TestNetworkBuilder network =
                new TestNetworkBuilder().addEarthingSwitch("Q", "b", OPEN).addTransformer("T", "a", "b");
        assertThat(findAccident(network, false)).isNull();
        assertThat(findAccident(network.addSource("G", "a"), false)).isEqualTo(AccidentKind.EARTH_ON_LIVE);
    }

    // G--a--Q--b==L==c--E--earth
    @Test
    void detectsEnergizingOfRemoteEarth() {
        TestNetworkBuilder network = new TestNetworkBuilder()
                .addBreaker("Q", "a", "b", OPEN)
                .addSource("G", "a")
                .addLine("L", "b", "c");
        assertThat(findAccident(network, false)).isNull();
        network.addEarthingSwitch("E", "c", CLOSED);
        assertThat(findAccident(network, true)).isEqualTo(AccidentKind.ENERGIZED_EARTH);
    }

    // G1--a--Q--b--G2
    @Test
    void detectsOutOfPhaseCloseUnlessSynchronizedOrInOneExternalNetwork() {
        TestNetworkBuilder network = new TestNetworkBuilder()
                .addBreaker("Q", "a", "b", OPEN)
                .addSource("G1", "a", "north")
                .addSource("G2", "b");
        assertThat(findAccident(network, false)).isEqualTo(AccidentKind.OUT_OF_PHASE_CLOSE);
        assertThat(findAccident(network, true)).isNull();
        assertThat(findAccident(network.addSource("G3", "b", "north"), false)).isNull();
    }

    // G--a--Q--b--D, with a line and then a breaker in parallel to Q
    @Test
    void acceptsOnlySwitchesAsBypassOfDisconnector() {
        TestNetworkBuilder network =
                new TestNetworkBuilder().addDisconnector("Q", "a", "b", CLOSED).addSource("G", "a");
        assertThat(findAccident(network, false)).isNull();
        assertThat(findAccident(network.addLoad("D", "b"), false)).isEqualTo(AccidentKind.DISCONNECTOR_UNDER_LOAD);
        assertThat(findAccident(network.addLine("L", "a", "b"), false)).isEqualTo(AccidentKind.DISCONNECTOR_UNDER_LOAD);
        assertThat(findAccident(network.addBreaker("B", "a", "b", CLOSED), false))
                .isNull();
    }

    @Test
    void keepsLiveNodesEqualToRecomputation() {
        ModelDefinition model = GridGenerator.generate(10, 1);
        SplittableRandom random = new SplittableRandom(1);
        for (int run = 0; run < 10; run++) {
            PhysicalGrid grid = createGrid(model);
            BitSet reportedLiveNodes = getLiveNodes(model, grid);
            for (int step = 0; step < 150; step++) {
                int device = random.nextInt(model.switches().size());
                grid.setClosed(device, !grid.isClosed(device), reportedLiveNodes::flip);
                BitSet expected = getLiveNodes(model, new PhysicalGrid(model, grid::isClosed));
                assertThat(getLiveNodes(model, grid)).isEqualTo(expected);
                assertThat(reportedLiveNodes).isEqualTo(expected);
            }
        }
    }

    private static BitSet getLiveNodes(ModelDefinition model, PhysicalGrid grid) {
        return IntStream.range(0, model.nodes().size())
                .filter(grid::isLive)
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    private static AccidentKind findAccident(TestNetworkBuilder network, boolean isSynchronized) {
        return createGrid(network.buildDefinition()).findAccident(0, isSynchronized);
    }

    private static PhysicalGrid createGrid(ModelDefinition model) {
        return new PhysicalGrid(model, device -> model.switches().get(device).normalPosition() == CLOSED);
    }
}
