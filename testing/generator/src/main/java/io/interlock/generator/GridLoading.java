package io.interlock.generator;

import static java.util.Objects.requireNonNull;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.BranchEnd;
import io.interlock.core.model.ModelDefinition.Load;
import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.Position;
import io.interlock.core.model.PowerPoints;
import io.interlock.generator.physics.LoadFlow;
import io.interlock.generator.physics.PhysicalGrid;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.IntBinaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Invents reactances, ratings, powers and priorities with which the normal state of a grid has no overload. They depend only on the model. */
public final class GridLoading {
    /** The capacity of an island's grid-forming sources, as a multiple of its load. */
    private static final double RESERVE_FACTOR = 1.5;

    /** The usual power of a load, for each square kilovolt: 5 MW at 33 kV. Below 20 kV, it is 0.15 MW at 11 kV. */
    private static final double LOAD_MW_PER_SQUARE_KV = 5.0 / (33 * 33);

    private static final double MAX_MEAN_LOAD_MW = 40;
    private static final double LOCAL_LOAD_MW = 0.15;
    private static final double FARM_CAPACITY_MW = 10;

    /** The mean reactance of a line, in ohms for each kilovolt: 10 ohms at 132 kV. */
    private static final double LINE_OHMS_PER_KV = 0.075;

    private final Random random = new Random(1);
    private final GridModel model;

    private GridLoading(ModelDefinition definition) {
        model = GridModel.compile(definition);
    }

    /** Returns {@code model} with all values for loading. Throws {@link InvalidInputException} if it has ratings of its own. */
    public static ModelDefinition addToModel(ModelDefinition model) {
        if (PowerPoints.hasRating(model)) {
            throw new InvalidInputException(
                    "--loading would replace the model's ratingMw and other values; omit it to use them");
        }
        return new GridLoading(model).addValues();
    }

    private ModelDefinition addValues() {
        ModelDefinition definition = model.getDefinition();
        IntPredicate isClosed = device -> model.getSwitch(device).normalPosition() == Position.CLOSED;
        List<Load> loads = definition.loads().stream().map(this::addDemand).toList();
        List<Source> sources = addCapacities(new PhysicalGrid(definition, isClosed), loads);
        List<Branch> lines =
                definition.lines().stream().map(this::addLineValues).toList();
        List<Branch> transformers = definition.transformers().stream()
                .map(this::addTransformerValues)
                .toList();
        GridModel draft = GridModel.compile(replaceLists(lines, transformers, sources, loads));
        PowerPoints points = draft.getPowerPoints();
        if (points.size() == 0) {
            return draft.getDefinition();
        }
        double[] powersMw = new LoadFlow(draft).computePowersMw(isClosed);
        // Most branches can then take the flow of a parallel one, and some cannot.
        return replaceLists(
                raiseRatings(lines, points::getLinePoint, powersMw, 0.35, 0.7),
                raiseRatings(transformers, points::getTransformerPoint, powersMw, 0.3, 0.55),
                sources,
                loads);
    }

    private Load addDemand(Load load) {
        double nominalKv = getNominalKv(load.node());
        double meanMw = nominalKv < 20
                ? LOCAL_LOAD_MW
                : Math.min(MAX_MEAN_LOAD_MW, LOAD_MW_PER_SQUARE_KV * nominalKv * nominalKv);
        double powerMw = roundValue(meanMw * drawBetween(0.4, 1.6));
        double rank = random.nextDouble();
        int priority = rank < 0.1 ? 1 : rank < 0.4 ? 2 : 3;
        return new Load(load.id(), load.name(), load.node(), load.shunt(), load.shunt() ? 0 : powerMw, priority);
    }

    /** Divides the capacity of each island among its sources, by their voltage. A source outside them gets the mean. */
    private List<Source> addCapacities(PhysicalGrid physics, List<Load> loads) {
        List<Source> sources = model.getDefinition().sources();
        double[] capacitiesMw = sources.stream()
                .mapToDouble(source -> getNominalKv(source.node()) * drawBetween(0.7, 1.3))
                .toArray();
        BitSet supplying = new BitSet();
        for (BitSet island : physics.findIslands()) {
            double demandMw = loads.stream()
                    .filter(load -> island.get(physics.getNodeIndex(load.node())))
                    .mapToDouble(load -> requireNonNull(load.activePowerMw()))
                    .sum();
            int[] members = IntStream.range(0, sources.size())
                    .filter(index -> !sources.get(index).gridFollowing()
                            && island.get(
                                    physics.getNodeIndex(sources.get(index).node())))
                    .toArray();
            double weight = IntStream.of(members)
                    .mapToDouble(index -> capacitiesMw[index])
                    .sum();
            for (int index : members) {
                capacitiesMw[index] *= RESERVE_FACTOR * demandMw / weight;
                supplying.set(index);
            }
        }
        double meanMw = supplying.stream()
                .mapToDouble(index -> capacitiesMw[index])
                .average()
                .orElse(FARM_CAPACITY_MW);
        List<Source> result = new ArrayList<>();
        for (int index = 0; index < sources.size(); index++) {
            Source source = sources.get(index);
            double capacityMw =
                    source.gridFollowing() ? FARM_CAPACITY_MW : supplying.get(index) ? capacitiesMw[index] : meanMw;
            result.add(new Source(
                    source.id(),
                    source.name(),
                    source.node(),
                    source.externalNetwork(),
                    source.gridFollowing(),
                    Math.min(ModelDefinition.MAX_POWER_MW, Math.ceil(capacityMw))));
        }
        return result;
    }

    /** The least rating is that of a usual conductor: 0.35 kA below 50 kV, 0.65 kA below 300 kV, and else 1.8 kA. */
    private Branch addLineValues(Branch line) {
        double nominalKv = getNominalKv(line.nodes().getFirst());
        double currentKa = nominalKv < 50 ? 0.35 : nominalKv < 300 ? 0.65 : 1.8;
        return addBranchValues(
                line, LINE_OHMS_PER_KV * nominalKv * drawBetween(0.5, 1.5), Math.sqrt(3) * nominalKv * currentKa);
    }

    /** The impedance voltage is 12% of a usual size, of which the least rating is a third. */
    private Branch addTransformerValues(Branch transformer) {
        double nominalKv = getNominalKv(transformer.nodes().getFirst());
        double sizeMw = nominalKv * nominalKv / 350;
        return addBranchValues(transformer, 0.12 * nominalKv * nominalKv / sizeMw, sizeMw / 3);
    }

    private static Branch addBranchValues(Branch branch, double reactanceOhm, double ratingMw) {
        int legCount = branch.nodes().size() > 2 ? branch.nodes().size() : 1;
        double legOhms = roundValue(legCount > 1 ? reactanceOhm / 2 : reactanceOhm);
        return replaceLegs(
                branch,
                IntStream.range(0, legCount)
                        .mapToObj(leg -> new BranchEnd(legOhms, Math.ceil(ratingMw)))
                        .toList());
    }

    /** Raises each rating until the branch's loading is at most a random share between the two bounds. */
    private List<Branch> raiseRatings(
            List<Branch> branches,
            IntBinaryOperator pointFunction,
            double[] powersMw,
            double minShare,
            double maxShare) {
        List<Branch> result = new ArrayList<>();
        for (Branch branch : branches) {
            double share = drawBetween(minShare, maxShare);
            List<BranchEnd> legs = new ArrayList<>();
            for (BranchEnd leg : branch.ends() == null
                    ? List.of(new BranchEnd(branch.reactanceOhm(), branch.ratingMw()))
                    : branch.ends()) {
                double neededMw = Math.abs(powersMw[pointFunction.applyAsInt(result.size(), legs.size())]) / share;
                double ratingMw = Math.max(requireNonNull(leg.ratingMw()), Math.ceil(neededMw));
                legs.add(new BranchEnd(leg.reactanceOhm(), Math.min(ModelDefinition.MAX_POWER_MW, ratingMw)));
            }
            result.add(replaceLegs(branch, legs));
        }
        return result;
    }

    private static Branch replaceLegs(Branch branch, List<BranchEnd> legs) {
        BranchEnd first = legs.getFirst();
        return legs.size() == 1
                ? new Branch(branch.id(), branch.name(), branch.nodes(), first.reactanceOhm(), first.ratingMw(), null)
                : new Branch(branch.id(), branch.name(), branch.nodes(), null, null, legs);
    }

    private ModelDefinition replaceLists(
            List<Branch> lines, List<Branch> transformers, List<Source> sources, List<Load> loads) {
        ModelDefinition definition = model.getDefinition();
        return new ModelDefinition(
                definition.format(),
                definition.stations(),
                definition.nodes(),
                definition.switches(),
                lines,
                transformers,
                sources,
                loads,
                definition.voltageSensors());
    }

    private double getNominalKv(String node) {
        return model.getNode(model.getNodes().requireIndex(node)).nominalKv();
    }

    private double drawBetween(double min, double max) {
        return min + (max - min) * random.nextDouble();
    }

    private static double roundValue(double value) {
        return Math.round(value * 100) / 100.0;
    }
}
