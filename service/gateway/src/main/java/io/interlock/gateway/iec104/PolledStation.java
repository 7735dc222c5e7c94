package io.interlock.gateway.iec104;

import io.interlock.core.api.telemetry.StreamRecord.GapCause;
import io.interlock.gateway.driver.StationListener;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One station on a started connection: its objects, the pollers that serve them, and its listener. */
final class PolledStation {
    private final ConfiguredStation configuration;
    private final StationListener listener;
    private final List<PolledObject> objects = new ArrayList<>();
    private final Set<Poller> pollers = new LinkedHashSet<>();
    private @Nullable String pointProblem;

    /** {@code pollerLookup} takes a common address. */
    PolledStation(ConfiguredStation configuration, StationListener listener, IntFunction<Poller> pollerLookup) {
        this.configuration = configuration;
        this.listener = listener;
        List<PointAddress> points = configuration.listModelPoints();
        for (int pointIndex = 0; pointIndex < points.size(); pointIndex++) {
            PointAddress point = points.get(pointIndex);
            Poller poller = pollerLookup.apply(point.commonAddress());
            pollers.add(poller);
            List<Integer> addresses = point.listMonitoredAddresses();
            for (int contactIndex = 0; contactIndex < addresses.size(); contactIndex++) {
                objects.add(new PolledObject(
                        point,
                        addresses.get(contactIndex),
                        configuration.settings(),
                        listener.getObjectListener(pointIndex, contactIndex)));
                poller.addObject(objects.getLast());
            }
        }
    }

    ConfiguredStation getConfiguration() {
        return configuration;
    }

    StationListener getListener() {
        return listener;
    }

    List<PolledObject> getObjects() {
        return objects;
    }

    Set<Poller> getPollers() {
        return pollers;
    }

    void finishPoll(int commonAddress, long sendTimeNs, boolean wasQueueEmpty) {
        listener.onPollEnd(commonAddress, sendTimeNs, wasQueueEmpty);
        pointProblem = null;
        for (int index = 0; index < objects.size() && pointProblem == null; index++) {
            pointProblem = objects.get(index).describeProblem();
        }
    }

    void reportEventLoss(GapCause cause) {
        pollers.forEach(Poller::discardReply);
        listener.onEventLoss(cause);
    }

    /** Returns why polls fail, or else a mismatch between the point list and the last poll, if there is one. */
    @Nullable
    String describeProblem(long nowNs) {
        String problem = pointProblem;
        for (Poller poller : pollers) {
            String pollProblem = poller.describeProblem(nowNs);
            problem = pollProblem == null ? problem : pollProblem;
        }
        return problem;
    }
}
