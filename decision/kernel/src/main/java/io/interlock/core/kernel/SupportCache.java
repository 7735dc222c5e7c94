package io.interlock.core.kernel;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.model.GridModel;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The latest supports of the rules of commands. A support is a checked fact about the model, so all copies of a state
 * share one cache. Direct-mapped, and so bounded. Thread-safe.
 */
final class SupportCache {
    /** A larger support costs more to watch than it saves. */
    private static final int MAX_SUPPORT_SIZE = 1_024;

    private static final int MAX_ENTRY_COUNT = 65_521;

    private final AtomicReferenceArray<@Nullable Entry> entries;

    private record Entry(long id, Support support) {}

    SupportCache(GridModel model) {
        entries = new AtomicReferenceArray<>(Math.min(MAX_ENTRY_COUNT, 64 * model.getSwitchCount() + 1));
    }

    /** {@code support} proves the whole {@code rule} for {@code command}, which must not be an opening. */
    void putRuleSupport(Command command, ReasonCode rule, Support support) {
        putSupport(command, ~rule.ordinal(), support);
    }

    /** {@code support} proves the formula of the {@link Category} with {@code number} for {@code command}. */
    void putSupport(Command command, int number, Support support) {
        long id = computeId(command, number);
        if (support.getKeys().size() <= MAX_SUPPORT_SIZE && !support.equals(Support.EMPTY)) {
            entries.set(computeIndex(id), new Entry(id, support));
        }
    }

    /** Returns a support that proves {@code obligation} on {@code facts}, whichever readings it was found on, or null. */
    @Nullable
    Support findSupport(Obligation obligation, Facts facts) {
        Category category = obligation.category;
        for (int number : new int[] {~category.rule().ordinal(), category.getNumber(), category.getNumber() ^ 1}) {
            long id = computeId(obligation.permit.command(), number);
            Entry entry = entries.get(computeIndex(id));
            if (entry != null && entry.id() == id && entry.support().agreesWith(facts)) {
                return entry.support();
            }
        }
        return null;
    }

    private static long computeId(Command command, int number) {
        return ((long) command.device() << 32)
                + 4L * number
                + (command.isClose() ? 2 : 0)
                + (command.synchronize() ? 1 : 0);
    }

    private int computeIndex(long id) {
        return Math.floorMod(HashCommon.mix(id), entries.length());
    }
}
