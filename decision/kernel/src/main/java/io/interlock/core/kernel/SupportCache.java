package io.interlock.core.kernel;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.model.GridModel;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The latest supports for recent and outstanding commands. A support is a checked fact about the model, so all copies of
 * a state share one cache. Thread-safe: entries are immutable, and a lost update only costs a new proof.
 */
final class SupportCache {
    /** A larger support costs more to watch than it saves. */
    private static final int MAX_SUPPORT_SIZE = 1_024;

    /** The entry of a command without a permit is evicted before this many others are authorized. */
    private static final int SWEEP_PERIOD = 4_096;

    /** Two entries for each switch: one to open it, and one to close it. */
    private final AtomicReferenceArray<@Nullable Entry> entries;

    private final AtomicInteger sweepIndex = new AtomicInteger();

    /** A linked list. {@code id} identifies the formula that {@code support} refutes, among those of one command. */
    private record Entry(int id, Support support, @Nullable Entry next) {}

    SupportCache(GridModel model) {
        entries = new AtomicReferenceArray<>(2 * model.getSwitchCount());
    }

    /** Each of {@code supports} proves its whole rule for {@code command}. Evicts a few entries without a permit in {@code state}. */
    void putRuleSupports(Command command, Map<ReasonCode, Support> supports, NetworkState state) {
        int count = entries.length() / SWEEP_PERIOD + 1;
        int first = Math.floorMod(sweepIndex.getAndIncrement(), SWEEP_PERIOD) * count;
        for (int index = first; index < Math.min(first + count, entries.length()); index++) {
            if (entries.get(index) != null && (state.getStatus(index / 2) & Status.PERMITS) == 0) {
                entries.set(index, null);
            }
        }
        supports.forEach((rule, support) -> putEntry(command, ~rule.ordinal(), support));
    }

    /** Returns whether {@code obligation} is proven on {@code facts}, and keeps the support for later commands. */
    boolean proveObligation(Obligation obligation, Claim.Kind kind, Facts facts, ClaimChecker checker) {
        Support support = checker.findSupport(obligation.createClaim(kind, facts));
        if (support != null) {
            putSupport(obligation, support);
        }
        return support != null;
    }

    /** {@code support} proves {@code obligation}. */
    void putSupport(Obligation obligation, Support support) {
        putEntry(obligation.permit().command(), obligation.category().getNumber(), support);
    }

    /** Returns a support that proves {@code obligation} on {@code facts}, whichever readings it was found on, or null. */
    @Nullable
    Support findSupport(Obligation obligation, Facts facts) {
        Command command = obligation.permit().command();
        int ruleId = computeId(command, ~obligation.category().rule().ordinal());
        int id = computeId(command, obligation.category().getNumber());
        for (Entry entry = entries.get(computeIndex(command)); entry != null; entry = entry.next) {
            if ((entry.id == ruleId || (entry.id | 1) == (id | 1)) && entry.support.agreesWith(facts)) {
                return entry.support;
            }
        }
        return null;
    }

    private void putEntry(Command command, int number, Support support) {
        int id = computeId(command, number);
        if (!support.equals(Support.EMPTY) && support.getKeys().size() <= MAX_SUPPORT_SIZE) {
            entries.setRelease(
                    computeIndex(command), new Entry(id, support, removeEntry(entries.get(computeIndex(command)), id)));
        }
    }

    private static @Nullable Entry removeEntry(@Nullable Entry list, int id) {
        if (list == null || list.id == id) {
            return list == null ? null : list.next;
        }
        return new Entry(list.id, list.support, removeEntry(list.next, id));
    }

    private static int computeId(Command command, int number) {
        return (number & 0xffff) | (command.synchronize() ? 1 << 16 : 0);
    }

    private static int computeIndex(Command command) {
        return 2 * command.device() + (command.isClose() ? 1 : 0);
    }
}
