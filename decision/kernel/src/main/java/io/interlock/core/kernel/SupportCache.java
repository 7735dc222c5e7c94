package io.interlock.core.kernel;

import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.kernel.rules.ReasonCode;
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

    private static final int WHOLE_RULE = 4;

    private final AtomicReferenceArray<@Nullable Entry> entries;

    private record Entry(long id, Support support) {}

    SupportCache(GridModel model) {
        entries = new AtomicReferenceArray<>(Math.min(MAX_ENTRY_COUNT, 64 * model.getSwitchCount() + 1));
    }

    /** {@code support} proves the whole {@code rule} for {@code command}, which must not be an opening. */
    void putRuleSupport(Command command, ReasonCode rule, Support support) {
        putEntry(computeId(command, rule, WHOLE_RULE), support);
    }

    /** {@code support} proves {@code obligation} on some readings. */
    void putSupport(Obligation obligation, Support support) {
        putEntry(
                computeId(
                        obligation.permit.command(),
                        obligation.category.rule(),
                        getVariant(obligation, obligation.category.isRetained())),
                support);
    }

    /** Returns a support that proves {@code obligation} on {@code facts}, or null. */
    @Nullable
    Support findSupport(Obligation obligation, Facts facts) {
        for (int variant : new int[] {WHOLE_RULE, getVariant(obligation, false), getVariant(obligation, true)}) {
            long id = computeId(obligation.permit.command(), obligation.category.rule(), variant);
            Entry entry = entries.get(computeIndex(id));
            if (entry != null && entry.id() == id && entry.support().agreesWith(facts)) {
                return entry.support();
            }
        }
        return null;
    }

    private void putEntry(long id, Support support) {
        if (support.getKeys().size() <= MAX_SUPPORT_SIZE) {
            entries.set(computeIndex(id), new Entry(id, support));
        }
    }

    private static int getVariant(Obligation obligation, boolean isRetained) {
        return (obligation.category.isAdjacent() ? 2 : 0) + (isRetained ? 1 : 0);
    }

    private static long computeId(Command command, ReasonCode rule, int variant) {
        return ((long) command.device() << 16)
                | (rule.ordinal() << 8)
                | (variant << 2)
                | (command.isClose() ? 2 : 0)
                | (command.synchronize() ? 1 : 0);
    }

    private int computeIndex(long id) {
        return Math.floorMod(HashCommon.mix(id), entries.length());
    }
}
