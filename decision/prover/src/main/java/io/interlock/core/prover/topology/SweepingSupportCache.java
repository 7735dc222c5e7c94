package io.interlock.core.prover.topology;

import io.interlock.core.kernel.ProvenFormula;
import io.interlock.core.kernel.SupportCache;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.search.ProofSearch;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The latest supports for recent and outstanding commands. A support is a checked fact about the model, so all threads
 * share the entries. Thread-safe: a stored array never changes, and a lost update only costs a new proof.
 */
public final class SweepingSupportCache implements SupportCache {
    /** The entries of a command without a permit are evicted before this many others are authorized. */
    private static final int SWEEP_PERIOD = 4_096;

    private static final ProvenFormula[] NO_ENTRIES = {};

    private final NetworkState state;
    private final AtomicReferenceArray<ProvenFormula @Nullable []> entriesByCommand;
    private final AtomicInteger sweepIndex;

    /** The part that the threads share. */
    record Entries(AtomicReferenceArray<ProvenFormula @Nullable []> byCommand, AtomicInteger sweepIndex) {
        static Entries createEmpty(GridModel model) {
            return new Entries(new AtomicReferenceArray<>(2 * model.getSwitchCount()), new AtomicInteger());
        }
    }

    /** A sweep keeps the entries of the devices that have a permit in {@code state}. */
    public SweepingSupportCache(NetworkState state) {
        this(state, Entries.createEmpty(state.getModel()));
    }

    SweepingSupportCache(NetworkState state, Entries entries) {
        this.state = state;
        entriesByCommand = entries.byCommand();
        sweepIndex = entries.sweepIndex();
    }

    @Override
    public ProvenFormula[] getEntries(int commandIndex) {
        ProvenFormula[] entries = entriesByCommand.get(commandIndex);
        return entries == null ? NO_ENTRIES : entries;
    }

    /** The newest entry comes first. */
    @Override
    public void putEntry(ProvenFormula entry) {
        if (entry.support.equals(Support.EMPTY)
                || !entry.support.isWatchable()
                || entry.support.getKeys().size() > ProofSearch.MAX_SUPPORT_SIZE) {
            return;
        }
        ProvenFormula[] previous = getEntries(entry.commandIndex);
        ProvenFormula[] entries = new ProvenFormula[previous.length + 1];
        int count = 0;
        entries[count++] = entry;
        for (ProvenFormula other : previous) {
            if (other.id != entry.id) {
                entries[count++] = other;
            }
        }
        entriesByCommand.setRelease(
                entry.commandIndex, count == entries.length ? entries : Arrays.copyOf(entries, count));
    }

    @Override
    public void evictEntries() {
        int count = entriesByCommand.length() / SWEEP_PERIOD + 1;
        int first = Math.floorMod(sweepIndex.getAndIncrement(), SWEEP_PERIOD) * count;
        for (int index = first; index < Math.min(first + count, entriesByCommand.length()); index++) {
            if (entriesByCommand.get(index) != null && (state.getStatus(index / 2) & Status.PERMITS) == 0) {
                entriesByCommand.set(index, null);
            }
        }
    }
}
