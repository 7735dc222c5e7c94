package io.interlock.gateway.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.gateway.iec104.StationChannel;
import io.interlock.protocol.gateway.EventLogUpdate;
import io.interlock.transport.Cancellable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replicates one {@link EventBuffer} during one connection to the outstation, starting with the events that earlier connections
 * of any gateway have left. The outstation's frames stay unacknowledged until another process has their events. Before a timeout, the SCADA
 * counts only if no copy of the log has an event that they {@link SupersededEvents supersede}.
 */
final class EventReplicator {
    static final long NO_FRAME = Long.MAX_VALUE;

    private static final long TIMER_INTERVAL_NS = MILLISECONDS.toNanos(100);

    /** While an update is unconfirmed, the events of this interval share the next one. */
    private static final long BATCH_DELAY_NS = MILLISECONDS.toNanos(2);

    /** Exceeds a leader failover. A longer wait would stop the data of a connected SCADA. */
    private static final long CONFIRMATION_TIMEOUT_NS = MILLISECONDS.toNanos(500);

    /** The leader deactivates a replaced gateway within this time. One that is still started then was not replaced. */
    private static final long RECLAIM_DELAY_NS = SECONDS.toNanos(2);

    private final ScadaProxy.Context proxy;
    private final String station;
    private final StationChannel channel;
    private final Runnable limitListener;
    private final EventBuffer buffer;
    private final SupersededEvents supersededEvents = new SupersededEvents();
    private final Deque<WithheldFrame> withheldFrames = new ArrayDeque<>();
    private final Deque<Submission> unconfirmedSubmissions = new ArrayDeque<>();
    private Cancellable timer = () -> {};
    private Phase phase = Phase.STANDBY;
    private long phaseStartNs;
    private long generation;

    /** The confirmed copy has no event up to this one. It is -1 while that copy is of another generation. */
    private long confirmedRemovedSequence = -1;

    private boolean hasInheritedBroadcastFailure;
    private boolean hasSubmittedSinceTimer;
    private boolean hasUnsubmittedEvents;
    private boolean isBatchScheduled;

    /** The last update of this generation. */
    private @Nullable EventLogUpdate submitted;

    /** The frame with the event {@code sequence} of the buffer. */
    private record WithheldFrame(long index, long sequence, long supersededSequence) {}

    /** An update that covers the events in the outstation's first {@code frameCount} frames. */
    private record Submission(long frameCount, long removedSequence, long timeNs) {}

    private enum Phase {
        STANDBY,
        CLAIMING,
        IDLE,
        AWAITING_CONFIRMATION,
        REJECTED,
        RECLAIMING,
        CLOSED
    }

    /** {@code station} names the log, and {@code limitListener} runs whenever {@link #getAcknowledgementLimit} may have changed. */
    EventReplicator(ScadaProxy.Context proxy, String station, StationChannel channel, Runnable limitListener) {
        this.proxy = proxy;
        this.station = station;
        this.channel = channel;
        this.limitListener = limitListener;
        buffer = new EventBuffer(() -> {
            if (phase != Phase.CLOSED) {
                limitListener.run();
            }
        });
    }

    EventBuffer getBuffer() {
        return buffer;
    }

    /** Returns true while the buffer lacks the events of earlier connections. */
    boolean isClaiming() {
        return phase == Phase.CLAIMING;
    }

    /** Returns true if the previous connection ended with an unanswered broadcast interrogation. */
    boolean hasInheritedBroadcastFailure() {
        return hasInheritedBroadcastFailure;
    }

    /** Returns the index of the first frame that must not be acknowledged yet, or {@link #NO_FRAME}. */
    long getAcknowledgementLimit() {
        if (proxy.eventLogs().isUnsupported()) {
            withheldFrames.clear();
        } else if (isConfirmationOverdue()) {
            // The SCADA may wait for w frames or its t2, while replies to polls fill the outstation's window.
            releaseFrames(frame -> frame.sequence() <= buffer.getTransmittedSequence());
        } else {
            releaseFrames(frame -> frame.supersededSequence() <= confirmedRemovedSequence
                    && frame.sequence() <= buffer.getRemovedSequence());
        }
        return withheldFrames.isEmpty() ? NO_FRAME : withheldFrames.getFirst().index();
    }

    private boolean isConfirmationOverdue() {
        return phase != Phase.IDLE && getPhaseDurationNs() > CONFIRMATION_TIMEOUT_NS;
    }

    private void releaseFrames(Predicate<WithheldFrame> isReleased) {
        while (!withheldFrames.isEmpty() && isReleased.test(withheldFrames.getFirst())) {
            withheldFrames.removeFirst();
        }
    }

    /** Call it when the outstation has confirmed STARTDT. {@code links} are those that read the buffer. */
    void startReplication(Supplier<List<ScadaLink>> links) {
        setPhase(Phase.CLAIMING);
        buffer.markIncomplete();
        timer = proxy.loop().schedulePeriodically(TIMER_INTERVAL_NS, this::checkTimers);
        claimLog(inherited -> {
            hasInheritedBroadcastFailure = inherited.hasBroadcastFailed();

            long previousSequence = buffer.getLastSequence();
            proxy.metrics().droppedEvents().increment(buffer.prependEvents(inherited.asdus()));
            renumberFrames(buffer.getLastSequence() - previousSequence);
            links.get().forEach(link -> buffer.getEntries().forEach(link::sendEntry));
        });
    }

    private void renumberFrames(long sequenceOffset) {
        List<WithheldFrame> frames = List.copyOf(withheldFrames);
        withheldFrames.clear();
        frames.forEach(frame -> withheldFrames.add(
                new WithheldFrame(frame.index(), frame.sequence() + sequenceOffset, buffer.getLastSequence())));
        supersededEvents.resetEvents(buffer.getLastSequence());
    }

    /** Buffers the event in the outstation's latest frame. */
    EventBuffer.Entry addEvent(RawAsdu asdu) {
        EventBuffer.Entry entry = new EventBuffer.Entry(asdu, buffer.getLastSequence() + 1);
        proxy.metrics().droppedEvents().increment(buffer.addEntry(entry));
        hasUnsubmittedEvents = true;
        withheldFrames.add(new WithheldFrame(
                channel.getReceivedCount() - 1, entry.sequence(), supersededEvents.addEvent(asdu, entry.sequence())));
        return entry;
    }

    /** Call it after each frame. A steady flow of events is submitted by the timer, unless the outstation waits. */
    void submitIfDue() {
        if (!hasUnsubmittedEvents) {
            return;
        }
        if (phase == Phase.IDLE && (!hasSubmittedSinceTimer || channel.isAcknowledgementDue())) {
            submitChanges();
        } else if (!isBatchScheduled && canSubmitAhead()) {
            isBatchScheduled = true;
            proxy.loop().schedule(BATCH_DELAY_NS, () -> {
                isBatchScheduled = false;
                if (hasUnsubmittedEvents && canSubmitAhead()) {
                    submitChanges();
                }
            });
        }
    }

    /** Waiting for the confirmation of the previous update would withhold a frame for two round trips. */
    private boolean canSubmitAhead() {
        return phase == Phase.AWAITING_CONFIRMATION && !isConfirmationOverdue() && channel.isAcknowledgementDue();
    }

    /** Leaves the buffered events to the next connection. */
    void stopReplication() {
        timer.cancel();
        if (phase != Phase.STANDBY && phase != Phase.CLAIMING) {
            proxy.eventLogs().submitUpdate(createUpdate(), false, isStored -> {});
        }
        setPhase(Phase.CLOSED);
    }

    private void claimLog(Consumer<EventLogUpdate> inheritanceListener) {
        proxy.eventLogs()
                .claimLog(
                        station,
                        inherited -> proxy.loop().execute(() -> {
                            if (phase != Phase.CLOSED) {
                                inheritanceListener.accept(inherited);
                                generation = inherited.generation();
                                submitted = null;
                                submitChanges();
                            }
                        }));
    }

    private void checkTimers() {
        hasSubmittedSinceTimer = false;
        if (phase == Phase.IDLE) {
            submitChanges();
        } else if (phase == Phase.REJECTED && getPhaseDurationNs() > RECLAIM_DELAY_NS) {
            // This connection has received all events itself.
            phase = Phase.RECLAIMING;
            claimLog(inherited -> {});
        }
        limitListener.run();
    }

    private void submitChanges() {
        EventLogUpdate update = createUpdate();
        // The log stays empty if the SCADA has already acknowledged the new events.
        boolean isUnchanged = phase == Phase.IDLE
                && submitted != null
                && submitted.hasBroadcastFailed() == update.hasBroadcastFailed()
                && submitted.isTransmitted() == update.isTransmitted()
                && update.asdus().isEmpty()
                && (submitted.removedSequence() == submitted.lastSequence()
                        || submitted.removedSequence() == update.removedSequence());
        hasUnsubmittedEvents = false;
        if (isUnchanged) {
            confirmedRemovedSequence = update.removedSequence();
            withheldFrames.clear();
            return;
        }
        submitted = update;
        hasSubmittedSinceTimer = true;
        if (unconfirmedSubmissions.isEmpty()) {
            setPhase(Phase.AWAITING_CONFIRMATION);
        }
        Submission submission = new Submission(
                channel.getReceivedCount(),
                update.removedSequence(),
                proxy.loop().getMonotonicTimeNs());
        unconfirmedSubmissions.add(submission);
        proxy.eventLogs()
                .submitUpdate(
                        update,
                        channel.isAcknowledgementDue(),
                        isStored -> proxy.loop().execute(() -> handleResult(submission, isStored)));
    }

    /** The result of {@code submission} also stands for all earlier ones. */
    private void handleResult(Submission submission, boolean isStored) {
        if (phase != Phase.AWAITING_CONFIRMATION || !unconfirmedSubmissions.contains(submission)) {
            return;
        }
        if (!isStored) {
            unconfirmedSubmissions.clear();
            confirmedRemovedSequence = -1;
            setPhase(Phase.REJECTED);
            return;
        }
        unconfirmedSubmissions.removeIf(other -> other.frameCount() <= submission.frameCount());
        confirmedRemovedSequence = submission.removedSequence();
        releaseFrames(frame -> frame.index() < submission.frameCount());
        if (unconfirmedSubmissions.isEmpty()) {
            setPhase(Phase.IDLE);
        } else {
            phaseStartNs = unconfirmedSubmissions.getFirst().timeNs();
        }
        submitIfDue();
        limitListener.run();
    }

    private EventLogUpdate createUpdate() {
        return new EventLogUpdate(
                station,
                generation,
                buffer.getRemovedSequence(),
                buffer.getLastSequence(),
                buffer.listAsdusAfter(submitted == null ? 0 : submitted.lastSequence()),
                channel.isAwaitingBroadcastReply(),
                buffer.isTransmitted());
    }

    private void setPhase(Phase newPhase) {
        phase = newPhase;
        phaseStartNs = proxy.loop().getMonotonicTimeNs();
    }

    private long getPhaseDurationNs() {
        return proxy.loop().getMonotonicTimeNs() - phaseStartNs;
    }
}
