package io.interlock.core.prover.search;

import static java.util.Objects.requireNonNull;

import io.interlock.core.kernel.Claim;
import io.interlock.core.kernel.network.OutstandingCommand;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/** A set of pairs of a permit and a formula. Direct-mapped, and so bounded: it may forget any of them. Threads share it without a lock, because an entry is immutable and a lost update only costs time. */
final class PermitClaimSet {
    private static final int ENTRY_COUNT = 16_384;

    private final @Nullable Entry[] entries = new Entry[ENTRY_COUNT];

    private record Entry(OutstandingCommand permit, int formulaHash) {
        static Entry of(Claim claim) {
            return new Entry(requireNonNull(claim.permit()), FormulaHash.hashFormula(claim.formula()));
        }

        int computeIndex() {
            return HashCommon.mix(formulaHash) & (ENTRY_COUNT - 1);
        }
    }

    void addClaim(Claim claim) {
        Entry entry = Entry.of(claim);
        entries[entry.computeIndex()] = entry;
    }

    void removeClaim(Claim claim) {
        Entry entry = Entry.of(claim);
        if (entry.equals(entries[entry.computeIndex()])) {
            entries[entry.computeIndex()] = null;
        }
    }

    boolean containsClaim(Claim claim) {
        Entry entry = Entry.of(claim);
        return entry.equals(entries[entry.computeIndex()]);
    }
}
