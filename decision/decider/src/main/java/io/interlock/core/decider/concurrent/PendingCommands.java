package io.interlock.core.decider.concurrent;

import io.interlock.core.state.StateVersion;
import io.interlock.core.state.log.ConcurrentCheck.PendingCommand;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The commands of one term that a check may approve, and whose decisions are not logged. It is not trusted: an error here
 * only makes {@link RecentEntries} reject a check. Thread-safe.
 */
public final class PendingCommands {
    private final Supplier<StateVersion> versionSupplier;
    private final NavigableMap<Long, PendingCommand> commandBySequence = new TreeMap<>();
    private long lastSequence;

    /** The inputs of the check with {@code sequence}. */
    public record Registration(long sequence, StateVersion version, List<PendingCommand> earlierCommands) {}

    /** {@code versionSupplier} returns the version after the last decided entry, on any thread. */
    public PendingCommands(Supplier<StateVersion> versionSupplier) {
        this.versionSupplier = versionSupplier;
    }

    /** Every later check counts {@code command} as outstanding, until {@link #removeCommand}. */
    public synchronized Registration addCommand(RequestedCommand command) {
        Registration registration =
                new Registration(++lastSequence, versionSupplier.get(), List.copyOf(commandBySequence.values()));
        commandBySequence.put(
                lastSequence,
                command.toPending(lastSequence, registration.version().getNumber()));
        return registration;
    }

    /** Must follow the publication of the version that has the decision, if there is one. */
    public synchronized void removeCommand(long sequence) {
        commandBySequence.remove(sequence);
    }

    public synchronized boolean hasCommandBefore(long sequence) {
        return commandBySequence.lowerKey(sequence) != null;
    }
}
