package io.interlock.simulator.scada;

import static java.util.Objects.requireNonNull;

import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.asdu.TimeTag;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.iec104.link.LinkParameters;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.transport.Connection;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Network;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An IEC 104 master that interrogates after each start, and acknowledges only every w frames. */
final class Iec104ScadaMaster extends ScadaMaster {
    /** Detects a silent peer after at most 5 s. */
    private static final LinkParameters PARAMETERS = new LinkParameters(12, 8, 2, 3, 1, 2);

    private final PointList.StationAddresses station;
    private final Map<String, PointAddress> pointsById;
    private final Consumer<byte[]> asduListener;
    private final Map<Asdu, Integer> untaggedRequestCounts = new ConcurrentHashMap<>();
    private final AtomicLong lastTimeTagMs = new AtomicLong();
    private final List<PendingRequest> pending = new ArrayList<>();
    private @Nullable LinkLayer link;

    private record PendingRequest(Asdu request, Responses responses) {}

    /** {@code asduListener} gets every received ASDU, on {@code loop}. */
    Iec104ScadaMaster(
            EventLoop loop,
            Network network,
            List<String> addresses,
            PointList.StationAddresses station,
            Set<OutstationBehavior> behaviors,
            Consumer<byte[]> asduListener) {
        super(loop, network, addresses, station.station(), LinkLayer.FRAMING, behaviors);
        this.station = station;
        this.asduListener = asduListener;
        pointsById = station.points().stream().collect(Collectors.toMap(PointAddress::point, point -> point));
    }

    @Override
    Set<String> getDevices() {
        return pointsById.keySet();
    }

    /** Each request has a distinct time tag, or else originator address. */
    @Override
    public Responses sendCommand(Step step, String device, boolean isClose, boolean synchronize) {
        PointAddress point = requireNonNull(pointsById.get(device), device);
        long timeMs = lastTimeTagMs.updateAndGet(last -> Math.max(last + 1, System.currentTimeMillis()));
        int qualifier = point.commandType().encodeState(isClose)
                | (step == Step.EXECUTE ? 0 : InformationObject.SELECT)
                | (hasBehavior(OutstationBehavior.PULSE_QUALIFIER)
                        ? 1 << InformationObject.COMMAND_QUALIFIER_SHIFT
                        : 0);
        boolean hasTimeTag = !hasBehavior(OutstationBehavior.UNTAGGED_COMMANDS);
        Asdu content = Asdu.of(
                point.commandType().getAsduType(hasTimeTag),
                step == Step.DESELECT ? Cause.DEACTIVATION : Cause.ACTIVATION,
                point.commonAddress(),
                List.of(new InformationObject(
                        synchronize ? point.synchronizeAddress() : point.commandAddress(),
                        qualifier,
                        0,
                        hasTimeTag ? TimeTag.encodeInstant(Instant.ofEpochMilli(timeMs), ZoneOffset.UTC) : 0)));
        Asdu request = hasTimeTag
                ? content
                : content.withOriginatorAddress(untaggedRequestCounts.merge(content, 1, Integer::sum) & 0xFF);
        Responses responses = new Responses(HexFormat.of().formatHex(AsduCodec.encodeAsdu(request)));
        loop.execute(() -> {
            if (link == null || !link.isStarted()) {
                responses.completeBoth(Response.DISCONNECTED);
            } else {
                pending.add(new PendingRequest(request, responses));
                sendAsdu(request);
            }
        });
        return responses;
    }

    @Override
    void startSession(Connection connection) {
        link = new LinkLayer(LinkLayer.Role.CONTROLLING, PARAMETERS, connection::send, loop.getMonotonicTimeNs());
        link.startTransfer(loop.getMonotonicTimeNs());
    }

    @Override
    void endSession() {
        link = null;
        pending.forEach(request -> request.responses().completeBoth(Response.DISCONNECTED));
        pending.clear();
    }

    @Override
    void checkTimers() {
        requireNonNull(link).checkTimers(loop.getMonotonicTimeNs());
    }

    @Override
    void receiveFrame(byte[] frame) {
        boolean wasStarted = requireNonNull(link).isStarted();
        byte[] asdu = link.receiveFrame(frame, loop.getMonotonicTimeNs());
        if (asdu != null) {
            asduListener.accept(asdu);
            Asdu response = AsduCodec.readCause(asdu) == Cause.SPONTANEOUS ? null : AsduCodec.decodeAsdu(asdu);
            if (response == null || !response.type().isSwitchCommand()) {
                recordStationData();
            }
            if (response != null) {
                acceptResponse(response);
            }
        } else if (!wasStarted && link.isStarted()) {
            station.points().stream()
                    .map(PointAddress::commonAddress)
                    .distinct()
                    .forEach(address -> sendAsdu(Asdu.createInterrogation(address, Asdu.GENERAL_INTERROGATION)));
        }
    }

    private void sendAsdu(Asdu asdu) {
        requireNonNull(link).sendAsdu(AsduCodec.encodeAsdu(asdu), loop.getMonotonicTimeNs());
    }

    private void acceptResponse(Asdu response) {
        boolean isTermination = response.cause() == Cause.ACTIVATION_TERMINATION;
        if (response.type() == AsduType.C_IC_NA_1) {
            recordInterrogationReply();
        }
        PendingRequest match = pending.stream()
                .filter(candidate -> candidate.request().type() == response.type()
                        && candidate.request().originatorAddress() == response.originatorAddress()
                        && candidate.request().objects().equals(response.objects())
                        && candidate.responses().confirmation().isDone() == isTermination)
                .findFirst()
                .orElse(null);
        if (match == null) {
            return;
        }
        Response result = response.isRejection() ? Response.NEGATIVE : Response.POSITIVE;
        if (isTermination
                || response.isRejection()
                || response.objects().getFirst().isSelect()) {
            pending.remove(match);
            match.responses().completeBoth(result);
        } else {
            match.responses().confirmation().complete(result);
        }
    }
}
