package io.interlock.client;

import io.vertx.core.Vertx;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The calls that wait at one leader without copies, because the {@link RetryBudget} had none left. They send them as soon
 * as that replica falls silent or is replaced, so a failure under load costs no more than any other. Confined to the
 * client's event loop.
 */
final class DeferredCopies {
    private final Vertx vertx;
    private final Endpoint leader;
    private final long copyDelayMs;
    private final Set<Runnable> senders = new LinkedHashSet<>();
    private boolean isCheckScheduled;

    DeferredCopies(Vertx vertx, Endpoint leader, long copyDelayMs) {
        this.vertx = vertx;
        this.leader = leader;
        this.copyDelayMs = copyDelayMs;
    }

    void addSender(Runnable sender) {
        senders.add(sender);
        checkLeader();
    }

    void removeSender(Runnable sender) {
        senders.remove(sender);
    }

    private void checkLeader() {
        if (!leader.isHealthyLeader() || !leader.hasRespondedWithin(2 * copyDelayMs)) {
            List<Runnable> dueSenders = List.copyOf(senders);
            senders.clear();
            dueSenders.forEach(Runnable::run);
        } else if (!senders.isEmpty() && !isCheckScheduled) {
            isCheckScheduled = true;
            vertx.setTimer(Math.ceilDiv(copyDelayMs, 2), id -> {
                isCheckScheduled = false;
                checkLeader();
            });
        }
    }
}
