package io.interlock.core.explain.oracle;

import io.interlock.core.api.Reading;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.explain.Verdict;
import io.interlock.core.kernel.CommandRequest;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.SwitchKind;
import io.interlock.oracle.Oracle;
import io.interlock.oracle.OraclePhysics;
import io.interlock.oracle.OraclePhysics.Accident;
import io.interlock.oracle.TestCommand;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A seeded sequence of requests, dispatches, movements, late reports, local operations, holds, silence and return on a
 * random network. The evaluator decides from the readings, and {@link OraclePhysics} judges from the true positions.
 * The sequence follows one order of movements, but after each dispatch every order is judged.
 *
 * <p>A seed from {@link RandomScenario#FIRST_STORM_SEED} on adds trips, recloses, overdue commands, overrides and a sensor
 * that always reads dead, or always live. One from {@link RandomScenario#FIRST_FOLLOWING_SEED} on adds grid-following sources, and a clock of whole
 * seconds: every point is reported within 2 s, and a source without the grid or a load runs for up to 2 s.
 */
public final class PhysicalHistory {
    /** Who accepts commands. Except for the first two, it is the evaluator with a planted defect. */
    public enum Decider {
        EVALUATOR,
        /** Finds no conflict beyond the table, so this judges the specification itself. */
        ORACLE,
        IGNORES_CONFLICTS_OF_CLOSES,
        IGNORES_CONFLICTS_OF_OPENS,
        SKIPS_DISPATCH_CHECK,
        IGNORES_DISPATCHED_COMMANDS,
        IGNORES_TRIPS_AFTER_A_DISPATCH,
        IGNORES_AUTO_RECLOSE,
        IGNORES_UNPROVEN_ISLAND,
        IGNORES_RECENT_MOVEMENTS
    }

    private static final int EVENT_COUNT = 150;
    private static final int MAX_PERMIT_COUNT = 5;
    private static final int MAX_HOLD_COUNT = 2;
    private static final int MAX_RECLOSE_COUNT = 2;

    /** The rules that protect supply or that an operator may override, without harm to a crew or a switch. */
    private static final List<ReasonCode> OPTIONAL_RULES = List.of(
            ReasonCode.LOAD_INTERRUPTION,
            ReasonCode.NETWORK_SPLIT,
            ReasonCode.DISCONNECTOR_CHARGING,
            ReasonCode.EARTH_BOUNDARY_LOAD);

    private final SplittableRandom random;
    private final Decider decider;
    private final Scenario scenario;
    private final GridModel model;
    private final List<Switch> operableSwitches;
    private final String stuckDisconnector;
    private final boolean hasSilence;
    private final List<TestCommand> issued = new ArrayList<>();
    private final List<TestCommand> dispatched = new ArrayList<>();
    private final List<TestCommand> executed = new ArrayList<>();
    /** The dispatched openings that were checked, against the rules or a new hold, while a reading was unknown. */
    private final Set<TestCommand> uncertainOpenings = new HashSet<>();

    private final Set<String> travelingDevices = new HashSet<>();
    private final Set<Integer> silentPoints = new HashSet<>();
    private final List<String> heldNodes = new ArrayList<>();
    private final Set<Accident> accidents = EnumSet.noneOf(Accident.class);
    private final List<String> events = new ArrayList<>();

    /** The recloses that can still follow a trip of a breaker with {@code autoRecloseMs}. */
    private final List<TestCommand> recloses = new ArrayList<>();

    /** For each dispatched disconnector, the recloses of the other breakers that have tripped since its dispatch. */
    private final Map<TestCommand, List<TestCommand>> unmodeledRecloses = new HashMap<>();

    private final Set<TestCommand> overdue = new HashSet<>();
    /** For the node of each running grid-following source, the seconds that it has had neither the grid nor a load. */
    private final Map<String, Integer> idleSecondsByNode = new HashMap<>();

    /** For each recently moved switch, the second in which its reading changed. */
    private final Map<String, Integer> movementSecondByDevice = new HashMap<>();

    private int second;
    private final boolean isStorm;
    private final int failedSensor;
    private final boolean isStuckAtLive;
    private OraclePhysics grid;
    private boolean isEnded;
    private int concurrentDispatchCount;

    public PhysicalHistory(long seed, Decider decider) {
        random = new SplittableRandom(~seed);
        this.decider = decider;
        ModelDefinition definition = new RandomScenario(seed).getScenario().definition;
        scenario = new Scenario(definition);
        model = scenario.getModel();
        Switch candidate = selectElement(definition.switches());
        stuckDisconnector = candidate.kind() == SwitchKind.DISCONNECTOR
                        && definition.switches().size() > 1
                        && random.nextBoolean()
                ? candidate.id()
                : null;
        operableSwitches = definition.switches().stream()
                .filter(device -> !device.id().equals(stuckDisconnector))
                .toList();
        hasSilence = random.nextBoolean();
        grid = new OraclePhysics(definition, stuckDisconnector);
        isStorm = RandomScenario.isStormSeed(seed);
        failedSensor = isStorm ? model.getSwitchCount() + random.nextInt(6) : IdIndex.ABSENT;
        isStuckAtLive = seed / 2 % 3 == 0;
        OPTIONAL_RULES.stream()
                .filter(rule -> random.nextInt(4) > 0)
                .forEach(rule -> scenario.setMode(rule, RuleMode.DO_NOT_CHECK));
        if (decider == Decider.IGNORES_UNPROVEN_ISLAND) {
            scenario.setMode(ReasonCode.UNPROVEN_ISLAND, RuleMode.DO_NOT_CHECK);
        }
    }

    /** Runs the history up to its first accident. */
    public PhysicalHistory runEvents() {
        isEnded = !grid.findHazards().isEmpty();
        if (stuckDisconnector != null && random.nextBoolean()) {
            moveIfHazardFree(TestCommand.closeDevice(stuckDisconnector));
        }
        IntStream.range(0, 2 * operableSwitches.size()).forEach(count -> operateLocally());
        reportAllPoints();
        for (int count = 0; count < EVENT_COUNT && !isEnded; count++) {
            if (model.hasFollowingSources() && random.nextInt(6) == 0) {
                advanceClock();
            }
            switch (random.nextInt(isStorm ? 30 : 24)) {
                case 0, 1, 2, 3, 4, 5, 6, 7, 8 -> requestPermit();
                case 9, 10, 11, 12, 13 -> applyToAny(issued, this::dispatchPermit);
                case 14, 15, 16 -> applyToAny(dispatched, this::moveDevice);
                case 17, 18 -> reportAllPoints();
                case 19 -> reportPoint(random.nextInt(model.getPoints().size()));
                case 20, 21 -> toggleSilence();
                case 22 -> addHold();
                case 24, 25, 26 -> tripBreaker();
                case 27, 28 -> applyToAny(recloses, this::endRecloseWindow);
                case 29 -> applyToAny(dispatched, this::markOverdue);
                default -> operateLocally();
            }
        }
        return this;
    }

    public Set<Accident> getAccidents() {
        return accidents;
    }

    /** Returns the number of commands that were dispatched while another had yet to move its device. */
    public int getConcurrentDispatchCount() {
        return concurrentDispatchCount;
    }

    /** A source starts only while no command is pending, and after the voltage that it follows has been reported. */
    private void advanceClock() {
        events.add("second " + ++second);
        for (ModelDefinition.Source source : scenario.definition.sources()) {
            String node = source.node();
            if (source.gridFollowing()
                    && grid.reachesFormingSource(node)
                    && dispatched.isEmpty()
                    && recloses.isEmpty()
                    && second % 2 == 0) {
                idleSecondsByNode.put(node, 0);
            }
        }
        idleSecondsByNode.replaceAll(
                (node, count) -> grid.reachesFormingSource(node) || grid.reachesLoad(node) ? 0 : count + 1);
        idleSecondsByNode.values().removeIf(count -> count >= 2 || random.nextInt(12) == 0);
        grid = grid.withRunningSources(Set.copyOf(idleSecondsByNode.keySet()));
        events.add("running " + idleSecondsByNode.keySet());
        if (second % 2 == 0) {
            reportAllPoints();
        }
        movementSecondByDevice.forEach((device, start) -> scenario.setRecentlyMoved(device, second - start < 3));
        movementSecondByDevice.values().removeIf(start -> second - start >= 3);
    }

    private void setReading(String id, Reading reading) {
        if (model.hasFollowingSources()
                && decider != Decider.IGNORES_RECENT_MOVEMENTS
                && (reading == Reading.OPEN) != (scenario.readings.get(id) == Reading.OPEN)) {
            movementSecondByDevice.put(id, second);
            scenario.setRecentlyMoved(id, true);
        }
        scenario.setReading(id, reading);
    }

    private void requestPermit() {
        Switch device = selectElement(operableSwitches);
        Reading reading = scenario.readings.get(device.id());
        boolean isClose = reading == Reading.OPEN;
        TestCommand command =
                new TestCommand(device.id(), isClose, isClose && device.synchroCheck() && random.nextBoolean());
        List<TestCommand> permits = new ArrayList<>(issued);
        permits.addAll(dispatched);
        permits.addAll(executed);
        if (permits.size() < MAX_PERMIT_COUNT
                && permits.stream().noneMatch(permit -> permit.device().equals(device.id()))
                && decideCommand(command, null)) {
            events.add("issue " + command);
            issued.add(command);
            scenario.addPermit(command);
        }
    }

    private void dispatchPermit(TestCommand command) {
        issued.remove(command);
        if (decider != Decider.SKIPS_DISPATCH_CHECK && !decideCommand(command, "P-" + command.device())) {
            events.add("void " + command);
            scenario.removePermit(command);
            return;
        }
        events.add("dispatch " + command);
        concurrentDispatchCount += dispatched.isEmpty() ? 0 : 1;
        dispatched.add(command);
        markUncertainOpenings(List.of(command));
        if (decider == Decider.IGNORES_DISPATCHED_COMMANDS) {
            scenario.removePermit(command);
        } else {
            scenario.addPermit(command, Phase.DISPATCHED);
        }
        // An overdue command never blocks an opening, which may therefore harm it.
        judgeEveryOrder(!isOpening(command) || overdue.isEmpty());
    }

    /** Reports only the breaker, so sensors lag. The service cannot protect what was dispatched before from the trip itself. */
    private void tripBreaker() {
        Switch device = selectElement(operableSwitches);
        String id = device.id();
        if (device.kind() != SwitchKind.BREAKER
                || !grid.isClosed(id)
                || scenario.readings.get(id) != Reading.CLOSED
                || recloses.size() == MAX_RECLOSE_COUNT
                || Stream.of(dispatched, executed)
                        .flatMap(List::stream)
                        .anyMatch(other -> other.device().equals(id))) {
            return;
        }
        boolean hasAutoReclose = random.nextBoolean();
        events.add("trip " + id + (hasAutoReclose ? " with autoRecloseMs" : ""));
        grid = grid.applyCommand(TestCommand.openDevice(id));
        setReading(id, Reading.OPEN);
        if (decider != Decider.IGNORES_TRIPS_AFTER_A_DISPATCH) {
            scenario.recordTrip(id);
        }
        if (!hasAutoReclose) {
            dispatched.stream()
                    .filter(command -> getKind(command) == SwitchKind.DISCONNECTOR)
                    .forEach(command -> unmodeledRecloses
                            .computeIfAbsent(command, unused -> new ArrayList<>())
                            .add(TestCommand.closeDevice(id)));
        } else if (!recloses.contains(TestCommand.closeDevice(id))) {
            recloses.add(TestCommand.closeDevice(id));
            scenario.setReclosing(id, decider != Decider.IGNORES_AUTO_RECLOSE);
        }
        isEnded |= !grid.findHazards().isEmpty();
        judgeEveryOrder(false);
    }

    /** The window covers the report of a reclose, so a silent breaker then only turns unknown. */
    private void endRecloseWindow(TestCommand reclose) {
        events.add("end the window of " + reclose.device());
        boolean isCommanded = Stream.of(dispatched, executed)
                .flatMap(List::stream)
                .anyMatch(other -> other.device().equals(reclose.device()));
        if (!isCommanded
                && !silentPoints.contains(model.getPoints().requireIndex(reclose.device()))
                && random.nextBoolean()) {
            events.add("reclose " + reclose.device());
            grid = grid.applyCommand(reclose);
            isEnded |= !grid.findHazards().isEmpty();
        }
        reportPoint(model.getPoints().requireIndex(reclose.device()));
        recloses.remove(reclose);
        scenario.setReclosing(reclose.device(), false);
    }

    private void markOverdue(TestCommand command) {
        if (scenario.outstanding.contains(command) && overdue.add(command)) {
            events.add("overdue " + command);
            scenario.markOverdue(command);
        }
    }

    private boolean decideCommand(TestCommand command, String permitId) {
        if (decider == Decider.ORACLE) {
            return decideWithOracle(command);
        }
        Map<ReasonCode, IntSet> waivers = new HashMap<>();
        if (isStorm) {
            OPTIONAL_RULES.forEach(
                    rule -> waivers.put(rule, IntSets.fromTo(0, model.getNodes().size())));
        }
        Verdict verdict = scenario.createChecker()
                .checkRequest(
                        new CommandRequest(Scenario.toCommand(command, model), permitId, waivers, scenario.getModes()));
        if (decider == (command.isClose() ? Decider.IGNORES_CONFLICTS_OF_CLOSES : Decider.IGNORES_CONFLICTS_OF_OPENS)) {
            return verdict.reasons().stream().allMatch(reason -> reason.code() == ReasonCode.PERMIT_CONFLICT);
        }
        if (verdict.approval() != null) {
            List<String> preemptedIds = verdict.preemptions().stream()
                    .map(Verdict.Preemption::permitId)
                    .toList();
            preemptPermits(issued.stream()
                    .filter(permit -> preemptedIds.contains("P-" + permit.device()))
                    .toList());
        }
        return verdict.approval() != null;
    }

    /** The oracle checks a dispatch as a new command. */
    private boolean decideWithOracle(TestCommand command) {
        scenario.getOracleState().removePermit(command);
        Oracle oracle = new Oracle(scenario.getOracleState());
        boolean isAccepted = oracle.checkCommand(command).isEmpty();
        if (isAccepted) {
            preemptPermits(oracle.findPreemptedPermits(command));
        }
        return isAccepted;
    }

    private void preemptPermits(List<TestCommand> permits) {
        for (TestCommand permit : permits) {
            events.add("preempt " + permit);
            issued.remove(permit);
            scenario.removePermit(permit);
        }
    }

    /**
     * Judges each dispatched command after each subset of the others and of the recloses, which covers every order and
     * overlapping travel. Unless {@code isPromised}, an accident only ends the history.
     */
    private void judgeEveryOrder(boolean isPromised) {
        List<TestCommand> movements =
                Stream.concat(dispatched.stream(), recloses.stream()).toList();
        for (int subset = 0; subset < 1 << movements.size() && !isEnded; subset++) {
            OraclePhysics before = grid;
            List<TestCommand> remaining = new ArrayList<>();
            for (int index = 0; index < movements.size(); index++) {
                if ((subset & (1 << index)) != 0) {
                    before = before.applyCommand(movements.get(index));
                } else if (index < dispatched.size()) {
                    remaining.add(dispatched.get(index));
                }
            }
            for (TestCommand command : remaining) {
                judgeMovement(before, command, subset, isPromised);
            }
        }
    }

    private void judgeMovement(OraclePhysics before, TestCommand command, int movedSubset, boolean isPromised) {
        Set<Accident> found = before.findAccidents(command, heldNodes);
        OraclePhysics reclosed = before;
        for (TestCommand reclose : unmodeledRecloses.getOrDefault(command, List.of())) {
            reclosed = reclosed.applyCommand(reclose);
            if (reclosed.findAccidents(command, heldNodes).contains(Accident.DISCONNECTOR_MOVED_UNDER_LOAD)) {
                found.add(Accident.DISCONNECTOR_MOVED_UNDER_LOAD);
            }
        }
        isEnded |= !found.isEmpty();
        if (!isPromised) {
            return;
        }
        // The documented price of never refusing an opening for an unknown reading.
        if (uncertainOpenings.contains(command) || (stuckDisconnector != null && isOpening(command))) {
            found.remove(Accident.HELD_SECTION_LOST_EARTH);
        }
        // A sensor that wrongly reads dead hides a running source.
        if (model.hasFollowingSources()
                && !isStuckAtLive
                && failedSensor != IdIndex.ABSENT
                && failedSensor < model.getPoints().size()) {
            found.remove(Accident.OUT_OF_PHASE_CLOSE);
        }
        if (!uncertainOpenings.isEmpty()) {
            found.remove(Accident.STUCK_DISCONNECTOR_LOADED);
        }
        if (accidents.addAll(found)) {
            events.add("%s by %s after subset %s of %s"
                    .formatted(found, command, Integer.toBinaryString(movedSubset), dispatched));
        }
    }

    private void markUncertainOpenings(List<TestCommand> commands) {
        // The rules of an opening also take a tripped breaker as it reads.
        if (!recloses.isEmpty()
                || scenario.readings.entrySet().stream()
                        .anyMatch(entry ->
                                entry.getValue().isUnknown() && !entry.getKey().equals(stuckDisconnector))) {
            commands.stream().filter(this::isOpening).forEach(uncertainOpenings::add);
        }
    }

    private boolean isOpening(TestCommand command) {
        return !command.isClose() && getKind(command).isLoadBreaking();
    }

    private SwitchKind getKind(TestCommand command) {
        return operableSwitches.stream()
                .filter(device -> device.id().equals(command.device()))
                .findAny()
                .orElseThrow()
                .kind();
    }

    private void moveDevice(TestCommand command) {
        if (getKind(command) == SwitchKind.DISCONNECTOR && travelingDevices.add(command.device())) {
            events.add("start " + command);
            return;
        }
        events.add("finish " + command);
        travelingDevices.remove(command.device());
        dispatched.remove(command);
        uncertainOpenings.remove(command);
        unmodeledRecloses.remove(command);
        overdue.remove(command);
        executed.add(command);
        grid = grid.applyCommand(command);
    }

    /** No interlock covers a local operation during a command, so none happens then. */
    private void operateLocally() {
        String device = selectElement(operableSwitches).id();
        if (dispatched.isEmpty() && executed.isEmpty() && recloses.isEmpty()) {
            moveIfHazardFree(new TestCommand(device, !grid.isClosed(device), false));
            reportPoint(model.getPoints().requireIndex(device));
        }
    }

    private void moveIfHazardFree(TestCommand command) {
        if (grid.applyCommand(command).findHazards().isEmpty()) {
            events.add("local " + command);
            grid = grid.applyCommand(command);
        }
    }

    private void addHold() {
        int node = random.nextInt(model.getNodes().size());
        if (heldNodes.size() < MAX_HOLD_COUNT
                && scenario.createChecker().findHoldViolator(model.getNodeSection(node)) == null) {
            heldNodes.add(model.getNodes().getId(node));
            events.add("hold " + heldNodes.getLast());
            scenario.addHold(heldNodes.getLast());
            markUncertainOpenings(dispatched);
            judgeEveryOrder(true);
        }
    }

    /** The stuck disconnector always reports its travel: unreported, any remote close may load it. */
    private void toggleSilence() {
        if (!hasSilence) {
            return;
        }
        if (random.nextBoolean()) {
            silentPoints.clear();
        } else {
            int point = random.nextInt(model.getPoints().size());
            silentPoints.add(point);
            if (random.nextBoolean()) {
                silentPoints.addAll(model.getStationPoints(model.getNodeStation(model.getNode1(point))));
            }
        }
        reportAllPoints();
    }

    private void reportAllPoints() {
        IntStream.range(0, model.getPoints().size()).forEach(this::reportPoint);
    }

    private void reportPoint(int point) {
        String id = model.getPoints().getId(point);
        Reading reading = readPoint(point, id);
        if (scenario.readings.get(id) != reading) {
            events.add("report " + id + " " + reading);
            setReading(id, reading);
        }
        for (TestCommand command : List.copyOf(executed)) {
            if (command.device().equals(id) && !reading.isUnknown()) {
                events.add("complete " + command);
                executed.remove(command);
                if (scenario.outstanding.contains(command)) {
                    scenario.removePermit(command);
                }
            }
        }
    }

    private Reading readPoint(int point, String id) {
        if (silentPoints.contains(point) && !id.equals(stuckDisconnector)) {
            return Reading.UNREACHABLE;
        }
        if (id.equals(stuckDisconnector) || travelingDevices.contains(id)) {
            return Reading.INTERMEDIATE;
        }
        if (operableSwitches.stream().anyMatch(device -> device.id().equals(id))) {
            return grid.isClosed(id) ? Reading.CLOSED : Reading.OPEN;
        }
        boolean readsLive = point == failedSensor
                ? isStuckAtLive
                : grid.isLive(model.getNodes().getId(model.getNode1(point)));
        return readsLive ? Reading.LIVE : Reading.DEAD;
    }

    private void applyToAny(List<TestCommand> commands, Consumer<TestCommand> action) {
        if (!commands.isEmpty()) {
            action.accept(selectElement(commands));
        }
    }

    private <T> T selectElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    @Override
    public String toString() {
        return String.join("\n", events) + "\n" + scenario;
    }
}
