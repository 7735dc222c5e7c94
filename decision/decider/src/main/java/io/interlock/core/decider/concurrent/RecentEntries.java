package io.interlock.core.decider.concurrent;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Request;
import io.interlock.core.api.SwitchRelease;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.RecentTrips;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateVersion;
import io.interlock.core.state.log.ConcurrentCheck;
import io.interlock.core.state.log.ConcurrentCheck.PendingCommand;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The entries that can lie between a {@link ConcurrentCheck} and its own entry, and the conditions under which the check
 * remains valid after them. The leader, the followers and the audit all apply these. Trusted. Not thread-safe.
 */
public final class RecentEntries {
    private static final Comparator<PendingCommand> CHECK_ORDER =
            Comparator.comparingLong(PendingCommand::checkVersion).thenComparingLong(PendingCommand::sequence);

    private final ArrayDeque<Summary> entries = new ArrayDeque<>();

    /**
     * What the entry with {@code networkVersion} means for a concurrent check.
     *
     * @param predecessor only a verifier keeps it
     * @param isBarrier whether the entry ends all checks that began before it
     */
    public record Summary(
            long networkVersion,
            long logTimeMs,
            @Nullable StateVersion predecessor,
            boolean isBarrier,
            boolean hasPossibleTrip,
            @Nullable Approval approval) {}

    /** A permitted or dispatched {@code command}, and those that its check counted as outstanding. */
    record Approval(PendingCommand command, List<PendingCommand> pendingCommands) {
        static @Nullable Approval findApproval(EntryContent content) {
            if (!(content instanceof EntryContent.Answer answer)
                    || !(answer.receipt().reply() instanceof Decision decision)) {
                return null;
            }
            RequestedCommand command = RequestedCommand.findApprovedCommand(answer);
            ConcurrentCheck check = Objects.requireNonNullElse(answer.check(), new ConcurrentCheck(0, 0, List.of()));
            return command == null
                    ? null
                    : new Approval(
                            command.toPending(check.sequence(), decision.networkVersion()), check.pendingCommands());
        }

        /** The checks have one total order, so the last of any set has counted all the others. */
        boolean followsCheckOf(Approval other) {
            return CHECK_ORDER.compare(other.command, command) < 0 && pendingCommands.contains(other.command);
        }
    }

    /** Adds an {@code entry} that was applied with {@code effects}. {@code predecessor} may be null on the leader. */
    public void addEntry(LogEntry entry, Effects effects, @Nullable StateVersion predecessor) {
        if (!entries.isEmpty() && entries.getLast().networkVersion() != entry.predecessorVersion()) {
            entries.clear();
        }
        entries.add(new Summary(
                entry.predecessorVersion() + 1,
                entry.logTimeMs(),
                predecessor,
                isBarrier(entry.content()),
                effects.hasPossibleTrip(),
                Approval.findApproval(entry.content())));
        while (entries.size() > ConcurrentCheck.MAX_ENTRY_COUNT
                || entries.getFirst().logTimeMs() < entry.logTimeMs() - ConcurrentCheck.MAX_AGE_MS) {
            entries.removeFirst();
        }
    }

    public void clearEntries() {
        entries.clear();
    }

    /** Returns the entries after {@code checkVersion} up to {@code lastVersion}, which was added last, or null if one is missing. */
    public @Nullable List<Summary> listEntriesAfter(long checkVersion, long lastVersion) {
        long count = lastVersion - checkVersion;
        if (count == 0) {
            return List.of();
        } else if (count < 0 || count > entries.size() || entries.getLast().networkVersion() != lastVersion) {
            return null;
        }
        Summary[] laterEntries = new Summary[(int) count];
        Iterator<Summary> iterator = entries.descendingIterator();
        for (int index = laterEntries.length - 1; index >= 0; index--) {
            laterEntries[index] = iterator.next();
        }
        return Arrays.asList(laterEntries);
    }

    /**
     * Returns why {@code answer} must not be logged at {@code logTimeMs} after {@code predecessor}, or null. {@code
     * laterEntries} are all entries since the version of its check.
     */
    public static @Nullable String findDefect(
            InterlockState predecessor, EntryContent.Answer answer, long logTimeMs, List<Summary> laterEntries) {
        long ageMs = logTimeMs - requireNonNull(answer.check()).logTimeMs();
        if (ageMs < 0 || ageMs > ConcurrentCheck.MAX_AGE_MS) {
            return "its check is " + ageMs + " ms old; expected 0 to " + ConcurrentCheck.MAX_AGE_MS;
        } else if (hasBarrier(laterEntries)) {
            return "a tag, a withdrawal, a setting or the term changed after its check";
        }
        Approval approval = Approval.findApproval(answer);
        if (approval == null) {
            return null;
        }
        for (Summary entry : laterEntries) {
            Approval other = entry.approval();
            if (other != null && !approval.followsCheckOf(other) && !other.followsCheckOf(approval)) {
                return "neither its check nor that of network version " + entry.networkVersion()
                        + " counted the other's command";
            } else if (entry.hasPossibleTrip() && missesTrips(predecessor, approval.command())) {
                return "the trip of network version " + entry.networkVersion()
                        + " was not recorded for its disconnector";
            }
        }
        return null;
    }

    static boolean hasBarrier(List<Summary> laterEntries) {
        return laterEntries.stream().anyMatch(Summary::isBarrier);
    }

    /** Trips after the check of a dispatched disconnector protect it, but the state keeps only those after its oldest one. */
    private static boolean missesTrips(InterlockState state, PendingCommand command) {
        GridModel model = state.getModel();
        RecentTrips trips = state.getTopology().getRecentTrips();
        return command.dispatch()
                && model.getSwitchKind(model.getPoints().requireIndex(command.device())) == SwitchKind.DISCONNECTOR
                && trips.getOldestDispatchVersion(OutstandingCommand.Phase.DISPATCHED) > command.checkVersion()
                && trips.getOldestDispatchVersion(OutstandingCommand.Phase.OVERDUE) > command.checkVersion();
    }

    /** Returns whether {@code content} would have been decided or applied differently with another outstanding permit. */
    private static boolean isBarrier(EntryContent content) {
        if (content instanceof EntryContent.Answer answer) {
            return switch (answer.receipt().submission().request()) {
                // The decision is repeated with the do-not-operate tags of the entry's predecessor.
                case Request.AddTag addition -> CheckedTag.needsCheck(addition);
                case Request.ReleaseSwitches ignored ->
                    !(answer.receipt().reply() instanceof SwitchRelease release) || release.withdrawn();
                case Request.ApproveChange ignored -> true;
                default -> false;
            };
        }
        return content instanceof EntryContent.NewTerm
                || content instanceof EntryContent.Restore
                || content instanceof EntryContent.Upgrade
                || content instanceof EntryContent.Bootstrap;
    }
}
