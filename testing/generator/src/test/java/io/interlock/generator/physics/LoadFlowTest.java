package io.interlock.generator.physics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelBuilder;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.BranchEnd;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class LoadFlowTest {
    /**
     * <pre>
     * G1 (300 MW) - a -Q0- a1 ==L1, 10 ohms== b - D (90 MW), W (25 MW, grid-following)
     *               a ==T: 12, -2 and 50 ohms at 200 kV== h, t
     *               h ==L2, 40 ohms== k ==T2 (70 ohms) == b
     * G2 (100 MW) - g -Q1- b
     * </pre>
     */
    private static GridModel createModel() {
        ModelBuilder model = new ModelBuilder();
        model.addStation(new ModelDefinition.Station("S", null));
        List.of("a", "a1", "b", "t", "g").forEach(id -> model.addNode(new ModelDefinition.Node(id, null, "S", 100)));
        List.of("h", "k").forEach(id -> model.addNode(new ModelDefinition.Node(id, null, "S", 200)));
        model.addSwitch(
                new ModelDefinition.Switch("Q0", null, "S", SwitchKind.BREAKER, "a", "a1", Position.CLOSED, false));
        model.addSwitch(
                new ModelDefinition.Switch("Q1", null, "S", SwitchKind.BREAKER, "g", "b", Position.OPEN, false));
        model.addLine(new Branch("L1", null, List.of("a1", "b"), 10.0, 100.0, null));
        model.addLine(new Branch("L2", null, List.of("h", "k"), 40.0, null, null));
        model.addTransformer(new Branch(
                "T",
                null,
                List.of("h", "a", "t"),
                null,
                null,
                List.of(new BranchEnd(12.0, null), new BranchEnd(-2.0, null), new BranchEnd(50.0, null))));
        model.addTransformer(new Branch("T2", null, List.of("k", "b"), 70.0, null, null));
        model.addSource(new ModelDefinition.Source("G1", null, "a", null, false, 300.0));
        model.addSource(new ModelDefinition.Source("G2", null, "g", null, false, 100.0));
        model.addSource(new ModelDefinition.Source("W", null, "b", null, true, 25.0));
        model.addLoad(new ModelDefinition.Load("D", null, "b", false, 90.0, null));
        return GridModel.compile(model.build());
    }

    private static double[] computePowersMw(IntPredicate isClosed, String... pointIds) {
        GridModel model = createModel();
        double[] powersMw = new LoadFlow(model).computePowersMw(isClosed);
        return List.of(pointIds).stream()
                .mapToDouble(id -> powersMw[model.getPowerPoints().getIds().requireIndex(id)])
                .toArray();
    }

    @Test
    void dividesTheFlowByReactancesAtOneVoltage() {
        // The second path has 120 ohms at 200 kV, which are 30 at 100 kV.
        assertThat(computePowersMw(
                        device -> device == 0,
                        "source:G1",
                        "source:G2",
                        "source:W",
                        "load:D",
                        "line:L1@a1",
                        "line:L1@b",
                        "transformer:T@a",
                        "transformer:T@h",
                        "transformer:T@t"))
                .containsExactly(new double[] {-80, 0, -10, 90, 60, -60, 20, -20, 0}, within(1e-9));
    }

    @Test
    void followsTheSwitchesAndSharesTheLoadByCapacity() {
        assertThat(computePowersMw(device -> device == 1, "source:G1", "source:G2", "line:L1@b", "line:L2@h"))
                .containsExactly(new double[] {-60, -20, 0, 60}, within(1e-9));
    }

    @Test
    void followsSchedulesAndReducesThemTogether() {
        for (double loadMw : new double[] {45, 130}) {
            ModelBuilder builder = new ModelBuilder();
            builder.addStation(new ModelDefinition.Station("S", null));
            List.of("a", "b").forEach(id -> builder.addNode(new ModelDefinition.Node(id, null, "S", 100)));
            builder.addLine(new Branch("L", null, List.of("a", "b"), 10.0, 100.0, null));
            builder.addSource(new ModelDefinition.Source("G1", null, "a", null, false, 100.0, 80.0));
            builder.addSource(new ModelDefinition.Source("G2", null, "b", null, false, 295.0, 20.0));
            builder.addSource(new ModelDefinition.Source("export", null, "b", null, false, null, -5.0));
            builder.addLoad(new ModelDefinition.Load("D", null, "b", false, loadMw, null));
            GridModel model = GridModel.compile(builder.build());

            assertThat(new LoadFlow(model)
                            .computePowersMw(device -> true)[
                            model.getPowerPoints().getLinePoint(0, 0)])
                    .isCloseTo(loadMw < 100 ? 40 : 80 + 35.0 / 4, within(1e-9));
        }
    }

    @Test
    void balancesEveryBusOfARandomMesh() {
        Random random = new Random(1);
        int busCount = 300;
        int[][] edges = new int[3 * busCount][];
        SusceptanceNetwork network = new SusceptanceNetwork(busCount);
        for (int index = 0; index < edges.length; index++) {
            int bus = 1 + index % (busCount - 1);
            edges[index] = new int[] {bus, random.nextInt(bus), 1 + random.nextInt(1000)};
            network.addEdge(bus, edges[index][1], edges[index][2]);
        }
        double[] injections = new double[busCount];
        for (int bus = 1; bus < busCount; bus++) {
            injections[bus] = random.nextGaussian();
            injections[0] -= injections[bus];
        }

        double[] angles = network.solveAngles(injections.clone());

        double[] outflows = new double[busCount];
        for (int[] edge : edges) {
            outflows[edge[0]] += edge[2] * (angles[edge[0]] - angles[edge[1]]);
            outflows[edge[1]] -= edge[2] * (angles[edge[0]] - angles[edge[1]]);
        }
        assertThat(outflows).containsExactly(injections, within(1e-9));
    }
}
