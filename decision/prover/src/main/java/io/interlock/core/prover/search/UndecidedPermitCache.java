package io.interlock.core.prover.search;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.Claim;
import io.interlock.core.kernel.network.OutstandingCommand;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * The permits for which the optional search for a proof that they still pass a rule has reached its limit. Without a
 * support, such a permit is a candidate for every opening in the grid, and each would repeat that search. Direct-mapped.
 */
final class UndecidedPermitCache {
    private static final int ENTRY_COUNT = 256;

    private final @Nullable Entry[] entries = new Entry[ENTRY_COUNT];

    private record Entry(OutstandingCommand permit, ReasonCode rule) {
        static Entry of(Claim claim) {
            return new Entry(requireNonNull(claim.permit()), claim.rule());
        }

        int computeIndex() {
            return HashCommon.mix(permit.command().device()) & (ENTRY_COUNT - 1);
        }
    }

    void addClaim(Claim claim) {
        Entry entry = Entry.of(claim);
        entries[entry.computeIndex()] = entry;
    }

    boolean containsClaim(Claim claim) {
        Entry entry = Entry.of(claim);
        return entry.equals(entries[entry.computeIndex()]);
    }
}
