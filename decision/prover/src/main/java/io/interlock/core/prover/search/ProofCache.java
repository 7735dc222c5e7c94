package io.interlock.core.prover.search;

import static java.util.Objects.requireNonNull;

import io.interlock.core.kernel.Claim;
import io.interlock.core.kernel.CommandRequest;
import io.interlock.core.kernel.Judgment;
import io.interlock.core.kernel.Kernel;
import io.interlock.core.kernel.Prover;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Support;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The latest proofs for recent commands. Most still hold for the dispatch and for a repeated check. The kernel checks each one,
 * so a wrong or outdated entry only costs time. All threads share one cache. Direct-mapped, and so bounded. Thread-safe.
 */
public final class ProofCache {
    private static final int ENTRY_COUNT = 4_096;

    /** The proof steps that one command may keep. */
    private static final int MAX_STEP_COUNT = 1_024;

    /** A search can reuse the regions of an earlier one, so its own work does not bound that of the check. */
    private static final int MIN_CHECK_STEPS = 128;

    /** A smaller world is cheap to find again, and the reason that describes it then depends on no earlier request. */
    private static final int MIN_REFUSAL_POINTS = 16;

    /**
     * The permits whose optional search for a proof that they still pass a rule has reached its limit. Without a support, such a
     * permit is a candidate for every opening in the grid, and each would repeat that search.
     */
    final PermitClaimSet undecidedPermits = new PermitClaimSet();

    /** The permits whose proof of a rule has a support too large to watch, so that an attempt on single nodes is wasted. */
    final PermitClaimSet unwatchablePermits = new PermitClaimSet();

    /** The permits for which the search for a support has failed in some context. Each other context would repeat it. */
    final PermitClaimSet unrenewablePermits = new PermitClaimSet();

    private final AtomicReferenceArray<@Nullable Entry> entries = new AtomicReferenceArray<>(ENTRY_COUNT);

    /** If the check of {@code steps} needs more than {@code stepLimit}, a new search probably costs less. */
    private record CachedProof(List<Step> steps, long stepLimit) {
        static final CachedProof NONE = new CachedProof(List.of(), Long.MAX_VALUE);
    }

    /** The latest conflict that refused a command, and its world. */
    private record Refusal(long key, IntList activePoints) {}

    private static final class Entry {
        final Command command;
        private final Long2ObjectOpenHashMap<CachedProof> proofs = new Long2ObjectOpenHashMap<>(6);
        private int stepCount;

        volatile @Nullable Refusal refusal;

        Entry(Command command) {
            this.command = command;
        }

        synchronized CachedProof getProof(long key) {
            return proofs.getOrDefault(key, CachedProof.NONE);
        }

        synchronized void putProof(long key, CachedProof proof) {
            stepCount += proof.steps().size() - getProof(key).steps().size();
            if (stepCount > MAX_STEP_COUNT) {
                proofs.clear();
                stepCount = 0;
            } else if (proof.steps().isEmpty()) {
                proofs.remove(key);
            } else {
                proofs.put(key, proof);
            }
        }
    }

    /** Lets {@code kernel} judge {@code request}, and uses {@code search} where it accepts no cached proof. */
    public Judgment judgeCommand(Kernel kernel, CommandRequest request, ProofSearch search) {
        Judgment judgment = kernel.judgeCommand(request, createProver(request.command(), search));
        if (judgment.authorization() != null) {
            search.getCommandProofs()
                    .keySet()
                    .retainAll(judgment.authorization().getSupports().keySet());
        }
        return judgment;
    }

    /** Returns the prover of {@link #judgeCommand}, for one check of {@code command}. */
    public Prover createProver(Command command, ProofSearch search) {
        return new CachingProver(requireEntry(command), search);
    }

    private Entry requireEntry(Command command) {
        int index = HashCommon.mix(2 * command.device() + (command.isClose() ? 1 : 0)) & (ENTRY_COUNT - 1);
        Entry entry = entries.get(index);
        if (entry == null || !entry.command.equals(command)) {
            entry = new Entry(command);
            entries.set(index, entry);
        }
        return entry;
    }

    private final class CachingProver implements Prover {
        private final Entry entry;
        private final ProofSearch search;
        private final LongSet usedKeys = new LongOpenHashSet();
        private long key;
        private CachedProof offered = CachedProof.NONE;

        private boolean isRetry;

        private CachingProver(Entry entry, ProofSearch search) {
            this.entry = entry;
            this.search = search;
        }

        @Override
        public void reportPassedRules() {
            search.reportPassedRules();
        }

        @Override
        public List<Step> findProof(Claim claim) {
            offered = CachedProof.NONE;
            // The renewal of a permit's support does not belong to this command.
            if (claim.kind() == Claim.Kind.PERMIT_PASSES || search.isExhausted()) {
                return search.findProof(claim);
            }
            // The proof of a permit without a support is requested by many commands, and rarely depends on them.
            boolean belongsToPermit = claim.kind() == Claim.Kind.PERMIT_STILL_PASSES && !search.expectsSupport(claim);
            Entry owner = belongsToPermit
                    ? requireEntry(requireNonNull(claim.permit()).command())
                    : entry;
            if (!isRetry) {
                key = computeKey(claim) + (belongsToPermit ? (char) FormulaHash.hashFormula(claim.formula()) : 0);
                while (!belongsToPermit && !usedKeys.add(key)) {
                    key++;
                }
                offered = owner.getProof(key);
                if (!offered.steps().isEmpty()) {
                    search.putSolution(claim, new Solution.Proof(offered.steps()));
                    return offered.steps();
                }
            } else {
                search.retractSolution(claim);
            }
            isRetry = false;
            long firstStep = search.getStepCount();
            List<Step> proof = search.findProof(claim);
            long visitCount = Workspace.VISITS_PER_STEP * (search.getStepCount() - firstStep);
            owner.putProof(key, new CachedProof(proof, MIN_CHECK_STEPS + visitCount));
            return proof;
        }

        @Override
        public boolean hasReachedWorkLimit(Claim claim) {
            return search.hasReachedWorkLimit(claim);
        }

        @Override
        public boolean wasInterrupted(Claim claim) {
            return search.wasInterrupted(claim);
        }

        @Override
        public long getCheckStepLimit() {
            return offered.stepLimit();
        }

        @Override
        public int getRegionStepLimit(Claim conflict, SwitchMovement command) {
            Refusal refusal = entry.refusal;
            if (refusal != null && refusal.key() == computeKey(conflict)) {
                search.suggestWorld(conflict, refusal.activePoints());
            }
            return search.getRegionStepLimit(conflict, command);
        }

        @Override
        public boolean expectsSupport(Claim claim) {
            return search.expectsSupport(claim);
        }

        @Override
        public void reportSupport(Claim claim, Support support) {
            search.reportSupport(claim, support);
        }

        @Override
        public boolean requestsPermitProof(Claim conflict) {
            return search.requestsPermitProof(conflict);
        }

        @Override
        public boolean offersRetry() {
            isRetry = !offered.steps().isEmpty();
            return isRetry;
        }

        @Override
        public boolean endsSearch(Claim conflict) {
            if (search.getSolution(conflict) instanceof Solution.Witness witness
                    && witness.activePoints().size() >= MIN_REFUSAL_POINTS) {
                entry.refusal = new Refusal(computeKey(conflict), witness.activePoints());
            }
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
