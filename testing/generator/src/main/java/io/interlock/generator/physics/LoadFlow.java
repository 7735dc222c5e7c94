package io.interlock.generator.physics;

import static java.util.Objects.requireNonNullElse;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.PowerPoints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntBinaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The true active power of a grid, by a full DC load flow. It takes only indices from the service's model, and no topology or solver.
 *
 * <p>In an island with a grid-forming source, each load draws its {@code activePowerMw}. Each source gives its own, or all
 * proportionally less if the loads need less. Without one, a grid-following source gives 40% of its {@code maxPowerMw}. Grid-forming sources
 * share the rest in proportion to their {@code maxPowerMw}, also beyond it.
 */
public final class LoadFlow {
    private static final double FOLLOWING_OUTPUT_SHARE = 0.4;

    /** In ohms for each square kilovolt, for a branch without a reactance. A kilometer of line at 400 kV has 2e-6. */
    private static final double MIN_REACTANCE = 1e-8;

    private final int pointCount;
    private final int[] firstTerminals;
    private final int[] secondTerminals;
    private final List<Leg> legs = new ArrayList<>();
    private final List<Injection> loads = new ArrayList<>();
    private final List<Injection> scheduledOutputs = new ArrayList<>();
    private final List<Injection> formingSources = new ArrayList<>();

    /** Includes the star point of each branch with more than two ends. */
    private int nodeCount;

    /** A branch with two ends, or one leg of a star, which has no {@code secondPoint}. */
    private record Leg(int firstNode, int secondNode, double susceptance, int firstPoint, int secondPoint) {}

    private record Injection(int node, int point, double powerMw) {}

    /** {@code model} must have power points. */
    public LoadFlow(GridModel model) {
        PowerPoints points = model.getPowerPoints();
        ModelDefinition definition = model.getDefinition();
        pointCount = points.size();
        nodeCount = model.getNodes().size();
        firstTerminals =
                IntStream.range(0, model.getSwitchCount()).map(model::getNode1).toArray();
        secondTerminals =
                IntStream.range(0, model.getSwitchCount()).map(model::getNode2).toArray();
        addBranches(model, definition.lines(), points::getLinePoint);
        addBranches(model, definition.transformers(), points::getTransformerPoint);
        for (int index = 0; index < definition.loads().size(); index++) {
            int point = points.getLoadPoint(index);
            double powerMw = requireNonNullElse(definition.loads().get(index).activePowerMw(), 0.0);
            loads.add(new Injection(points.getNode(point), point, powerMw));
        }
        double greatestCapacityMw = definition.sources().stream()
                .map(ModelDefinition.Source::maxPowerMw)
                .filter(Objects::nonNull)
                .reduce(1.0, Math::max);
        for (int index = 0; index < definition.sources().size(); index++) {
            ModelDefinition.Source source = definition.sources().get(index);
            int point = points.getSourcePoint(index);
            double outputMw = requireNonNullElse(
                    source.activePowerMw(),
                    source.gridFollowing()
                            ? FOLLOWING_OUTPUT_SHARE * requireNonNullElse(source.maxPowerMw(), 0.0)
                            : 0.0);
            // A negative output, such as an export, is a load.
            (outputMw < 0 ? loads : scheduledOutputs)
                    .add(new Injection(points.getNode(point), point, Math.abs(outputMw)));
            if (!source.gridFollowing()) {
                // A source without capacity, such as a condenser, still supplies an island that has no other.
                double weight = Math.max(
                        1e-6,
                        requireNonNullElse(
                                source.maxPowerMw(),
                                source.activePowerMw() == null ? greatestCapacityMw : Math.abs(outputMw)));
                formingSources.add(new Injection(points.getNode(point), point, weight));
            }
        }
    }

    private void addBranches(GridModel model, List<Branch> branches, IntBinaryOperator pointFunction) {
        PowerPoints points = model.getPowerPoints();
        for (int index = 0; index < branches.size(); index++) {
            Branch branch = branches.get(index);
            int firstPoint = pointFunction.applyAsInt(index, 0);
            double nominalKv = model.getNode(points.getNode(firstPoint)).nominalKv();
            boolean isStar = branch.nodes().size() > 2;
            for (int end = 0; end < (isStar ? branch.nodes().size() : 1); end++) {
                Double ohms = branch.ends() == null
                        ? branch.reactanceOhm()
                        : branch.ends().get(end).reactanceOhm();
                double reactance = requireNonNullElse(ohms, 0.0) / (nominalKv * nominalKv);
                int point = pointFunction.applyAsInt(index, end);
                int secondPoint = isStar ? IdIndex.ABSENT : pointFunction.applyAsInt(index, 1);
                legs.add(new Leg(
                        points.getNode(point),
                        isStar ? nodeCount : points.getNode(secondPoint),
                        1 / (Math.abs(reactance) < MIN_REACTANCE ? MIN_REACTANCE : reactance),
                        point,
                        secondPoint));
            }
            nodeCount += isStar ? 1 : 0;
        }
    }

    /**
     * Returns the power at each of the model's {@link PowerPoints}, if {@code isClosed} has the contact of each switch. It is NaN where
     * reactances cancel each other.
     */
    public double[] computePowersMw(IntPredicate isClosed) {
        int[] buses = createSets(nodeCount);
        for (int device = 0; device < firstTerminals.length; device++) {
            if (secondTerminals[device] != IdIndex.ABSENT && isClosed.test(device)) {
                joinSets(buses, firstTerminals[device], secondTerminals[device]);
            }
        }
        int busCount = numberSets(buses);
        int[] islands = createSets(busCount);
        legs.forEach(leg -> joinSets(islands, buses[leg.firstNode()], buses[leg.secondNode()]));
        int islandCount = numberSets(islands);

        double[] powersMw = new double[pointCount];
        double[] capacities = sumByIsland(formingSources, buses, islands, islandCount);
        double[] demandsMw = sumByIsland(loads, buses, islands, islandCount);
        double[] offersMw = sumByIsland(scheduledOutputs, buses, islands, islandCount);
        double[] loadFactors = new double[islandCount];
        double[] scheduleFactors = new double[islandCount];
        double[] formingFactors = new double[islandCount];
        for (int island = 0; island < islandCount; island++) {
            if (capacities[island] > 0) {
                double scheduledMw = Math.clamp(demandsMw[island], 0, offersMw[island]);
                loadFactors[island] = 1;
                scheduleFactors[island] = scheduledMw > 0 ? -scheduledMw / offersMw[island] : 0;
                formingFactors[island] = (scheduledMw - demandsMw[island]) / capacities[island];
            }
        }
        double[] injectionsMw = new double[busCount];
        applyInjections(loads, loadFactors, buses, islands, powersMw, injectionsMw);
        applyInjections(scheduledOutputs, scheduleFactors, buses, islands, powersMw, injectionsMw);
        applyInjections(formingSources, formingFactors, buses, islands, powersMw, injectionsMw);

        List<Leg> liveLegs = legs.stream()
                .filter(leg -> capacities[islands[buses[leg.firstNode()]]] > 0
                        && buses[leg.firstNode()] != buses[leg.secondNode()])
                .toList();
        SusceptanceNetwork network = new SusceptanceNetwork(busCount);
        liveLegs.forEach(leg -> network.addEdge(buses[leg.firstNode()], buses[leg.secondNode()], leg.susceptance()));
        double[] angles = network.solveAngles(injectionsMw);
        for (Leg leg : liveLegs) {
            double flowMw = leg.susceptance() * (angles[buses[leg.firstNode()]] - angles[buses[leg.secondNode()]]);
            powersMw[leg.firstPoint()] = Double.isFinite(flowMw) ? flowMw : Double.NaN;
            if (leg.secondPoint() != IdIndex.ABSENT) {
                powersMw[leg.secondPoint()] = -powersMw[leg.firstPoint()];
            }
        }
        return powersMw;
    }

    private static double[] sumByIsland(List<Injection> injections, int[] buses, int[] islands, int islandCount) {
        double[] sums = new double[islandCount];
        injections.forEach(injection -> sums[islands[buses[injection.node()]]] += injection.powerMw());
        return sums;
    }

    private static void applyInjections(
            List<Injection> injections,
            double[] islandFactors,
            int[] buses,
            int[] islands,
            double[] powersMw,
            double[] injectionsMw) {
        for (Injection injection : injections) {
            int bus = buses[injection.node()];
            double powerMw = injection.powerMw() * islandFactors[islands[bus]];
            powersMw[injection.point()] += powerMw;
            injectionsMw[bus] -= powerMw;
        }
    }

    /** Returns a disjoint-set forest, in which no element has a parent with a greater index. */
    private static int[] createSets(int count) {
        int[] parents = new int[count];
        Arrays.setAll(parents, index -> index);
        return parents;
    }

    private static void joinSets(int[] parents, int first, int second) {
        int firstRoot = findRoot(parents, first);
        int secondRoot = findRoot(parents, second);
        parents[Math.max(firstRoot, secondRoot)] = Math.min(firstRoot, secondRoot);
    }

    private static int findRoot(int[] parents, int element) {
        int root = element;
        while (parents[root] != root) {
            parents[root] = parents[parents[root]];
            root = parents[root];
        }
        return root;
    }

    /** Replaces each parent by the dense number of its set, and returns the number of sets. */
    private static int numberSets(int[] parents) {
        int setCount = 0;
        for (int element = 0; element < parents.length; element++) {
            parents[element] = parents[element] == element ? setCount++ : parents[parents[element]];
        }
        return setCount;
    }
}
