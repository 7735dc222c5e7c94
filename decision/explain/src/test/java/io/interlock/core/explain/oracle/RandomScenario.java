package io.interlock.core.explain.oracle;

import io.interlock.core.api.Reading;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.explain.CommandEvaluator;
import io.interlock.core.explain.ReadingAges;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.prover.search.WorkMeter;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.oracle.TestCommand;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** A seeded random network, with a stream of reading changes and commands. */
public final class RandomScenario {
    /** The configurable rules that the kernel checks. */
    public static final List<ReasonCode> RULES =
            ReasonCode.CHECKED_CODES.stream().filter(ReasonCode::isRule).toList();

    /** From this seed on, a network has grid-following sources and recently moved switches. Every second seed also has a storm. */
    public static final long FIRST_FOLLOWING_SEED = 1L << 41;

    /** From this seed on, breakers trip often and may reclose, and dispatched disconnectors report their travel. */
    public static final long FIRST_STORM_SEED = 1L << 40;

    /** The oracle's work doubles with each breaker that may reclose. */
    private static final int MAX_STORM_BREAKER_COUNT = 2;

    private static final List<Reading> UNKNOWN_POSITIONS =
            List.of(Reading.INTERMEDIATE, Reading.INTERMEDIATE, Reading.FAULTY, Reading.BAD_QUALITY, Reading.STALE);

    private final SplittableRandom random;
    private final TestNetworkBuilder builder = new TestNetworkBuilder();
    private final int nodeCount;
    private final double unknownProbability;
    private final Scenario scenario;
    private final boolean isStorm;
    private final boolean hasFollowingSources;
    private final Set<String> stormBreakers = new HashSet<>();
    private String silentPoint;

    /** Creates a network of 4 to 14 nodes. */
    public RandomScenario(long seed) {
        this(seed, 1);
    }

    /** Creates a network {@code scale} times as large. It has as few unknown readings, so the oracle stays fast. */
    public RandomScenario(long seed, int scale) {
        random = new SplittableRandom(seed);
        isStorm = isStormSeed(seed);
        hasFollowingSources = seed >= FIRST_FOLLOWING_SEED;
        nodeCount = scale * random.nextInt(4, 15);
        unknownProbability = random.nextDouble(0.35) / scale;
        int stationCount = random.nextInt(1, 6);
        for (int node = 0; node < nodeCount; node++) {
            builder.selectStation("S" + node * stationCount / nodeCount).addNodes("n" + node);
        }
        int edgeCount = nodeCount + random.nextInt(5 * scale);
        for (int edge = 1; edge < edgeCount; edge++) {
            int node = edge < nodeCount ? edge : random.nextInt(1, nodeCount);
            addEdge(edge, "n" + node, "n" + random.nextInt(Math.max(0, edge < nodeCount ? node - 3 : 0), node));
        }
        addAttachments();
        boolean hasBypass = random.nextInt(8) == 0;
        if (hasBypass) {
            builder.addBreaker("B0", "n0", "n2", Position.OPEN).addDisconnector("Q0", "n0", "n2", Position.OPEN);
        }
        scenario = new Scenario(builder.buildDefinition());
        silentPoint = scenario.definition.switches().getFirst().id();
        List.copyOf(scenario.readings.keySet()).forEach(this::randomizeReading);
        if (hasBypass) {
            scenario.setReading("B0", Reading.CLOSED).setReading("Q0", Reading.INTERMEDIATE);
        }
        for (int count = random.nextInt(-1, 3); count > 0; count--) {
            scenario.addHold(selectNode());
        }
        if (random.nextInt(8) == 0) {
            scenario.addPortableEarth(selectNode());
        }
        List<ReasonCode> rules = RULES.stream()
                .filter(rule -> hasFollowingSources || rule != ReasonCode.UNPROVEN_ISLAND)
                .toList();
        if (random.nextInt(3) == 0) {
            rules.forEach(rule -> scenario.setMode(rule, selectElement(List.of(RuleMode.values()))));
        } else if (random.nextInt(3) == 0) {
            // With a single rule, no other rule can mask a missed conflict.
            RULES.forEach(rule -> scenario.setMode(rule, RuleMode.DO_NOT_CHECK));
            scenario.setMode(
                    hasFollowingSources && random.nextInt(3) == 0 ? ReasonCode.UNPROVEN_ISLAND : selectElement(rules),
                    RuleMode.LOCKED);
        }
    }

    /** Returns the seeds below {@code count}, a quarter as many from {@link #FIRST_STORM_SEED} on, and an eighth from {@link
     * #FIRST_FOLLOWING_SEED} on. {@code -Dseeds.followingFactor=N} multiplies the last. */
    public static LongStream streamSeeds(long count) {
        LongStream following = LongStream.range(
                FIRST_FOLLOWING_SEED, FIRST_FOLLOWING_SEED + Long.getLong("seeds.followingFactor", 1) * count / 8);
        return LongStream.concat(
                LongStream.concat(
                        LongStream.range(0, count), LongStream.range(FIRST_STORM_SEED, FIRST_STORM_SEED + count / 4)),
                following);
    }

    static boolean isStormSeed(long seed) {
        return seed >= FIRST_FOLLOWING_SEED ? seed % 2 == 1 : seed >= FIRST_STORM_SEED;
    }

    public Scenario getScenario() {
        return scenario;
    }

    /** Changes a reading or ends a permit with some probability, then returns a command. */
    public TestCommand generateCommand() {
        if (random.nextInt(3) == 0) {
            randomizeReading(selectElement(List.copyOf(scenario.readings.keySet())));
        }
        if (random.nextInt(4) == 0) {
            // One point at a time is silent, so that permits retain readings.
            randomizeReading(silentPoint);
            silentPoint = selectElement(List.copyOf(scenario.readings.keySet()));
            scenario.setReading(silentPoint, Reading.STALE);
        }
        if (scenario.outstanding.size() > random.nextInt(1, 12) || scenario.outstanding.size() > 4) {
            TestCommand permit = selectElement(scenario.outstanding);
            scenario.setReading(permit.device(), permit.isClose() ? Reading.CLOSED : Reading.OPEN)
                    .removePermit(permit);
        }
        if (isStorm) {
            changeStormState();
        }
        if (hasFollowingSources) {
            scenario.setRecentlyMoved(
                    selectElement(scenario.definition.switches()).id(), random.nextInt(4) == 0);
        }
        return selectCommand();
    }

    private void changeStormState() {
        Switch device = selectElement(scenario.definition.switches());
        Reading reading = scenario.readings.get(device.id());
        if (device.kind() == SwitchKind.BREAKER) {
            boolean trips = reading == Reading.CLOSED && !hasPermit(device.id());
            if (stormBreakers.size() == MAX_STORM_BREAKER_COUNT && !stormBreakers.contains(device.id())) {
                return;
            }
            stormBreakers.add(device.id());
            if (trips) {
                scenario.setReading(device.id(), Reading.OPEN).recordTrip(device.id());
            }
            scenario.setReclosing(device.id(), random.nextInt(trips ? 2 : 3) == 0);
        } else if (device.kind() == SwitchKind.DISCONNECTOR
                && !isUncertain(device.id())
                && scenario.outstanding.size() < 3) {
            scenario.addPermit(
                    new TestCommand(device.id(), reading == Reading.OPEN, false),
                    random.nextInt(4) == 0 ? Phase.OVERDUE : Phase.DISPATCHED);
            scenario.setReading(
                    device.id(),
                    selectElement(List.of(Reading.INTERMEDIATE, Reading.INTERMEDIATE, Reading.STALE, reading)));
        }
    }

    private TestCommand selectCommand() {
        Switch device = selectElement(scenario.definition.switches());
        for (int attempt = 0; attempt < 3 && isUncertain(device.id()); attempt++) {
            device = selectElement(scenario.definition.switches());
        }
        boolean isClose = (scenario.readings.get(device.id()) == Reading.OPEN) != (random.nextInt(50) == 0);
        return new TestCommand(device.id(), isClose, isClose && random.nextInt(5) == 0);
    }

    /** Makes a permitted command outstanding, and sometimes a refused one, as an override or a later reading would. */
    public void recordOutcome(TestCommand command, boolean isPermitted) {
        if ((isPermitted && !hasPermit(command.device()))
                || (!isUncertain(command.device()) && random.nextInt(8) == 0)) {
            scenario.addPermit(
                    command,
                    selectElement(
                            List.of(Phase.ISSUED, Phase.ISSUED, Phase.DISPATCHED, Phase.DISPATCHED, Phase.OVERDUE)));
        }
    }

    /** Adds or removes a hold or portable earth, with some probability. */
    public void changeTags() {
        switch (random.nextInt(16)) {
            case 0, 1 -> scenario.addHold(selectNode());
            case 2 -> scenario.removeHolds();
            case 3 -> scenario.togglePortableEarth("n" + random.nextInt(2) * (nodeCount - 1));
            default -> {}
        }
    }

    /** Judges commands on a copy with other readings, which shares its cached proofs with the scenario's state. */
    public void judgeOnDivergedCopy() {
        TopologyState copy = scenario.getState().copy();
        for (int count = 0; count < 3; count++) {
            Switch device = selectElement(scenario.definition.switches());
            copy.setReading(
                    scenario.getModel().getPoints().requireIndex(device.id()),
                    random.nextBoolean() ? Reading.OPEN : Reading.CLOSED);
            var unused = new CommandEvaluator(copy, scenario.getModes(), ReadingAges.UNAVAILABLE)
                    .checkCommand(Scenario.toCommand(selectCommand(), scenario.getModel()));
        }
    }

    /** Starts a check that the hard work limit may abort at any step, and returns whether it did. */
    public boolean abortCheck() {
        TestCommand command = selectCommand();
        try {
            var unused = scenario.getState()
                    .getWorkMeter()
                    .runWithin(random.nextInt(1 << random.nextInt(2, 12)), () -> scenario.checkCommand(command));
            return false;
        } catch (WorkMeter.LimitExceededException e) {
            return true;
        }
    }

    private boolean isUncertain(String device) {
        return scenario.readings.get(device).isUnknown() || hasPermit(device);
    }

    private boolean hasPermit(String device) {
        return scenario.outstanding.stream().anyMatch(permit -> permit.device().equals(device));
    }

    private void randomizeReading(String point) {
        boolean isSensor = point.startsWith("V");
        boolean wasClosedBreaker = point.startsWith("B") && scenario.readings.get(point) == Reading.CLOSED;
        if (random.nextDouble() < unknownProbability) {
            scenario.setReading(point, isSensor ? Reading.BAD_QUALITY : selectElement(UNKNOWN_POSITIONS));
        } else if (isSensor) {
            scenario.setReading(point, random.nextBoolean() ? Reading.LIVE : Reading.DEAD);
        } else {
            scenario.setReading(
                    point, random.nextDouble() < (point.startsWith("E") ? 0.3 : 0.55) ? Reading.CLOSED : Reading.OPEN);
        }
        if (wasClosedBreaker && scenario.readings.get(point) == Reading.OPEN) {
            scenario.recordTrip(point);
        }
    }

    private void addEdge(int index, String node1, String node2) {
        switch (random.nextInt(index == 1 ? 3 : 0, 14)) {
            case 0 -> builder.addLine("L" + index, node1, node2);
            case 1 -> builder.addLine("L" + index, node1, node2, random.nextBoolean() ? selectNode() : node2);
            case 2 -> builder.addTransformer("T" + index, node1, node2);
            case 3 -> builder.addLoadBreakSwitch("W" + index, node1, node2, Position.OPEN);
            case 4 -> builder.addSynchroCheckBreaker("Y" + index, node1, node2, Position.OPEN);
            case 5, 6, 7 -> builder.addBreaker("B" + index, node1, node2, Position.OPEN);
            default -> builder.addDisconnector("Q" + index, node1, node2, Position.OPEN);
        }
    }

    private void addAttachments() {
        for (int count = hasFollowingSources ? random.nextInt(1, 3) : 0; count > 0; count--) {
            builder.addFollowingSource("F" + count, selectNode());
        }
        for (int count = random.nextInt(hasFollowingSources ? 3 : 4); count > 0; count--) {
            builder.addSource("G" + count, selectNode(), random.nextBoolean() ? "north" : null);
        }
        for (int count = random.nextInt(4); count > 0; count--) {
            builder.addLoad("D" + count, selectNode(), random.nextInt(5) == 0);
        }
        for (int count = random.nextInt(4); count > 0; count--) {
            builder.addEarthingSwitch("E" + count, selectNode(), Position.OPEN);
        }
        for (int count = random.nextInt(3); count > 0; count--) {
            builder.addSensor("V" + count, selectNode());
        }
    }

    private String selectNode() {
        return "n" + random.nextInt(nodeCount);
    }

    private <T> T selectElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
