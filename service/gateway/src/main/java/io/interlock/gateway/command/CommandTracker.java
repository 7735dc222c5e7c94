package io.interlock.gateway.command;

import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.gateway.command.SwitchOperation.Phase;
import io.interlock.gateway.driver.CommandChannel;
import io.interlock.gateway.driver.CommandListener;
import io.interlock.gateway.driver.CommandResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Orders the commands of one connection, because many stations hold one selection at a time.
 *
 * <p>A station cannot detect a duplicate, so this class does. A command names the random epoch of one connection of one
 * gateway, and that connection creates at most one operation for each permit.
 */
public final class CommandTracker implements CommandListener {
    private static final int MAX_OPERATIONS = 1024;
    private static final int MAX_WAITING = 64;

    private final SequencedMap<String, SwitchOperation> operationsByPermit = new LinkedHashMap<>();
    private final Deque<SwitchOperation> waiting = new ArrayDeque<>();

    /** The operations that have sent a frame and have not ended, oldest first. */
    private final List<SwitchOperation> unresolved = new ArrayList<>();

    private long latestEvictedDeadlineMs = Long.MIN_VALUE;

    /** Accepts a command of this connection's epoch. A duplicate only repeats the status. */
    public void submitCommand(
            FieldCommand command, long operatingTimeMs, CommandChannel channel, CommandedStation station) {
        SwitchOperation known = operationsByPermit.get(command.permitId());
        if (known != null) {
            known.repeatStatus();
        } else if (command.deadlineStationClockMs() <= latestEvictedDeadlineMs) {
            station.reportStatus(
                    command, CommandStatus.UNKNOWN, "the gateway no longer has a record of the command", false, false);
        } else {
            SwitchOperation operation = new SwitchOperation(command, operatingTimeMs, channel, station);
            operationsByPermit.put(command.permitId(), operation);
            if (operationsByPermit.size() > MAX_OPERATIONS) {
                evictOperation(operation);
            }
            if (operation.getPhase() == Phase.WAITING) {
                enqueueOperation(operation);
            }
        }
    }

    /** Removes the oldest operation that can no longer act. If there is none, it rejects and removes {@code newest}. */
    private void evictOperation(SwitchOperation newest) {
        SwitchOperation evicted = operationsByPermit.values().stream()
                .filter(operation -> !operation.mayStillAct())
                .findFirst()
                .orElse(newest);
        if (evicted.equals(newest)) {
            newest.rejectCommand(MAX_OPERATIONS + " commands are already running at the station");
        }
        operationsByPermit.values().remove(evicted);
        unresolved.remove(evicted);
        latestEvictedDeadlineMs = Math.max(latestEvictedDeadlineMs, evicted.getDeadlineMs());
    }

    @Override
    public void advanceCommands(long nowMs) {
        for (SwitchOperation operation : unresolved) {
            operation.advanceHandshake(nowMs);
        }
        while (!waiting.isEmpty() && nowMs > waiting.getFirst().getDeadlineMs()) {
            waiting.removeFirst().rejectCommand("the deadline passed before the command was sent");
        }
        if (!waiting.isEmpty() && waiting.getFirst().isWindowOpen() && !mustWait(waiting.getFirst(), nowMs)) {
            unresolved.add(waiting.removeFirst());
            unresolved.getLast().startHandshake(nowMs);
        }
    }

    /** Returns true if no command waits or runs. */
    public boolean isIdle() {
        return waiting.isEmpty() && unresolved.isEmpty();
    }

    @Override
    public boolean isSelectOutstanding() {
        return !unresolved.isEmpty() && unresolved.getLast().isSelectOutstanding();
    }

    /** Gives {@code response} to the newest operation that expects it. */
    @Override
    public void onResponse(CommandResponse response, long nowMs) {
        List<SwitchOperation> candidates = unresolved.stream()
                .filter(operation -> operation.matchesResponse(response))
                .toList();
        boolean isTermination = response.kind() == CommandResponse.Kind.TERMINATION;
        for (SwitchOperation operation : candidates.reversed()) {
            boolean isAmbiguous = candidates.stream()
                    .anyMatch(other -> !other.equals(operation)
                            && (isTermination ? other.mayAwaitTermination() : other.mayAwaitConfirmation()));
            if (operation.acceptResponse(response, isAmbiguous, nowMs)) {
                break;
            }
        }
        removeEndedOperations();
    }

    /** Ends the operations whose result is shown by a poll of {@code pollGroup} that was sent at {@code sendTimeMs}. */
    @Override
    public void onPollEnd(int pollGroup, long sendTimeMs, long nowMs) {
        for (SwitchOperation operation : unresolved) {
            if (operation.hasPollGroup(pollGroup)) {
                operation.applyPoll(sendTimeMs, nowMs);
            }
        }
        removeEndedOperations();
    }

    private void enqueueOperation(SwitchOperation operation) {
        if (waiting.size() >= MAX_WAITING) {
            operation.rejectCommand(MAX_WAITING + " commands already wait for the station");
        } else {
            operation.rejectIfUnsendable();
        }
        if (operation.getPhase() == Phase.WAITING) {
            waiting.add(operation);
        }
    }

    /** An unanswered frame may use half of the time up to the deadline of {@code next}, so it never makes that expire. */
    private boolean mustWait(SwitchOperation next, long nowMs) {
        if (unresolved.isEmpty()) {
            return false;
        }
        SwitchOperation previous = unresolved.getLast();
        return (previous.isSelectOutstanding() || previous.getPhase() == Phase.EXECUTING)
                && nowMs - previous.getPhaseStartMs() < next.getDeadlineMs() - nowMs;
    }

    private void removeEndedOperations() {
        unresolved.removeIf(operation -> operation.getPhase() == Phase.ENDED);
    }
}
