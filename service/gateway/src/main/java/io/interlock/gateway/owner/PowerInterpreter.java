package io.interlock.gateway.owner;

import static io.interlock.core.api.telemetry.PowerReport.BAD_QUALITY;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.api.StationLink;
import io.interlock.gateway.driver.DriverContext;
import io.interlock.gateway.driver.DriverSession;
import io.interlock.gateway.driver.ObjectListener;
import io.interlock.gateway.driver.PointLayout;
import io.interlock.gateway.power.PowerSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the polls of one station on one connection into samples of its power. Only a reply gives a value, which is as old as its poll.
 * That reply may come from a cache, so it must agree with the point's latest event until the cache cannot be older than that.
 */
final class PowerInterpreter {
    private static final Logger LOGGER = LoggerFactory.getLogger(PowerInterpreter.class);
    private static final long MAX_AGE_NS = MILLISECONDS.toNanos(StationLink.MAX_AGE_MS);

    private final PowerSource source;
    private final long maxCacheAgeNs;
    private final List<Meter> meters;
    private final Map<Integer, Long> pollTimesNsByGroup = new HashMap<>();
    private long quarantineEndNs;

    /** Takes the data of one point, in kilowatts. It never asks for an early poll, because power changes all the time. */
    private final class Meter implements ObjectListener {
        final int pollGroup;
        int replyKw = BAD_QUALITY;
        long replySendTimeNs;

        @Nullable
        Integer eventKw;

        long eventArrivalNs;

        /** After data that could not be decoded, the earliest poll whose reply cannot come from an older cache. */
        @Nullable
        Long earliestValidPollNs;

        /** The results of the last complete poll. */
        int polledKw = BAD_QUALITY;

        int polledEventKw = BAD_QUALITY;

        Meter(PointLayout.PowerPoint point) {
            pollGroup = point.pollGroup();
        }

        void endPoll(long sendTimeNs) {
            if (eventKw != null && sendTimeNs - eventArrivalNs > maxCacheAgeNs) {
                eventKw = null;
            }
            if (earliestValidPollNs != null && sendTimeNs - earliestValidPollNs >= 0) {
                earliestValidPollNs = null;
            }
            polledKw = earliestValidPollNs == null && replySendTimeNs - sendTimeNs >= 0 ? replyKw : BAD_QUALITY;
            polledEventKw = eventKw == null ? polledKw : eventKw;
        }

        @Override
        public void onPollStart() {}

        @Override
        public boolean onPollValue(int valueKw, long sendTimeNs, long nowNs) {
            replyKw = valueKw;
            replySendTimeNs = sendTimeNs;
            return false;
        }

        @Override
        public void onOmission() {
            replyKw = BAD_QUALITY;
        }

        @Override
        public boolean onEvent(int valueKw, EventDetails details, long nowNs) {
            eventKw = valueKw;
            eventArrivalNs = nowNs;
            return false;
        }

        @Override
        public boolean onUndatedValue(int valueKw) {
            return false;
        }

        @Override
        public boolean onUndecodableValue(long nowNs) {
            earliestValidPollNs = nowNs + maxCacheAgeNs;
            return false;
        }

        @Override
        public boolean needsEventDetails(int eventValue, long nowNs) {
            return false;
        }
    }

    PowerInterpreter(PointLayout layout, DriverContext context) {
        maxCacheAgeNs = layout.profile().getMaxCacheAgeNs();
        meters = layout.powerPoints().stream().map(Meter::new).toList();
        source = new PowerSource(
                context.power(),
                layout.station(),
                layout.powerPoints().stream().map(PointLayout.PowerPoint::id).toList(),
                message -> LOGGER.warn("Station {}: {}", layout.station(), DriverSession.sanitizeText(message)));
    }

    ObjectListener getObjectListener(int powerPointIndex) {
        return meters.get(powerPointIndex);
    }

    /** Events from before {@code fenceNs} may be missing. That also holds after a handover, which passes on no event of power. */
    void startQuarantine(long fenceNs) {
        quarantineEndNs = fenceNs + maxCacheAgeNs;
        pollTimesNsByGroup.clear();
    }

    /**
     * Publishes all points, as of the oldest of their polls. Those of a group that lags too far for that have bad quality.
     *
     * @param eventsCompleteNs from when on the station may still hold events, which could contradict its cache; null without a backlog
     */
    void endPoll(int pollGroup, long sendTimeNs, @Nullable Long eventsCompleteNs) {
        if (sendTimeNs - quarantineEndNs < 0) {
            return;
        }
        long backlogNs = maxCacheAgeNs > 0 && eventsCompleteNs != null ? Math.max(0, sendTimeNs - eventsCompleteNs) : 0;
        pollTimesNsByGroup.put(pollGroup, sendTimeNs - backlogNs);
        int[] valuesKw = new int[meters.size()];
        int[] eventValuesKw = new int[valuesKw.length];
        long freshAtNs = sendTimeNs;
        for (int index = 0; index < valuesKw.length; index++) {
            Meter meter = meters.get(index);
            if (meter.pollGroup == pollGroup) {
                meter.endPoll(sendTimeNs);
            }
            Long pollTimeNs = pollTimesNsByGroup.get(meter.pollGroup);
            valuesKw[index] = BAD_QUALITY;
            eventValuesKw[index] = meter.polledEventKw;
            if (pollTimeNs != null && sendTimeNs - pollTimeNs <= MAX_AGE_NS) {
                valuesKw[index] = meter.polledKw;
                freshAtNs += Math.min(0, pollTimeNs - freshAtNs);
            }
        }
        source.publishValues(valuesKw, eventValuesKw, freshAtNs);
    }
}
