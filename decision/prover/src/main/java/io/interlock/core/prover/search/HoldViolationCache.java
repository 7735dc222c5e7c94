package io.interlock.core.prover.search;

import io.interlock.core.kernel.network.OutstandingCommand;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/**
 * The permits whose unsupplied surroundings were large at a recent check. The commands in those surroundings all ask about the
 * same few permits. Direct-mapped by device, and so bounded. An outdated entry only costs time.
 */
final class HoldViolationCache {
    private final @Nullable Entry[] entries = new Entry[251];

    private record Entry(OutstandingCommand permit, IntList activePoints) {}

    /** {@code activePoints} are those of a world in which {@code permit} violates a hold, or empty if none is known. */
    void putWorld(OutstandingCommand permit, IntList activePoints) {
        entries[permit.command().device() % entries.length] = new Entry(permit, activePoints);
    }

    /** Returns null unless the surroundings of {@code permit} were large. */
    @Nullable
    IntList findWorld(OutstandingCommand permit) {
        Entry entry = entries[permit.command().device() % entries.length];
        return entry != null && entry.permit.equals(permit) ? entry.activePoints : null;
    }
}
