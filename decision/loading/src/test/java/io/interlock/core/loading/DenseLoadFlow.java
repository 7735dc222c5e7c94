package io.interlock.core.loading;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.PowerPoints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.ejml.data.DMatrixRMaj;
import org.ejml.dense.row.CommonOps_DDRM;

/** A test oracle: the textbook DC load flow of a small model, with explicit islands and one reference bus for each. */
public final class DenseLoadFlow {
    private DenseLoadFlow() {}

    /** {@code toPoint} is -1 at a star point. */
    private record Edge(int from, int to, double susceptance, int fromPoint, int toPoint) {}

    /** Returns the MW at each power point, if all sources start at 0. */
    public static double[] computePowers(GridModel model, IntPredicate isClosed) {
        return computePowers(model, isClosed, new double[model.getPowerPoints().size()]);
    }

    /** The sources of an island start at {@code previousMw}, and share its imbalance by capacity. */
    public static double[] computePowers(GridModel model, IntPredicate isClosed, double[] previousMw) {
        ModelDefinition definition = model.getDefinition();
        PowerPoints points = model.getPowerPoints();
        List<Edge> edges = listEdges(model);
        int size = model.getNodes().size()
                + definition.lines().size()
                + definition.transformers().size();
        int[] buses = IntStream.range(0, size).toArray();
        for (int device = 0; device < model.getSwitchCount(); device++) {
            if (model.getNode2(device) >= 0 && isClosed.test(device)) {
                mergeLabels(buses, model.getNode1(device), model.getNode2(device));
            }
        }
        int[] islands = buses.clone();
        edges.forEach(edge -> mergeLabels(islands, edge.from(), edge.to()));

        double[] powersMw = new double[points.size()];
        double[] capacitiesMw = new double[size];
        double[] imbalancesMw = new double[size];
        for (int source = 0; source < definition.sources().size(); source++) {
            int point = points.getSourcePoint(source);
            capacitiesMw[islands[points.getNode(point)]] +=
                    definition.sources().get(source).maxPowerMw();
            imbalancesMw[islands[points.getNode(point)]] += previousMw[point];
        }
        for (int load = 0; load < definition.loads().size(); load++) {
            int point = points.getLoadPoint(load);
            int island = islands[points.getNode(point)];
            powersMw[point] =
                    capacitiesMw[island] == 0 ? 0 : definition.loads().get(load).activePowerMw();
            imbalancesMw[island] += powersMw[point];
        }
        for (int source = 0; source < definition.sources().size(); source++) {
            int point = points.getSourcePoint(source);
            int island = islands[points.getNode(point)];
            powersMw[point] = previousMw[point]
                    - imbalancesMw[island] * definition.sources().get(source).maxPowerMw() / capacitiesMw[island];
        }

        double[][] matrix = new double[size][size];
        double[] injectionsMw = new double[size];
        IntStream.range(0, powersMw.length)
                .forEach(point -> injectionsMw[buses[points.getNode(point)]] -= powersMw[point]);
        for (Edge edge : edges) {
            int from = buses[edge.from()];
            int to = buses[edge.to()];
            matrix[from][from] += edge.susceptance();
            matrix[to][to] += edge.susceptance();
            matrix[from][to] -= edge.susceptance();
            matrix[to][from] -= edge.susceptance();
        }
        for (int node = 0; node < size; node++) {
            if (buses[node] != node || islands[node] == node) {
                Arrays.fill(matrix[node], 0);
                matrix[node][node] = 1;
                injectionsMw[node] = 0;
            }
        }
        DMatrixRMaj angles = new DMatrixRMaj(size, 1);
        CommonOps_DDRM.solve(new DMatrixRMaj(matrix), new DMatrixRMaj(injectionsMw), angles);
        for (Edge edge : edges) {
            powersMw[edge.fromPoint()] =
                    edge.susceptance() * (angles.get(buses[edge.from()]) - angles.get(buses[edge.to()]));
            if (edge.toPoint() >= 0) {
                powersMw[edge.toPoint()] = -powersMw[edge.fromPoint()];
            }
        }
        return powersMw;
    }

    private static void mergeLabels(int[] labels, int one, int other) {
        int kept = labels[one];
        int replaced = labels[other];
        Arrays.setAll(labels, index -> labels[index] == replaced ? kept : labels[index]);
    }

    private static List<Edge> listEdges(GridModel model) {
        PowerPoints points = model.getPowerPoints();
        int lineCount = model.getDefinition().lines().size();
        List<Edge> edges = new ArrayList<>();
        for (int index = 0;
                index < lineCount + model.getDefinition().transformers().size();
                index++) {
            int number = index;
            Branch branch = BranchLoading.getDefinition(model, index);
            int[] ends = IntStream.range(0, branch.nodes().size())
                    .map(end -> number < lineCount
                            ? points.getLinePoint(number, end)
                            : points.getTransformerPoint(number - lineCount, end))
                    .toArray();
            double baseOhm = Math.pow(model.getNode(points.getNode(ends[0])).nominalKv(), 2);
            if (ends.length == 2) {
                edges.add(new Edge(
                        points.getNode(ends[0]),
                        points.getNode(ends[1]),
                        baseOhm / branch.reactanceOhm(),
                        ends[0],
                        ends[1]));
            }
            for (int end = 0; ends.length > 2 && end < ends.length; end++) {
                edges.add(new Edge(
                        points.getNode(ends[end]),
                        model.getNodes().size() + index,
                        baseOhm / branch.ends().get(end).reactanceOhm(),
                        ends[end],
                        -1));
            }
        }
        return edges;
    }
}
