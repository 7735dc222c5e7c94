package io.interlock.core.decider.check;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.explain.CommandEvaluator;
import io.interlock.core.explain.Verdict;
import io.interlock.core.explain.WithdrawnEnd;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.order.CircuitSearch;
import io.interlock.core.state.order.OrderRules;
import io.interlock.core.state.order.OrderTable;
import io.interlock.core.state.order.RestrictedSwitches;
import io.interlock.core.state.supervision.OpenSwitches;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Adds WITHDRAWN_CIRCUIT, and the note on unreleased trips, to the verdict on a close. It can only refuse more. */
final class ReleaseCheck {
    /** An override covers only the withdrawals that its reasons name, so more than these need a release. */
    private static final int MAX_REASON_COUNT = 16;

    private static final int MAX_NOTE_COUNT = 3;

    private final InterlockState state;
    private final TopologyState topology;
    private final CommandEvaluator evaluator;
    private final GridModel model;
    private final boolean writesNotes;

    /** The withdrawn ends if all switches with one of some {@link Status} flags are in one position, and those that the search met. */
    private record Assumption(IntSet ends, IntSet assumedSwitches, int flags, boolean isClosed) {}

    ReleaseCheck(InterlockState state, TopologyState topology, CommandEvaluator evaluator, boolean writesNotes) {
        this.writesNotes = writesNotes;
        this.state = state;
        this.topology = topology;
        this.evaluator = evaluator;
        model = topology.getModel();
    }

    /** The result keeps the approval of {@code verdict} only if {@code overriddenReasons} cover every withdrawal. */
    Verdict extendVerdict(Command command, Verdict verdict, List<Reason> overriddenReasons) {
        if (!SwitchMovement.of(model, command).isConnecting()
                || topology.getReading(command.device()) != Reading.OPEN) {
            return verdict;
        }
        RuleMode mode = state.getRuleModes().getMode(ReasonCode.WITHDRAWN_CIRCUIT, model, command.device());
        List<WithdrawnEnd> ends =
                mode == RuleMode.DO_NOT_CHECK || !state.getOrders().hasWithdrawals()
                        ? List.of()
                        : findWithdrawnEnds(command.device());
        // Until every replica is upgraded, the log can store neither this code nor an override of it.
        boolean hasCode = state.getFormatLevel() >= OrderTable.LATE_EVIDENCE_LEVEL;
        List<WithdrawnEnd> uncovered = ends.stream()
                .filter(end -> mode == RuleMode.LOCKED
                        || end.dependsOnUnknown()
                        || overriddenReasons.stream().noneMatch(reason -> end.isNamedBy(reason, model)))
                .toList();
        Stream<Reason> reasons = Stream.concat(uncovered.stream(), ends.stream())
                .distinct()
                .limit(MAX_REASON_COUNT)
                .map(end -> hasCode
                        ? evaluator.explainWithdrawal(command, end, ReasonCode.WITHDRAWN_CIRCUIT, mode)
                        : evaluator.explainWithdrawal(command, end, ReasonCode.TAGGED, RuleMode.LOCKED));
        Verdict.Approval approval = uncovered.isEmpty() ? verdict.approval() : null;
        List<String> notes = approval == null || !writesNotes ? List.of() : listTripNotes(command.device(), mode);
        return ends.isEmpty() && notes.isEmpty()
                ? verdict
                : new Verdict(
                        Stream.concat(verdict.reasons().stream(), reasons).toList(),
                        approval,
                        verdict.preemptions(),
                        Stream.concat(verdict.notes().stream(), notes.stream()).toList());
    }

    /**
     * Closing more switches can only connect a supply to the close, the close to a circuit, or the circuit to another supply. So
     * an end that is found with some switches all open, and with them all closed, is found in each mix of their positions.
     */
    private List<WithdrawnEnd> findWithdrawnEnds(int device) {
        IntSet ends = findWithdrawals(new CircuitSearch(topology), device);
        List<Assumption> assumptions = new ArrayList<>();
        for (int flags : ends.isEmpty() ? new int[0] : new int[] {Status.UNKNOWN, Status.UNKNOWN | Status.PERMITS}) {
            assumptions.add(assumePositions(device, flags, false));
            assumptions.add(assumePositions(device, flags, true));
        }
        return ends.intStream().mapToObj(end -> describeEnd(end, assumptions)).toList();
    }

    private Assumption assumePositions(int device, int flags, boolean isClosed) {
        IntSet assumedSwitches = new IntLinkedOpenHashSet();
        CircuitSearch search = CircuitSearch.assumeStatuses(topology, other -> {
            int status = topology.getStatus(other);
            if ((status & flags) == 0 || other == device) {
                return status;
            }
            assumedSwitches.add(other);
            return isClosed ? Status.ACTIVE : 0;
        });
        return new Assumption(findWithdrawals(search, device), assumedSwitches, flags, isClosed);
    }

    private WithdrawnEnd describeEnd(int end, List<Assumption> assumptions) {
        String statement = requireNonNull(OrderRules.findRestriction(state, end));
        for (Assumption assumption : assumptions) {
            if (!assumption.ends().contains(end)) {
                return new WithdrawnEnd(
                        end,
                        statement,
                        new IntArrayList(assumption.assumedSwitches()),
                        !assumption.isClosed(),
                        assumption.flags() == Status.UNKNOWN);
            }
        }
        return new WithdrawnEnd(end, statement, IntList.of(), true, false);
    }

    /** The search takes unknown switches as open, since it runs for every permit, and would otherwise span all silent stations. */
    private List<String> listTripNotes(int device, RuleMode mode) {
        IntPredicate isNoted = other -> isWithdrawn(other)
                ? mode == RuleMode.DO_NOT_CHECK
                : topology.getReading(other) != Reading.CLOSED
                        && OpenSwitches.hasUnreleasedTrip(state.getSupervision(), state.getTables(), other);
        RestrictedSwitches switches = RestrictedSwitches.amongWithdrawalsAndTrips(
                state, device, isNoted.and(other -> OrderRules.hasRestriction(state, other)));
        return findEnds(CircuitSearch.assumeUnknownSwitchesOpen(topology), device, switches, MAX_NOTE_COUNT)
                .intStream()
                .mapToObj(end -> OrderRules.findRestriction(state, end))
                .limit(MAX_NOTE_COUNT)
                .map(statement -> "Warning: this close may energize a faulted circuit. " + statement)
                .toList();
    }

    private IntSet findWithdrawals(CircuitSearch search, int device) {
        return findEnds(
                search, device, RestrictedSwitches.amongWithdrawals(state, this::isWithdrawn), Integer.MAX_VALUE);
    }

    /** The commanded switch counts even if it energizes nothing, because closing it ends its restriction. */
    private static IntSet findEnds(CircuitSearch search, int device, RestrictedSwitches switches, int maxCount) {
        IntSet ends = new IntLinkedOpenHashSet();
        if (switches.isRestricted().test(device)) {
            ends.add(device);
        }
        ends.addAll(search.findRestrictedEnds(device, switches, maxCount));
        return ends;
    }

    private boolean isWithdrawn(int device) {
        return state.findWithdrawal(device) != null;
    }
}
