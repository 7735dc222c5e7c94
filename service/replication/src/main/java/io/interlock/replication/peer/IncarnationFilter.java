package io.interlock.replication.peer;

import io.interlock.replication.model.HardState;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Decides what a hello of another incarnation means. A greater number alone proves nothing, because one replica may have
 * started on the data of another cluster or of a trial restore. Only an <i>active</i> incarnation, which has a leader or a
 * single voter, replaces this one. See journal/cluster-identity.md.
 */
final class IncarnationFilter {
    private record Mismatch(long incarnation, boolean isActive, long expiryTick) {}

    private final Supplier<HardState> hardState;
    private final Map<String, Mismatch> mismatches = new TreeMap<>();
    private long tickCount;

    /** Until this tick, a replica with a log is known to have this incarnation. */
    private long confirmedUntilTick;

    private long activeUntilTick;

    IncarnationFilter(Supplier<HardState> hardState) {
        this.hardState = hardState;
    }

    void onTick() {
        tickCount++;
        mismatches.values().removeIf(mismatch -> mismatch.expiryTick() <= tickCount);
    }

    /** Returns whether the incarnation of {@code hello} replaces that of this replica. */
    boolean isReplacedBy(PeerFrame.Hello hello) {
        HardState state = hardState.get();
        if (hello.incarnation() == state.incarnation() || hello.lastPosition().index() == 0) {
            return false;
        }
        boolean isLater = hello.incarnation() > state.incarnation();
        if (state.term() > 0) {
            return isLater && hello.isActive();
        }
        // No leader has contacted this empty replica, so it belongs to no history yet.
        return tickCount >= confirmedUntilTick
                || (hello.isActive() == (tickCount < activeUntilTick) ? isLater : hello.isActive());
    }

    /** Returns whether this replica may exchange messages with the sender of {@code hello}. */
    boolean acceptHello(String replicaId, PeerFrame.Hello hello) {
        long expiryTick = tickCount + Ticks.IDLE_CONNECTION_TIMEOUT;
        boolean isAccepted = hello.incarnation() == HardState.NO_INCARNATION
                || hello.incarnation() == hardState.get().incarnation();
        if (isAccepted) {
            mismatches.remove(replicaId);
            confirmedUntilTick = hello.lastPosition().index() > 0 ? expiryTick : confirmedUntilTick;
            activeUntilTick = hello.isActive() ? expiryTick : activeUntilTick;
        } else if (hello.lastPosition().index() > 0) {
            mismatches.put(replicaId, new Mismatch(hello.incarnation(), hello.isActive(), expiryTick));
        }
        return isAccepted;
    }

    /** Names the replicas that were recently rejected for their incarnation, or returns an empty text. */
    String describeMismatches() {
        if (mismatches.isEmpty()) {
            return "";
        }
        return "this log has incarnation " + hardState.get().incarnation() + ", but "
                + mismatches.entrySet().stream()
                        .map(entry ->
                                entry.getKey() + " has " + entry.getValue().incarnation()
                                        + (entry.getValue().isActive() ? " and a leader" : ""))
                        .collect(Collectors.joining(", "))
                + ": one side has the data of another cluster or restore";
    }
}
