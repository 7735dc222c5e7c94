package io.interlock.gateway.stationlink;

import static java.util.Objects.requireNonNull;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.gateway.driver.DriverContext;
import io.interlock.gateway.driver.DriverSession;
import io.interlock.gateway.power.PowerSource;
import io.interlock.gateway.stream.ChangeStream;
import io.interlock.gateway.stream.ClusterView;
import io.interlock.gateway.stream.PointImage;
import io.interlock.protocol.gateway.ReplicaToGateway.DeliverCommand;
import io.interlock.protocol.station.CommandUpdate;
import io.interlock.protocol.station.GatewayMessage;
import io.interlock.protocol.station.LinkError;
import io.interlock.protocol.station.PointUpdates;
import io.interlock.protocol.station.Probe;
import io.interlock.protocol.station.ProbeEcho;
import io.interlock.protocol.station.Snapshot;
import io.interlock.protocol.station.StationMessage;
import io.interlock.protocol.station.StationProtocol;
import io.interlock.protocol.station.Subscribe;
import io.interlock.transport.Connection;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Identity;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The gateway's end of one station link, as {@code station_link.proto} specifies it. */
final class StationLinkSession extends DriverSession {
    private static final long IDLE_TIMEOUT_SECONDS = 60;

    /** A probe may leave this fraction of its interval early or late, to coincide with input from the station. */
    private static final int PROBE_SLACK_DIVISOR = 20;

    private final ProbeWindow probes = new ProbeWindow();
    private final LinkLimiter limiter;
    private final long minProbeIntervalNs;
    private String station = "";
    private @Nullable PowerSource power;
    private boolean isSubscribed;
    private boolean isUnknownStationReported;
    private long subscribedIncarnation;
    private long lastFrameNs;
    private long lastProbeNs;

    StationLinkSession(DriverContext context, EventLoop loop, long probeIntervalNs, LinkLimiter limiter) {
        super(context, loop, probeIntervalNs + probeIntervalNs / PROBE_SLACK_DIVISOR);
        this.minProbeIntervalNs = probeIntervalNs - probeIntervalNs / PROBE_SLACK_DIVISOR;
        this.limiter = limiter;
    }

    @Override
    protected String getStation() {
        return station;
    }

    @Override
    protected void handleOpen(Connection connection, long nowNs) {
        Identity peer = connection.getPeer();
        if (peer == null || peer.role() != Identity.Role.STATION) {
            throw new InvalidInputException("the certificate names " + peer + ", expected a station");
        }
        station = peer.id();
        limiter.addSession(station, this);
        handleTimer(nowNs);
    }

    @Override
    protected void handleClose(String reason, boolean isClosedByPeer) {
        limiter.removeSession(station, this);
    }

    @Override
    protected void handleTimer(long nowNs) {
        ClusterView cluster = context.cluster().get();
        if (!cluster.stations().containsKey(station)) {
            // The link stays open, because a model update may add the station.
            if (cluster.hasCatalog() && !isUnknownStationReported) {
                isUnknownStationReported = true;
                reportProblem("station '" + station + "' is not in the model");
            }
            return;
        }
        if (!isSubscribed && !limiter.trySubscribe(station, nowNs)) {
            // Closing would only make the station dial again.
            return;
        }
        if (!isSubscribed || subscribedIncarnation != cluster.incarnation()) {
            isSubscribed = true;
            subscribedIncarnation = cluster.incarnation();
            lastFrameNs = nowNs;
            sendMessage(GatewayMessage.newBuilder()
                    .setSubscribe(Subscribe.newBuilder()
                            .setProtocolVersion(StationProtocol.VERSION)
                            .setIncarnation(subscribedIncarnation)));
        }
        if (nowNs - lastFrameNs > TimeUnit.SECONDS.toNanos(IDLE_TIMEOUT_SECONDS)) {
            throw new InvalidInputException("no frame arrived for " + IDLE_TIMEOUT_SECONDS + " s");
        }
        sendProbe(nowNs);
    }

    /** A probe that leaves now finds the link's state in the processor's cache, and saves a TCP acknowledgement. */
    @Override
    public void onReadable() {
        if (isSubscribed && loop.getMonotonicTimeNs() - lastProbeNs >= minProbeIntervalNs) {
            fireTimerEarly();
        }
    }

    @Override
    protected void handleFrame(byte[] payload, long nowNs) {
        lastFrameNs = nowNs;
        StationMessage message = StationMessages.parseMessage(payload);
        switch (message.getBodyCase()) {
            case SNAPSHOT -> applySnapshot(message.getSnapshot(), nowNs);
            case UPDATES -> applyUpdates(requireStream("updates"), message.getUpdates());
            case ECHO -> applyEcho(requireStream("echo"), message.getEcho());
            case COMMAND_UPDATE -> applyCommandUpdate(requireStream("command_update"), message.getCommandUpdate());
            case BODY_NOT_SET -> throw new InvalidInputException("a StationMessage has no known body");
        }
    }

    @Override
    protected void handleCommand(DeliverCommand delivery, long nowNs) {
        FieldCommand command = delivery.command();
        sendMessage(GatewayMessage.newBuilder().setCommand(StationMessages.toCommand(command)));
    }

    @Override
    protected void sendError(String message, boolean isFatal) {
        sendMessage(GatewayMessage.newBuilder()
                .setError(LinkError.newBuilder().setMessage(message).setIsFatal(isFatal)));
    }

    private void applySnapshot(Snapshot snapshot, long nowNs) {
        if (!isSubscribed) {
            throw new InvalidInputException("snapshot arrived before subscribe");
        }
        var header = new ChangeStream.Header(station, snapshot.getEpoch(), snapshot.getIncarnation());
        PointImage image = StationMessages.createImage(snapshot);
        List<String> powerPoints = StationMessages.listPowerPoints(snapshot);
        if (power == null || !power.getPointIds().equals(powerPoints)) {
            power = new PowerSource(context.power(), station, powerPoints, this::reportProblem);
        }
        ChangeStream current = getStream();
        if (current != null && current.tryRefreshImage(header, snapshot.getSequence(), image)) {
            return;
        }
        ChangeStream stream = startStream(header, snapshot.getSequence(), image);
        for (CommandUpdate update : snapshot.getCommandsList()) {
            stream.restoreCommandStatus(StationMessages.toReport(update), update.getDevice());
        }
        // The stream is reported from its first watermark on.
        sendProbe(nowNs);
    }

    private void applyUpdates(ChangeStream stream, PointUpdates updates) {
        StationMessages.checkSequence("updates.first_sequence", updates.getFirstSequence(), stream.getSequence() + 1);
        StationMessages.checkUpdates(updates, stream.getImage());
        for (int offset = 0; offset < updates.getValuesCount(); offset++) {
            if (stream.appendUpdate(updates.getPointIndices(offset), updates.getValues(offset))) {
                countChange();
            }
        }
        countUpdates(updates.getValuesCount());
    }

    private void applyEcho(ChangeStream stream, ProbeEcho echo) {
        StationMessages.checkSequence("echo.sequence", echo.getSequence(), stream.getSequence());
        PowerSource source = requireNonNull(power);
        int[] powersKw = StationMessages.readPowersKw(echo, source.getPointIds().size());
        probes.acceptEcho(echo.getProbeId()).ifPresent(sendTimeNs -> {
            stream.advanceWatermark(sendTimeNs, echo.getStationClockMs());
            if (powersKw.length == source.getPointIds().size()) {
                source.publishValues(powersKw, powersKw, sendTimeNs);
            }
        });
    }

    private static void applyCommandUpdate(ChangeStream stream, CommandUpdate update) {
        StationMessages.checkSequence("command_update.sequence", update.getSequence(), stream.getSequence() + 1);
        stream.appendCommandStatus(StationMessages.toReport(update), update.getDevice());
    }

    private ChangeStream requireStream(String field) {
        ChangeStream stream = getStream();
        if (stream == null) {
            throw new InvalidInputException(field + " arrived before the first snapshot");
        }
        return stream;
    }

    private void sendProbe(long nowNs) {
        lastProbeNs = nowNs;
        sendMessage(GatewayMessage.newBuilder().setProbe(Probe.newBuilder().setId(probes.addProbe(nowNs))));
    }

    private void sendMessage(GatewayMessage.Builder message) {
        sendFrame(message.build().toByteArray());
    }
}
