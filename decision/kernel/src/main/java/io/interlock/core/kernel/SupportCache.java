package io.interlock.core.kernel;

import io.interlock.core.kernel.Obligation.Scope;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.model.GridModel;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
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

    /** {@code support} must prove the formula of an {@link Obligation} of {@code command}, on any readings. */
    void putSupport(Command command, ReasonCode rule, Scope scope, Support support) {
        long id = computeId(command, rule, scope);
        if (support.getKeys().size() <= MAX_SUPPORT_SIZE) {
            entries.set(computeIndex(id), new Entry(id, support));
        }
    }

    /** Returns a support that proves {@code obligation} on {@code facts}. The formula of every scope implies that of RETAINED. */
    @Nullable
    Support findSupport(Obligation obligation, Facts facts) {
        for (Scope scope : List.of(obligation.category.scope(), Scope.RETAINED)) {
            long id = computeId(obligation.permit.command(), obligation.category.rule(), scope);
            Entry entry = entries.get(computeIndex(id));
            if (entry != null && entry.id() == id && entry.support().agreesWith(facts)) {
                return entry.support();
            }
        }
        return null;
    }

    private static long computeId(Command command, ReasonCode rule, Scope scope) {
        return ((long) command.device() << 12)
                | (rule.ordinal() << 4)
                | (scope.ordinal() << 2)
                | (command.isClose() ? 2 : 0)
                | (command.synchronize() ? 1 : 0);
    }

    private int computeIndex(long id) {
        return Math.floorMod(HashCommon.mix(id), entries.length());
    }
}
