package io.interlock.oracle;

import static io.interlock.oracle.Worlds.existsWorld;

import io.interlock.oracle.OracleCode.Mode;
import io.interlock.oracle.OracleNetwork.World;
import io.interlock.oracle.OracleState.Permit;
import io.interlock.oracle.OracleState.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The specification of the conflict between one outstanding permit and one new command. */
final class Conflict {
    private final OracleState current;
    private final OracleState retained;
    private final Permit record;
    private final OracleNetwork network;
    private final TestCommand permit;
    private final Phase phase;
    private final TestCommand command;

    Conflict(OracleState state, Permit permit, TestCommand command) {
        current = state;
        retained = state.retainReadings(permit);
        record = permit;
        network = state.network;
        this.permit = permit.command();
        phase = permit.phase();
        this.command = command;
    }

    /** Returns whether the command is refused. An opening preempts an ISSUED permit that it endangers. */
    boolean blocksCommand() {
        if (!network.isOpening(command)) {
            return endangersPermit(phase == Phase.ISSUED ? retained : current)
                    || (command.isClose()
                            && isProtecting(OracleCode.DISCONNECTOR_IN_TRAVEL)
                            && gainsViolation(retained, OracleCode.DISCONNECTOR_IN_TRAVEL));
        }
        return phase == Phase.DISPATCHED && endangersPermit(retained);
    }

    boolean existsOnRetainedReadings() {
        return endangersPermit(retained);
    }

    private boolean endangersPermit(OracleState state) {
        return listCountedRules().stream()
                .anyMatch(rule -> gainsViolation(
                        rule == OracleCode.DISCONNECTOR_UNDER_LOAD || rule == OracleCode.DISCONNECTOR_CHARGING
                                ? state.forgetTrippedBreakers(record)
                                : state,
                        rule));
    }

    private List<OracleCode> listCountedRules() {
        return OracleCode.RULES.stream()
                .filter(rule -> isProtecting(rule) && isCounted(rule))
                .toList();
    }

    private boolean isProtecting(OracleCode rule) {
        Mode mode = current.getMode(rule);
        return mode == Mode.LOCKED || (mode == Mode.OVERRIDABLE && !rule.isOpeningRule());
    }

    /** The conditions of the table that do not depend on a world. */
    private boolean isCounted(OracleCode rule) {
        if (rule == OracleCode.TAGGED) {
            OracleReading position = retained.getReading(permit.device());
            boolean passesEveryHold =
                    network.isOpening(permit) && position.isUnknown() && position != OracleReading.IN_TRAVEL;
            return !passesEveryHold
                    && !(permit.isClose() && command.isClose())
                    && (phase == Phase.ISSUED
                            || !network.isOpening(permit)
                            || !network.isOpening(command)
                            || violatesHoldAfterOpening());
        }
        if (phase != Phase.ISSUED || !network.isConnecting(permit) || !OracleCode.STATE_RULES.contains(rule)) {
            return true;
        }
        if (!command.isClose()) {
            return rule == OracleCode.DISCONNECTOR_IN_TRAVEL;
        }
        Oracle withoutLiveSensors = new Oracle(current.forgetLiveSensors());
        return OracleCode.STATE_RULES.stream()
                .anyMatch(stateRule -> withoutLiveSensors.violatesRule(command, stateRule, current.listOutstanding()));
    }

    /** Returns whether a hold would refuse the permit's opening, on its retained readings, after the new opening. */
    private boolean violatesHoldAfterOpening() {
        OracleState opened = new OracleState(retained, network);
        opened.readings.put(permit.device(), OracleReading.ACTIVE);
        opened.readings.put(command.device(), OracleReading.INACTIVE);
        opened.permits.removeIf(other -> List.of(permit.device(), command.device())
                .contains(other.command().device()));
        return new Oracle(opened).violatesRule(permit, OracleCode.TAGGED, opened.listOutstanding());
    }

    private boolean gainsViolation(OracleState state, OracleCode rule) {
        List<TestCommand> outstanding = new ArrayList<>(state.listOutstanding());
        if (!rule.isDefinedOnOneWorld()) {
            Oracle oracle = new Oracle(state);
            outstanding.remove(permit);
            boolean wasViolated = oracle.violatesRule(permit, rule, outstanding);
            outstanding.add(command);
            return !wasViolated && oracle.violatesRule(permit, rule, outstanding);
        }
        Map<String, Boolean> values = (rule == OracleCode.DISCONNECTOR_IN_TRAVEL && permit.synchronize()
                        ? state.forgetLiveSensors()
                        : state)
                .getValues(outstanding);
        if (rule == OracleCode.TAGGED && phase == Phase.ISSUED) {
            // The check at dispatch covers the worlds in which an unknown point is open or dead.
            state.readings.keySet().forEach(point -> values.putIfAbsent(point, true));
            state.listMovableDevices(outstanding).forEach(values::remove);
        }
        OracleState combined = new OracleState(state, network);
        combined.putPermit(command, Phase.ISSUED);
        return existsWorld(values, world -> countsInWorld(combined, rule, world));
    }

    /** The conditions of the table that depend on a world. */
    private boolean countsInWorld(OracleState state, OracleCode rule, World world) {
        Comparison comparison = compareWorlds(state, world);
        if (!comparison.gainsViolation(rule)) {
            return false;
        }
        return command.isClose()
                || switch (rule) {
                    case DISCONNECTOR_UNDER_LOAD, DISCONNECTOR_CHARGING ->
                        comparison.removesBypass(permit.device()) || comparison.turnsSensorIntoSource(network);
                    case DISCONNECTOR_IN_TRAVEL ->
                        phase != Phase.ISSUED
                                || comparison
                                        .moved()
                                        .loadsDisconnector(device -> comparison.removesBypass(device)
                                                || (state.getReading(device) == OracleReading.IN_TRAVEL
                                                        && comparison.turnsSensorIntoSource(network)));
                    default -> true;
                };
    }

    private Comparison compareWorlds(OracleState state, World world) {
        World initial = world.withPosition(permit.device(), !permit.isClose());
        return new Comparison(
                new Transition(state, permit, initial.withPosition(command.device(), command.isClose())),
                new Transition(state, permit, initial.withPosition(command.device(), !command.isClose())));
    }

    /** The permit's movement in one world, with the new device moved and unmoved. */
    private record Comparison(Transition moved, Transition unmoved) {
        boolean gainsViolation(OracleCode rule) {
            return moved.violatesRule(rule) && !unmoved.violatesRule(rule);
        }

        boolean removesBypass(String disconnector) {
            return unmoved.hasBypass(disconnector, unmoved.after) && !moved.hasBypass(disconnector, moved.after);
        }

        boolean turnsSensorIntoSource(OracleNetwork network) {
            return network.model.voltageSensors().stream()
                    .anyMatch(sensor -> moved.isSource(sensor.node()) && !unmoved.isSource(sensor.node()));
        }
    }
}
