package io.interlock.gateway.owner;

import io.interlock.gateway.driver.LinkTimeouts;
import io.interlock.gateway.driver.StationProfile;
import io.interlock.gateway.driver.StationProfile.EventQueue;
import io.interlock.gateway.owner.OwnerPath.ReceivedGrant;
import io.interlock.transport.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Computes the <em>fence</em> of one outstation: the time after which no other connection can receive its events. Only a shared queue
 * has one that follows the start.
 *
 * <p>Its owner never acknowledges the latest frame, so that the outstation's timeout is always running, and acknowledges none without
 * its lease. The outstation then ends that connection within the timeout, and repeats its events to the next owner.
 */
final class QueueFence {
    private final OwnerPath path;
    private final LinkTimeouts timeouts;
    private final EventLoop loop;
    private final boolean isShared;
    private @Nullable Long lastStreamEndNs;

    QueueFence(OwnerPath path, StationProfile profile, LinkTimeouts timeouts, EventLoop loop) {
        this.path = path;
        this.timeouts = timeouts;
        this.loop = loop;
        isShared = profile.eventQueue() == EventQueue.SHARED;
    }

    boolean mayAcknowledge() {
        return !isShared || path.hasLease(loop.getMonotonicTimeNs());
    }

    int getWithheldFrameCount() {
        return isShared && timeouts.mayWithholdFrame() ? 1 : 0;
    }

    long getAcknowledgementTimeoutNs() {
        return timeouts.acknowledgementTimeoutNs();
    }

    /** Call it when a started connection of this gateway closes, which the outstation may not notice. */
    void recordStreamEnd() {
        lastStreamEndNs = loop.getMonotonicTimeNs();
    }

    long computeFenceNs(ReceivedGrant grant) {
        long nowNs = loop.getMonotonicTimeNs();
        if (!isShared) {
            return nowNs;
        }
        long closeDelayNs = grant.receiveTimeNs() + StreamUploader.LEASE_NS - nowNs;
        if (lastStreamEndNs != null) {
            closeDelayNs = Math.max(closeDelayNs, lastStreamEndNs - nowNs);
        }
        long idleNs = timeouts.mayWithholdFrame() ? 0 : timeouts.idleTimeoutNs();
        return nowNs + Math.max(0, closeDelayNs + idleNs + timeouts.peerTimeoutNs());
    }
}
