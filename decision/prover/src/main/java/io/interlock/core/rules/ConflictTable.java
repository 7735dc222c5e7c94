package io.interlock.core.rules;

import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.kernel.network.Reading;
import io.interlock.core.kernel.network.RetainedReadings.RetainedReading;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.kernel.rules.RuleModes;
import io.interlock.core.rules.ConflictFinder.PermitConflict;
import io.interlock.core.rules.Verdict.Preemption;
import io.interlock.core.rules.condition.Movement;
import io.interlock.core.rules.condition.WitnessSearch;
import io.interlock.core.topology.TopologyState;
import io.interlock.core.topology.search.WhatIf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which outstanding permits refuse one command, and which an opening preempts; see docs/permits.md. It writes
 * retained readings to the state and restores it, which invalidates every other {@link WhatIf} of that state.
 */
final class ConflictTable {
    private static final long MIN_STEPS_BEFORE_REFUSAL = 20_000;

    private final TopologyState state;
    private final RuleModes modes;
    private final ReasonTexts texts;
    private final Movement movement;
    private final long stepsPerSearch;
    private final List<PermitConflict> endangeredIssuedPermits = new ArrayList<>();
    private WhatIf whatIf;

    /** The step count of {@link #whatIf} at which the budget is spent. */
    private long stepLimit;

    private @Nullable Reason refusal;
    private long refusalEndMs = Long.MIN_VALUE;

    /** {@code whatIf} is valid for the restored state. */
    record Result(@Nullable Reason refusal, List<Preemption> preemptions, WhatIf whatIf) {}

    ConflictTable(
            WhatIf whatIf,
            RuleModes modes,
            ReasonTexts texts,
            Movement movement,
            long stepsPerSearch,
            long totalSteps) {
        this.whatIf = whatIf;
        this.state = whatIf.getState();
        this.modes = modes;
        this.texts = texts;
        this.movement = movement;
        this.stepsPerSearch = stepsPerSearch;
        stepLimit = whatIf.getPathSearch().getStepCount() + totalSteps;
    }

    Result checkPermits() {
        List<OutstandingCommand> permits = state.listOutstanding();
        permits.removeIf(this::isExempt);
        if (!permits.isEmpty()) {
            checkOnRetainedReadings(permits);
        }
        List<Preemption> preemptions = new ArrayList<>();
        for (int index = 0; index < endangeredIssuedPermits.size() && refusal == null; index++) {
            OutstandingCommand permit = endangeredIssuedPermits.get(index).permit();
            ReasonCode rule = endangeredIssuedPermits.get(index).finding().rule();
            PermitConflict conflict = createFinder(0, permit::equals).findConflictForAllUnknowns(permit, rule);
            if (conflict != null) {
                refusal = new ReasonFactory(whatIf, movement, texts).explainConflict(conflict, true);
            }
            preemptions.add(new Preemption(permit.permitId(), rule));
        }
        return new Result(refusal, refusal == null ? List.copyOf(preemptions) : List.of(), whatIf);
    }

    /** An older permit retains all that a newer one does, so each reading is written once. */
    private void checkOnRetainedReadings(List<OutstandingCommand> permits) {
        permits.sort(Comparator.comparingLong(this::getRetentionVersion).reversed());
        List<RetainedReading> entries = state.getRetainedReadings().listEntries(getRetentionVersion(permits.getLast()));
        List<Reading> currentReadings = new ArrayList<>();
        try {
            int groupStart = 0;
            for (RetainedReading entry : entries) {
                int groupEnd = groupStart;
                while (getRetentionVersion(permits.get(groupEnd)) >= entry.lossVersion()) {
                    groupEnd++;
                }
                if (groupEnd > groupStart) {
                    checkGroup(permits.subList(groupStart, groupEnd), !currentReadings.isEmpty());
                    groupStart = groupEnd;
                }
                currentReadings.add(state.getReading(entry.point()));
                state.setReading(entry.point(), entry.reading());
            }
            checkGroup(permits.subList(groupStart, permits.size()), !currentReadings.isEmpty());
        } finally {
            for (int index = 0; index < currentReadings.size(); index++) {
                state.setReading(entries.get(index).point(), currentReadings.get(index));
            }
        }
        if (!entries.isEmpty()) {
            replaceWhatIf();
        }
    }

    private long getRetentionVersion(OutstandingCommand permit) {
        return permit.isDispatched() && !movement.isLoadBreakingOpen()
                ? OutstandingCommand.NO_RETENTION
                : permit.checkVersion();
    }

    private boolean isExempt(OutstandingCommand permit) {
        return permit.command().device() == movement.device()
                || (movement.isLoadBreakingOpen() && permit.phase() == Phase.OVERDUE);
    }

    /** Checks the permits whose retained readings the state now has. */
    private void checkGroup(List<OutstandingCommand> group, boolean hasStateChanged) {
        if (hasStateChanged) {
            replaceWhatIf();
        }
        if (!movement.isLoadBreakingOpen()) {
            findRefusal(group, permit -> refusal == null);
            return;
        }
        // The reason must name the longest wait, so the search continues among the permits whose windows end later.
        for (boolean isFound = true; isFound; ) {
            isFound = findRefusal(group, permit -> permit.isDispatched() && permit.windowEndMs() > refusalEndMs);
        }
        if (refusal == null && !group.stream().allMatch(OutstandingCommand::isDispatched)) {
            endangeredIssuedPermits.addAll(createFinder(0, permit -> !permit.isDispatched() && isInGroup(permit, group))
                    .listConflicts());
        }
    }

    private boolean findRefusal(List<OutstandingCommand> group, Predicate<OutstandingCommand> isSelected) {
        PermitConflict conflict = group.stream().anyMatch(isSelected)
                ? createFinder(MIN_STEPS_BEFORE_REFUSAL, isSelected.and(permit -> isInGroup(permit, group)))
                        .findConflict()
                : null;
        if (conflict != null) {
            refusal = new ReasonFactory(whatIf, movement, texts).explainConflict(conflict, false);
            refusalEndMs = conflict.permit().windowEndMs();
        }
        return conflict != null;
    }

    private boolean isInGroup(OutstandingCommand permit, List<OutstandingCommand> group) {
        long version = getRetentionVersion(permit);
        return !isExempt(permit)
                && version <= getRetentionVersion(group.getFirst())
                && version >= getRetentionVersion(group.getLast());
    }

    private ConflictFinder createFinder(long minSteps, Predicate<OutstandingCommand> isSelected) {
        long totalSteps = Math.max(minSteps, stepLimit - whatIf.getPathSearch().getStepCount());
        return new ConflictFinder(
                whatIf, modes, movement, new WitnessSearch(whatIf, stepsPerSearch, totalSteps), isSelected);
    }

    private void replaceWhatIf() {
        stepLimit -= whatIf.getPathSearch().getStepCount();
        whatIf = new WhatIf(state, movement.device());
    }
}
