package io.interlock.core.prover.search;

import io.interlock.core.kernel.Claim;
import io.interlock.core.kernel.Prover;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.OutstandingCommand;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The latest proofs for recent commands. Most still hold for the dispatch, for a repeated request, and on the state thread
 * after a worker has found them. The kernel checks each one again, so a wrong or outdated entry only costs time. All copies
 * of a state share one cache. Direct-mapped, and so bounded. Thread-safe.
 */
public final class ProofCache {
    private static final int ENTRY_COUNT = 4_096;

    /** The proof steps that one command may keep. */
    private static final int MAX_STEP_COUNT = 1_024;

    private final AtomicReferenceArray<@Nullable Entry> entries = new AtomicReferenceArray<>(ENTRY_COUNT);

    private static final class Entry {
        final Command command;
        private final Long2ObjectOpenHashMap<List<Step>> proofs = new Long2ObjectOpenHashMap<>(6);
        private int stepCount;

        Entry(Command command) {
            this.command = command;
        }

        synchronized List<Step> getProof(long key) {
            return proofs.getOrDefault(key, List.of());
        }

        synchronized void putProof(long key, List<Step> proof) {
            stepCount += proof.size() - getProof(key).size();
            if (stepCount > MAX_STEP_COUNT) {
                proofs.clear();
                stepCount = 0;
            } else if (proof.isEmpty()) {
                proofs.remove(key);
            } else {
                proofs.put(key, proof);
            }
        }
    }

    /** Returns a prover for one check of {@code command}, which uses {@code search} where the kernel accepts no cached proof. */
    public Prover createProver(Command command, ProofSearch search) {
        int index = HashCommon.mix(2 * command.device() + (command.isClose() ? 1 : 0)) & (ENTRY_COUNT - 1);
        Entry entry = entries.get(index);
        if (entry == null || !entry.command.equals(command)) {
            entry = new Entry(command);
            entries.set(index, entry);
        }
        return new CachingProver(entry, search);
    }

    private static final class CachingProver implements Prover {
        private final Entry entry;
        private final ProofSearch search;
        private final LongSet usedKeys = new LongOpenHashSet();
        private long key;
        private boolean isCached;
        private boolean isRetry;

        CachingProver(Entry entry, ProofSearch search) {
            this.entry = entry;
            this.search = search;
        }

        @Override
        public List<Step> findProof(Claim claim) {
            isCached = false;
            // The renewal of a permit's support does not belong to this command.
            if (claim.kind() == Claim.Kind.PERMIT_PASSES) {
                return search.findProof(claim);
            }
            if (!isRetry) {
                key = computeKey(claim);
                while (!usedKeys.add(key)) {
                    key++;
                }
                List<Step> proof = entry.getProof(key);
                if (!proof.isEmpty()) {
                    isCached = true;
                    search.putSolution(claim, new Solution.Proof(proof));
                    return proof;
                }
            }
            isRetry = false;
            List<Step> proof = search.findProof(claim);
            entry.putProof(key, proof);
            return proof;
        }

        @Override
        public boolean offersRetry() {
            isRetry = isCached;
            return isRetry;
        }

        @Override
        public boolean endsSearch(Claim conflict) {
            return search.endsSearch(conflict);
        }

        /** Leaves the low bits to number the claims that differ only in their formulas. */
        private static long computeKey(Claim claim) {
            OutstandingCommand permit = claim.permit();
            return ((permit == null ? -1L : permit.command().device()) << 32)
                    | (claim.kind().ordinal() << 26)
                    | (claim.rule().ordinal() << 20)
                    | (claim.facts().substitution().ordinal() << 17)
                    | (claim.facts().checkVersion() == OutstandingCommand.NO_RETENTION ? 0 : 1 << 16);
        }
    }
}
