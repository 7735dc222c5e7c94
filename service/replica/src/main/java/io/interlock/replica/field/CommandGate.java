package io.interlock.replica.field;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.api.Permit;
import io.interlock.core.api.Request;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.TelemetryBatch;
import io.interlock.core.model.Action;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.InterlockState;
import io.interlock.replica.admission.RequestPriority;
import io.interlock.replica.sequencer.Sequencer;
import io.interlock.transport.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Delays a command briefly, for one term, while the IEC 104 connection that would carry it is unconfirmed or changes. */
final class CommandGate {
    /** Runs from the activation, so that a silent station delays few openings. It leaves time to answer within 250 ms. */
    private static final long MAX_DELAY_NS = MILLISECONDS.toNanos(150);

    /** A station that is silent for the standby too never answers its link test. This exceeds the 20 ms for which a gateway holds a success. */
    private static final long LINK_TEST_DELAY_NS = MILLISECONDS.toNanos(30);

    /** A running gateway answers the announcement of a new leader within this time, plus its round trip. */
    private static final long CONTACT_TIMEOUT_NS = MILLISECONDS.toNanos(200);

    private static final long CONTACT_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(1);
    private static final long CHECK_INTERVAL_NS = MILLISECONDS.toNanos(10);

    private final EventLoop loop;
    private final Sequencer sequencer;
    private final Map<String, GatewaySession> sessionByGateway;
    private final ActiveGateways activeGateways;

    /** The gateways that have sent a message since {@link #announcementTimeNs}. */
    private final Set<String> confirmedGateways = new HashSet<>();

    private @Nullable Long announcementTimeNs;
    private boolean isClosed;

    private record Target(String station, boolean isOpening) {}

    CommandGate(
            EventLoop loop,
            Sequencer sequencer,
            Map<String, GatewaySession> sessionByGateway,
            ActiveGateways activeGateways) {
        this.loop = loop;
        this.sequencer = sequencer;
        this.sessionByGateway = sessionByGateway;
        this.activeGateways = activeGateways;
    }

    /** Call it when the leader is announced to the gateways. */
    void recordAnnouncement() {
        announcementTimeNs = loop.getMonotonicTimeNs();
    }

    void recordContact(String gateway) {
        confirmedGateways.add(gateway);
    }

    /** Call it when the term ends. */
    void close() {
        isClosed = true;
    }

    /** Runs {@code admission} once, and at once unless {@code request} is an opening or a dispatch. */
    void admitRequest(Request request, Runnable admission) {
        Target target = findTarget(request);
        if (target == null) {
            admission.run();
        } else {
            admitAfterContact(target, admission);
        }
    }

    /** A new leader inherits the active gateway, which may have failed with the previous leader. */
    private void admitAfterContact(Target target, Runnable admission) {
        StationLink link = isClosed ? null : activeGateways.findLink(target.station());
        if (link == null) {
            admission.run();
            return;
        }
        String gateway = link.activeGateway();
        GatewaySession session = gateway == null ? null : sessionByGateway.get(gateway);
        boolean isUnconfirmed = !confirmedGateways.contains(gateway);
        if (session != null
                && isUnconfirmed
                && (announcementTimeNs == null
                        || loop.getMonotonicTimeNs() - announcementTimeNs
                                < CONTACT_TIMEOUT_NS + session.getBoundedRoundTripNs())) {
            loop.schedule(CONTACT_CHECK_INTERVAL_NS, () -> admitAfterContact(target, admission));
            return;
        }
        // Without an alternative, a gateway that is only slow can still deliver the command.
        if (gateway != null
                && (session == null
                        || (isUnconfirmed && link.gateways().stream().anyMatch(confirmedGateways::contains)))) {
            activeGateways.abandonGateway(gateway, target.station());
            sequencer.submitTelemetry(
                    new TelemetryBatch(gateway, List.of(), List.of(), List.of(target.station()), false), () -> {});
        }
        Long changeStartNs = isDeliverable(target.station())
                ? null
                : activeGateways.startStreamChange(target.station(), target.isOpening());
        if (changeStartNs == null) {
            admission.run();
        } else {
            admitWhenDeliverable(target.station(), admission, changeStartNs);
        }
    }

    /** Readings stay fresh for a while after the stream that could carry a command has ended. */
    private boolean isDeliverable(String station) {
        StationLink link = activeGateways.findLink(station);
        return link != null
                && link.status() == StationLink.Status.FRESH
                && (link.activeGateway() != null
                        || !sequencer
                                .getSpeculativeState()
                                .getCommissioning(station)
                                .isIec104());
    }

    private void admitWhenDeliverable(String station, Runnable admission, long changeStartNs) {
        GatewaySession testing = activeGateways.findTestingSession(station);
        long remainingNs = changeStartNs
                - loop.getMonotonicTimeNs()
                + (testing == null
                        ? MAX_DELAY_NS
                        : Math.min(MAX_DELAY_NS, LINK_TEST_DELAY_NS + testing.getBoundedRoundTripNs()));
        if (isDeliverable(station) || remainingNs <= 0) {
            admission.run();
        } else {
            loop.schedule(
                    Math.min(CHECK_INTERVAL_NS, remainingNs),
                    () -> admitWhenDeliverable(station, admission, changeStartNs));
        }
    }

    private @Nullable Target findTarget(Request request) {
        InterlockState state = sequencer.getSpeculativeState();
        if (request instanceof Request.Command command) {
            int device = state.getModel().getPoints().findIndex(command.device());
            boolean isOpening = RequestPriority.of(command, state.getModel()).isUrgent();
            return device == IdIndex.ABSENT || !(isOpening || command.dispatch())
                    ? null
                    : new Target(
                            state.getModel()
                                    .getStations()
                                    .getId(state.getModel().getPointStation(device)),
                            isOpening);
        }
        Permit permit =
                request instanceof Request.Dispatch dispatch ? state.findOutstandingPermit(dispatch.permitId()) : null;
        return permit == null ? null : new Target(permit.station(), permit.action() == Action.OPEN);
    }
}
