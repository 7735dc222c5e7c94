package io.interlock.gateway.dnp3;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.StreamRecord.GapCause;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.InputValue;
import io.interlock.dnp3.application.InternalIndication;
import io.interlock.gateway.driver.OutstationContext;
import io.interlock.gateway.driver.OutstationListener;
import io.interlock.gateway.driver.PollSchedule;
import io.interlock.gateway.driver.StationListener;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one outstation address is read, and what its responses prove. A poll reads all events and then the static values, and is
 * dated by the time at which it was sent. An <em>event poll</em> reads only events, and proves no freshness.
 */
final class Dnp3Poller {
    private static final long MAX_AGE_NS = MILLISECONDS.toNanos(StationLink.MAX_AGE_MS);
    private static final int QUEUED_EVENTS_MASK = InternalIndication.CLASS_1_EVENTS.getMask()
            | InternalIndication.CLASS_2_EVENTS.getMask()
            | InternalIndication.CLASS_3_EVENTS.getMask();

    private final Dnp3Connection connection;
    private final OutstationListener interpreter;
    private final int outstationAddress;
    private final boolean hasCache;
    private final ListedInputs inputs;
    private final PollSchedule schedule;

    /** Not null from the indication of a restart or an overflow, until the outstation has cleared it and sent the events that it kept. */
    private @Nullable GapCause lossCause;

    /** Not null while a complete poll waits for the events that its values may have overtaken. */
    private @Nullable Long withheldSendTimeNs;

    private boolean hasQueuedEvents;
    private boolean isEventPollDue;
    private boolean isConfigurationCorrupt;

    /** The send time of the latest request after whose response the outstation had no event. */
    private long emptyQueueNs;

    private long lastPublicationNs;
    private long lastReplyNs;

    Dnp3Poller(Dnp3Connection connection, OutstationContext shared, Dnp3Outstation outstation, int outstationAddress) {
        this.connection = connection;
        this.outstationAddress = outstationAddress;
        interpreter = shared.interpreter();
        Dnp3Station settings = outstation.getAssociationSettings(outstationAddress);
        hasCache = settings.getProfile().maxCacheAgeMs() > 0;
        inputs = new ListedInputs(outstation, outstationAddress, interpreter);
        long nowNs = shared.loop().getMonotonicTimeNs();
        schedule = new PollSchedule(
                connection::scheduleTimer,
                shared.environment().random(),
                settings.getInterrogationIntervalNs(shared.environment().interrogationIntervalNs()),
                nowNs);
        emptyQueueNs = nowNs;
        restartDiagnosis(nowNs);
    }

    ListedInputs getInputs() {
        return inputs;
    }

    PollSchedule getSchedule() {
        return schedule;
    }

    /** Returns true if the latest response has shown events that the gateway lacks. */
    boolean hasQueuedEvents() {
        return hasQueuedEvents;
    }

    boolean isEventPollDue() {
        return isEventPollDue;
    }

    boolean isWithholdingPoll() {
        return withheldSendTimeNs != null;
    }

    void restartDiagnosis(long nowNs) {
        lastPublicationNs = nowNs;
        lastReplyNs = nowNs;
    }

    /** {@code readsValues} is false on a connection that only listens to events. */
    void startPoll(boolean readsValues, long nowNs) {
        schedule.recordRequest(nowNs);
        withheldSendTimeNs = null;
        if (readsValues) {
            inputs.startPoll();
        }
        if (!readsValues || lossCause != null) {
            inputs.discardPoll();
        }
    }

    /** Applies the indications and inputs of any new fragment. {@code isPollReply} is true if it answers the latest poll. */
    void applyFragment(ApplicationFragment fragment, List<InputValue> values, boolean isPollReply, long nowNs) {
        GapCause cause = findLossCause(fragment);
        if (cause != null && lossCause == null) {
            reportEventLoss(cause);
        }
        if (cause != null && lossCause != GapCause.OVERFLOW) {
            lossCause = cause;
        }
        isConfigurationCorrupt = fragment.hasIndication(InternalIndication.CONFIGURATION_CORRUPT);
        if (isConfigurationCorrupt) {
            inputs.discardPoll();
        }
        if (connection.isAwaitingCatalog()) {
            inputs.reportEarlyEvents(values, nowNs);
        } else if (inputs.applyInputs(values, isPollReply ? schedule.getSendTimeNs() : null, nowNs)
                && lossCause == null
                && !isConfigurationCorrupt) {
            schedule.scheduleEarlyPoll(nowNs);
        }
    }

    /** Follows {@link #applyFragment} for the last fragment of the response to any request. */
    void endResponse(ApplicationFragment fragment, RequestKind kind, long sendTimeNs, long nowNs) {
        hasQueuedEvents = (fragment.indications() & QUEUED_EVENTS_MASK) != 0;
        // An outstation that announces events and sends none would be read without a pause.
        isEventPollDue = hasQueuedEvents && (kind != RequestKind.EVENT_POLL || fragment.objects().length > 0);
        if (!hasQueuedEvents) {
            emptyQueueNs = sendTimeNs;
            inputs.getEventTimes().recordEmptyQueue(sendTimeNs);
        }
        if (kind == RequestKind.POLL) {
            schedule.recordReply(nowNs);
            lastReplyNs = nowNs;
            inputs.endReply();
            withheldSendTimeNs = sendTimeNs;
        }
        if (lossCause != null
                && findLossCause(fragment) == null
                && !(lossCause == GapCause.OVERFLOW && hasQueuedEvents)) {
            // Events can be lost until now, and the last one that the outstation kept need not be the latest.
            reportEventLoss(lossCause);
            lossCause = null;
            schedule.scheduleEarlyPoll(nowNs);
        }
        // Only an event can contradict a cached value.
        if (withheldSendTimeNs != null && !(hasCache && hasQueuedEvents)) {
            publishPoll(withheldSendTimeNs, nowNs);
            withheldSendTimeNs = null;
        }
    }

    void reportEventLoss(GapCause cause) {
        inputs.reportEventLoss(cause);
    }

    /** Returns why polls do not keep the readings fresh, with the setting that would help. */
    @Nullable
    String describeProblem(long nowNs) {
        String problem = findProblem(nowNs);
        return problem == null ? null : "the poll of outstation address " + outstationAddress + " " + problem;
    }

    private @Nullable String findProblem(long nowNs) {
        if (schedule.isTooSlow()) {
            return schedule.describeSlowReply("set readRanges, or put only the listed points into class 0");
        }
        if (nowNs - lastPublicationNs <= MAX_AGE_NS) {
            return null;
        }
        if (nowNs - lastReplyNs > MAX_AGE_NS) {
            return "is not answered; check the network, outstation_address and masterAddress";
        }
        if (isConfigurationCorrupt) {
            return "shows the indication that its configuration is corrupt";
        }
        if (lossCause == GapCause.RESTART) {
            return "shows a restart indication that the outstation does not clear";
        }
        return lossCause == GapCause.OVERFLOW
                ? "shows that its event buffer overflows; enlarge that, or raise the deadbands of its analog inputs"
                : "leaves events queued; raise the deadbands of its analog inputs, or set maxCacheAgeMs to 0 if it has no cache";
    }

    private void publishPoll(long sendTimeNs, long nowNs) {
        if (inputs.isPollValid()) {
            lastPublicationNs = nowNs;
        }
        List<StationListener> listeners = inputs.listPolledListeners();
        if (!listeners.isEmpty()) {
            interpreter
                    .getCommandListener()
                    .onPollEnd(
                            outstationAddress,
                            connection.toStationClockMs(sendTimeNs),
                            connection.toStationClockMs(nowNs));
        }
        for (StationListener listener : listeners) {
            if (hasQueuedEvents) {
                listener.onEventBacklog(emptyQueueNs);
            }
            listener.onPollEnd(outstationAddress, sendTimeNs, !hasQueuedEvents);
        }
    }

    private static @Nullable GapCause findLossCause(ApplicationFragment fragment) {
        if (fragment.hasIndication(InternalIndication.EVENT_BUFFER_OVERFLOW)) {
            return GapCause.OVERFLOW;
        }
        return fragment.hasIndication(InternalIndication.DEVICE_RESTART) ? GapCause.RESTART : null;
    }
}
