package io.interlock.generator;

import static io.interlock.generator.Switchyard.Layout.BREAKER_AND_A_HALF;
import static io.interlock.generator.Switchyard.Layout.DOUBLE_BUSBAR;
import static io.interlock.generator.Switchyard.Layout.RING;
import static io.interlock.generator.Switchyard.Layout.SINGLE_BUS;

import io.interlock.core.model.ModelBuilder;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.Load;
import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.ModelDefinition.Station;
import io.interlock.generator.Switchyard.Layout;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** The inside of one generated station: up to three switchyards, with transformers, sources and loads. */
final class GeneratedStation {
    static final int BACKBONE_KV = 400;
    static final int REGIONAL_KV = 132;
    static final int DISTRIBUTION_KV = 33;

    // A layout that is listed twice is twice as likely.
    private static final List<Layout> BACKBONE_LAYOUTS = List.of(BREAKER_AND_A_HALF, BREAKER_AND_A_HALF, DOUBLE_BUSBAR);
    private static final List<Layout> REGIONAL_LAYOUTS =
            List.of(DOUBLE_BUSBAR, DOUBLE_BUSBAR, DOUBLE_BUSBAR, DOUBLE_BUSBAR, SINGLE_BUS, RING, BREAKER_AND_A_HALF);
    private static final List<Layout> DISTRIBUTION_LAYOUTS = List.of(SINGLE_BUS, SINGLE_BUS, DOUBLE_BUSBAR);

    private static final double FRACTION_WITHOUT_LOADS = 0.12;
    private static final double DOUBLY_FED_PROBABILITY = 0.15;
    private static final double LOAD_BREAK_PROBABILITY = 0.1;

    // The load count is log-logistic. Its median is calibrated to a mean of 90.5 switches for each station.
    private static final double MEDIAN_LOAD_COUNT = 6.6;
    private static final double LOAD_COUNT_SPREAD = 0.45;
    private static final int MAX_LOAD_COUNT = 40;

    private final ModelBuilder model;
    private final String id;
    private final String name;
    private final Switchyard backboneYard;
    private final Switchyard regionalYard;
    private final Switchyard distributionYard;
    private int transformerCount;
    private int sourceCount;

    GeneratedStation(ModelBuilder model, String id, String name) {
        this.model = model;
        this.id = id;
        this.name = name;
        backboneYard = new Switchyard(model, id, BACKBONE_KV);
        regionalYard = new Switchyard(model, id, REGIONAL_KV);
        distributionYard = new Switchyard(model, id, DISTRIBUTION_KV);
        model.addStation(new Station(id, name));
    }

    String getName() {
        return name;
    }

    Switchyard getYard(int nominalKv) {
        return switch (nominalKv) {
            case BACKBONE_KV -> backboneYard;
            case REGIONAL_KV -> regionalYard;
            case DISTRIBUTION_KV -> distributionYard;
            default -> throw new IllegalArgumentException("No switchyard has nominalKv " + nominalKv);
        };
    }

    void addTransformers(int count, int primaryKv, int secondaryKv) {
        for (int index = 0; index < count; index++) {
            String bay = "T" + ++transformerCount;
            List<String> windings = List.of(
                    getYard(primaryKv).addCircuit(bay, BayConnection.Kind.FEEDER),
                    getYard(secondaryKv).addCircuit(bay, BayConnection.Kind.FEEDER));
            model.addTransformer(new Branch(id + "." + bay, name + " " + bay, windings));
        }
    }

    void addSource(int nominalKv, @Nullable String externalNetwork) {
        String bay = "G" + ++sourceCount;
        String description = externalNetwork == null ? "generator " + bay : "infeed from " + externalNetwork;
        String terminal = getYard(nominalKv).addCircuit(bay, BayConnection.Kind.INFEED);
        model.addSource(new Source(id + "." + bay, name + " " + description, terminal, externalNetwork));
    }

    /**
     * Adds the loads and all switchgear. Call it once, after the last line.
     *
     * @param sizeQuantile the station's rank by size, from 0 to 1
     * @param fixedLayout whether the station must have loads and a double busbar at {@link #REGIONAL_KV}
     */
    void buildSwitchgear(Random random, double sizeQuantile, boolean fixedLayout) {
        if (fixedLayout || sizeQuantile >= FRACTION_WITHOUT_LOADS) {
            addDistribution(random, sizeQuantile);
        }
        buildYard(backboneYard, BACKBONE_LAYOUTS, random);
        buildYard(regionalYard, fixedLayout ? List.of(DOUBLE_BUSBAR) : REGIONAL_LAYOUTS, random);
        buildYard(distributionYard, DISTRIBUTION_LAYOUTS, random);
    }

    private void addDistribution(Random random, double sizeQuantile) {
        double sample = MEDIAN_LOAD_COUNT * StrictMath.pow(sizeQuantile / (1 - sizeQuantile), LOAD_COUNT_SPREAD);
        int loadCount = Math.clamp(Math.round(sample), 1, MAX_LOAD_COUNT);
        addTransformers(loadCount <= 3 ? 1 : 2 + loadCount / 16, REGIONAL_KV, DISTRIBUTION_KV);
        addLoad("F1", BayConnection.Kind.FEEDER);
        for (int number = 2; number <= loadCount; number++) {
            String bay = "F" + number;
            if (random.nextDouble() < DOUBLY_FED_PROBABILITY) {
                distributionYard.addParallelCircuit(bay + "B", addLoad(bay, BayConnection.Kind.FEEDER));
            } else {
                addLoad(
                        bay,
                        random.nextDouble() < LOAD_BREAK_PROBABILITY
                                ? BayConnection.Kind.LOAD_BREAK_FEEDER
                                : BayConnection.Kind.FEEDER);
            }
        }
    }

    private String addLoad(String bay, BayConnection.Kind kind) {
        String terminal = distributionYard.addCircuit(bay, kind);
        model.addLoad(new Load(id + "." + bay, name + " feeder " + bay, terminal));
        return terminal;
    }

    private static void buildYard(Switchyard yard, List<Layout> layouts, Random random) {
        List<Layout> supported = layouts.stream().filter(yard::supportsLayout).toList();
        yard.buildLayout(supported.get(random.nextInt(supported.size())));
    }
}
