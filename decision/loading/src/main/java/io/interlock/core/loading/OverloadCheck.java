package io.interlock.core.loading;

import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.loading.LoadingVerdict.Doubt;
import io.interlock.core.loading.LoadingVerdict.DoubtKind;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the overloads that one command causes or adds to, alone or after outstanding commands. All its limits count steps, so the
 * result is a function of the state, apart from rounding.
 */
public final class OverloadCheck {
    private static final int MAX_PERMIT_COUNT = 32;
    private static final int MAX_OPENED_YARD_COUNT = 3;

    private final Command command;
    private final Options options;
    private final OverloadFindings findings;
    private final NetworkState state;
    private final FlowNetwork network;
    private final int yard;
    /** That of the measurements themselves, without corrections. */
    private final DataQuality measuredQuality;

    private DcLoadFlow flow;

    /**
     * What a check knows beside the network state.
     *
     * @param hasJustMoved accepts the switches whose last movement the measurements may not show yet
     * @param voidedDevices the switches whose permits the command voids
     * @param countsDistantPermits whether so few permits are outstanding that those outside the command's surroundings count too
     * @param isLenient whether a violation must exceed the tolerance, as in the verification of a permit
     */
    public record Options(
            IntPredicate hasJustMoved, IntSet voidedDevices, boolean countsDistantPermits, boolean isLenient) {
        public static final Options DEFAULTS = new Options(device -> false, IntSets.emptySet(), false, false);
    }

    private OverloadCheck(DcLoadFlow flow, Command command, Options options) {
        this.flow = flow;
        this.command = command;
        this.options = options;
        findings = new OverloadFindings(options.isLenient());
        measuredQuality = new DataQuality(flow);
        state = flow.state;
        network = flow.network;
        yard = network.getSwitchYard(command.device());
    }

    /** {@code flowSupplier} gives the flows of {@code state}, and is called only if the command can move power. */
    public static LoadingVerdict checkCommand(
            NetworkState state, Supplier<DcLoadFlow> flowSupplier, Command command, Options options) {
        if (IdleSwitches.movesNoPower(state, command.device())) {
            return LoadingVerdict.PASSED;
        }
        return new OverloadCheck(flowSupplier.get(), command, options).computeVerdict();
    }

    @SuppressWarnings("ReferenceEquality") // An unchanged flow is the same instance.
    private LoadingVerdict computeVerdict() {
        Scenario scenario = new Scenario().addCommand(command);
        List<YardBuses> partitions = flow.listPartitions(scenario);
        if (partitions.isEmpty()
                && !state.getReading(command.device()).isUnknown()
                && listPermitDevices(IntStream.of(network.yardLoadBreakers[yard]))
                        .isEmpty()) {
            return LoadingVerdict.PASSED;
        }
        YardBuses before = flow.present.topology.getBuses(yard);
        YardBuses after = partitions.isEmpty() ? before : partitions.getFirst();
        Doubt firstDoubt = command.isClose() ? null : findOpeningDoubt(before, after, new DataQuality(flow));
        // Only an inconsistency can end with the correction for lag.
        if (firstDoubt != null && firstDoubt.kind() != DoubtKind.INCONSISTENT_POWER) {
            return new LoadingVerdict(List.of(), firstDoubt, null, null, null);
        }
        CommandFlows alone = new CommandFlows(flow.solveScenario(scenario), null, yard);
        IntSet surroundings = listRelevantYards(alone);
        DcLoadFlow corrected = LaggingMeasurements.correctFlows(flow, surroundings, options.hasJustMoved());

        if (command.isClose()) {
            addHiddenPickUps(flow, before, after, IntList.of());
        }
        if (corrected != flow) {
            addUncorrectedCase(alone, surroundings);
            flow = corrected;
            alone = new CommandFlows(flow.solveScenario(scenario), null, yard);
        }
        DataQuality quality = new DataQuality(flow);
        findings.addCase(alone, quality, command.isClose(), IntList.of(), null);
        Doubt doubt = command.isClose() ? null : findOpeningDoubt(before, after, quality);
        // No permit can turn an opening's doubt into a refusal, or a close's into a permit.
        if (command.isClose() ? !findings.hasDoubt() : doubt == null) {
            if (command.isClose()) {
                addUnknownOpenCase(alone, quality);
            }
            addPermitCases(scenario, alone, surroundings, quality);
        }
        List<LoadingVerdict.Overload> overloads = findings.listOverloads();
        return new LoadingVerdict(
                overloads,
                doubt,
                findings.findMarginalLoading(),
                overloads.isEmpty() ? StabilityRisks.findHighLoading(alone, quality) : null,
                doubt != null
                        ? null
                        : StabilityRisks.findRisk(
                                alone, command.isClose() ? List.of() : after.listParts(network, before)));
    }

    /**
     * Among many permits, as in load shedding, an opening that only relieves the grid needs no further case. That does not hold
     * beside a permitted close, which may supply what the opening would de-energize.
     */
    private IntSet listRelevantYards(CommandFlows alone) {
        IntSet surroundings = alone.listSurroundings();
        boolean isRelief = !options.countsDistantPermits()
                && !command.isClose()
                && alone.isRelief(new DataQuality(flow))
                && streamLoadBreakers(surroundings).noneMatch(device -> PermitSubsets.hasClosePermit(state, device));
        return isRelief ? IntSets.emptySet() : surroundings;
    }

    private IntStream streamLoadBreakers(IntSet yards) {
        return yards.intStream().flatMap(member -> IntStream.of(network.yardLoadBreakers[member]));
    }

    private void addPermitCases(Scenario scenario, CommandFlows alone, IntSet surroundings, DataQuality quality) {
        IntStream nearDevices = streamLoadBreakers(surroundings);
        IntList devices = listPermitDevices(
                options.countsDistantPermits()
                        ? IntStream.concat(nearDevices, IntStream.of(state.listOutstandingDevices()))
                        : nearDevices);
        if (devices.isEmpty()) {
            return;
        }
        IntList ownEdges = IntArrayList.toList(IntStream.concat(
                alone.changedEdges.intStream(),
                surroundings
                        .intStream()
                        .flatMap(nearYard ->
                                IntStream.range(network.firstTerminals[nearYard], network.firstTerminals[nearYard + 1]))
                        .filter(terminal -> network.partners[terminal] != IdIndex.ABSENT
                                && Math.abs(flow.present.findEdgeMeasurementMw(terminal))
                                        > network.ratingsMw[terminal])));
        int nearCount = (int) devices.intStream()
                .filter(device -> surroundings.contains(network.getSwitchYard(device)))
                .count();
        new PermitSubsets(
                        flow,
                        scenario,
                        devices,
                        nearCount,
                        (subset, result) -> addPermitCase(subset, result, ownEdges, quality))
                .solveSubsets(alone);
        if (command.isClose()
                && surroundings
                        .intStream()
                        .anyMatch(nearYard -> flow.present.topology.getBuses(nearYard).isUncertain)) {
            Scenario permits = PermitSubsets.addPermits(state, new Scenario(), devices);
            DcLoadFlow permitted = flow.executeScenario(permits);
            for (YardBuses after : permitted.listPartitions(permits.addCommand(command))) {
                addHiddenPickUps(permitted, permitted.present.topology.getBuses(yard), after, devices);
            }
        }
    }

    private IntList listPermitDevices(IntStream candidates) {
        return IntArrayList.toList(candidates
                .filter(device -> PermitSubsets.hasEffectivePermit(state, device, command.isClose()))
                .filter(device ->
                        device != command.device() && !options.voidedDevices().contains(device))
                .distinct()
                .filter(device -> !IdleSwitches.movesNoPower(state, device, command.device()))
                .limit(MAX_PERMIT_COUNT));
    }

    /** A correction for lag takes unknown switches as closed. If one is open, the measurements may be right as they are. */
    private void addUncorrectedCase(CommandFlows alone, IntSet surroundings) {
        DataQuality quality = new DataQuality(flow);
        surroundings
                .intStream()
                .mapToObj(quality::findUnknownSwitch)
                .filter(doubt -> doubt != null)
                .findFirst()
                .ifPresent(doubt -> findings.addCase(alone, quality, command.isClose(), IntList.of(), doubt));
    }

    /** The flows without the command are solved only if a branch that it may affect is overloaded with it. */
    private void addPermitCase(IntList devices, FlowCase after, IntList ownEdges, DataQuality quality) {
        if (after.hasOverload(ownEdges)) {
            FlowCase before = flow.solveScenario(PermitSubsets.addPermits(state, new Scenario(), devices));
            findings.addCase(new CommandFlows(after, before, yard), quality, command.isClose(), devices, null);
        }
    }

    /** Unknown switches that count as closed may hide the angle across a loop, or seem to bypass the close. */
    private void addUnknownOpenCase(CommandFlows alone, DataQuality quality) {
        int[] yards = IntStream.concat(IntStream.of(yard), alone.streamPathYards())
                .filter(candidate -> flow.present.topology.getBuses(candidate).isUncertain)
                .distinct()
                .limit(MAX_OPENED_YARD_COUNT)
                .toArray();
        Doubt doubt = yards.length == 0 ? null : quality.findUnknownSwitch(yards[0]);
        if (doubt != null) {
            Scenario positions = new Scenario();
            IntStream.of(yards)
                    .flatMap(uncertainYard -> IntStream.of(network.yardSwitches[uncertainYard]))
                    .filter(device -> YardBuses.getPosition(state, device) == Status.UNKNOWN)
                    .forEach(device -> positions.setPosition(device, false));
            DcLoadFlow assumed = flow.assumePositions(positions);
            FlowCase after = assumed.solveScenario(positions.addCommand(command));
            if (after.change.gainedTerminals.stream().noneMatch(quality::carriesPower)) {
                findings.addCase(
                        new CommandFlows(after, null, yard), new DataQuality(assumed), true, IntList.of(), doubt);
            }
        }
    }

    /** A side that only unknown switches supply, and on which no power is measured, may be dead. The other side then picks up its loads. */
    private void addHiddenPickUps(DcLoadFlow base, YardBuses before, YardBuses after, IntList permitDevices) {
        List<IntList> sides = before.listParts(network, after);
        BusSupply certainSupply = new BusSupply(base.present.topology, /* takesUnknownAsOpen= */ true);
        for (int index = 0; index < sides.size(); index++) {
            IntList side = sides.get(index);
            if (side.intStream()
                            .anyMatch(terminal ->
                                    measuredQuality.carriesPower(terminal) || certainSupply.isSupplied(terminal))
                    || !base.present.supply.isSupplied(side.getInt(0))) {
                continue;
            }
            IntList otherSide = sides.get(1 - index);
            BitSet otherIsland = new BitSet();
            var unused = certainSupply.listIsland(
                    otherSide.getInt(0), otherIsland, terminal -> !certainSupply.isSupplied(terminal));
            BitSet region = new BitSet();
            IntList terminals = base.present.supply.listIsland(
                    side.getInt(0),
                    region,
                    terminal -> !measuredQuality.carriesPower(terminal)
                            && !certainSupply.isSupplied(terminal)
                            && !otherIsland.get(terminal)
                            && !otherSide.contains(terminal));
            List<YardBuses> cuts = terminals
                    .intStream()
                    .map(terminal -> network.yards[terminal])
                    .distinct()
                    .mapToObj(base.present.topology::getBuses)
                    .filter(partition -> partition.isUncertain)
                    .map(partition -> partition.separateTerminals(
                            member -> region.get(network.firstTerminals[partition.yard] + member)))
                    .filter(cut -> cut.busCount > base.present.topology.getBuses(cut.yard).busCount)
                    .toList();
            if (!cuts.isEmpty()) {
                DcLoadFlow assumed = base.assumePartitions(cuts);
                int first = network.firstTerminals[yard];
                FlowCase pickUp = assumed.solvePartition(assumed.present
                        .topology
                        .getBuses(yard)
                        .joinBuses(side.getInt(0) - first, otherSide.getInt(0) - first));
                findings.addCase(
                        new CommandFlows(pickUp, null, yard),
                        new DataQuality(assumed),
                        true,
                        permitDevices,
                        new DataQuality(base).findUnknownSwitch(cuts.getFirst().yard));
            }
        }
    }

    /** The flow through the switch is known if all flows on one of its sides are, and if those of both sides agree. */
    private @Nullable Doubt findOpeningDoubt(YardBuses before, YardBuses after, DataQuality quality) {
        if (state.getReading(command.device()).isUnknown()) {
            return new Doubt(DoubtKind.UNKNOWN_SWITCH, command.device());
        }
        List<IntList> sides = after.listParts(network, before);
        if (sides.isEmpty() || !flow.present.supply.isSupplied(sides.getFirst().getInt(0))) {
            return null;
        } else if (after.busCount == before.busCount) {
            // Only an unknown switch bypasses it.
            return new Doubt(
                    DoubtKind.UNKNOWN_SWITCH,
                    IntStream.of(network.yardSwitches[yard])
                            .filter(device -> YardBuses.getPosition(state, device) == Status.UNKNOWN)
                            .findFirst()
                            .orElseThrow());
        }
        IntList terminals = flow.present.listBusTerminals(sides.getFirst().getInt(0));
        if (quality.computeMismatchMw(terminals) != 0) {
            return new Doubt(DoubtKind.INCONSISTENT_POWER, network.points[terminals.getInt(0)]);
        } else if (sides.stream()
                .anyMatch(side ->
                        side.intStream().noneMatch(terminal -> Double.isNaN(flow.present.findKnownFlowMw(terminal))))) {
            return null;
        }
        return terminals
                .intStream()
                .mapToObj(quality::findUnknownPower)
                .filter(doubt -> doubt != null)
                .findFirst()
                .orElse(null);
    }
}
