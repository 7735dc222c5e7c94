package io.interlock.simulator.scada;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.InternalIndication;
import io.interlock.dnp3.application.ObjectCodec;
import io.interlock.dnp3.application.RelayControl;
import io.interlock.dnp3.link.DataLinkCodec;
import io.interlock.dnp3.link.FragmentChannel;
import io.interlock.dnp3.master.MasterAssociation;
import io.interlock.dnp3.master.MasterRequest;
import io.interlock.dnp3.pointlist.Dnp3Point;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.transport.Connection;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Framing;
import io.interlock.transport.Network;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A DNP3 master that reads everything after each connection and indicated loss, enables unsolicited responses, and reads events every
 * 2 s. It has one request outstanding for each outstation, so another command voids a selection, and a read is its deselect.
 */
final class Dnp3ScadaMaster extends ScadaMaster {
    private static final int MASTER_ADDRESS = 1;
    private static final long POLL_INTERVAL_NS = SECONDS.toNanos(2);
    private static final long RESPONSE_TIMEOUT_NS = SECONDS.toNanos(4);

    /** No poll voids a selection for this long. */
    private static final long SELECTION_TIMEOUT_NS = SECONDS.toNanos(30);

    private static final int PULSE_RANGE_MS = 4_000;
    private static final MasterRequest ENABLE_UNSOLICITED =
            new MasterRequest(FunctionCode.ENABLE_UNSOLICITED, MasterRequest.DISABLE_UNSOLICITED.objects());

    private final Map<String, Dnp3Point> pointsById;
    private final AtomicLong controlCount;
    private final Map<String, RelayControl> selectedControlsByDevice = new ConcurrentHashMap<>();
    private final Map<Integer, Exchange> exchangesByAddress = new TreeMap<>();
    private DataLinkCodec codec = new DataLinkCodec();

    private record QueuedRequest(
            MasterRequest request, @Nullable Responses responses, long queuedAtNs) {}

    /** All masters of a SCADA share {@code controlCount}, from which each control gets distinct pulse times. */
    Dnp3ScadaMaster(
            EventLoop loop,
            Network network,
            List<String> addresses,
            String station,
            List<Dnp3Point> points,
            Set<OutstationBehavior> behaviors,
            AtomicLong controlCount) {
        super(loop, network, addresses, station, Framing.ofRawStream(FragmentChannel.MAX_FRAGMENT_BYTES), behaviors);
        this.controlCount = controlCount;
        pointsById = points.stream().collect(Collectors.toMap(Dnp3Point::point, point -> point));
    }

    @Override
    Set<String> getDevices() {
        return pointsById.keySet();
    }

    @Override
    public Responses sendCommand(Step step, String device, boolean isClose, boolean synchronize) {
        Dnp3Point point = requireNonNull(pointsById.get(device), device);
        RelayControl template = requireNonNull(point.createControl(isClose, synchronize, 0));
        long number = controlCount.incrementAndGet();
        RelayControl control = new RelayControl(
                template.index(), template.controlCode(), 1, 1 + number % PULSE_RANGE_MS, number / PULSE_RANGE_MS, 0);
        RelayControl selected = step == Step.SELECT
                ? selectedControlsByDevice.put(device, control)
                : selectedControlsByDevice.remove(device);
        boolean isSelected = selected != null
                && selected.index() == control.index()
                && selected.controlCode() == control.controlCode();
        MasterRequest request = switch (step) {
            case SELECT -> MasterRequest.createControl(FunctionCode.SELECT, control);
            case EXECUTE ->
                MasterRequest.createControl(
                        requiresSelect() ? FunctionCode.OPERATE : FunctionCode.DIRECT_OPERATE,
                        isSelected ? requireNonNull(selected) : control);
            case DESELECT -> MasterRequest.EVENT_POLL;
        };
        Responses responses = new Responses(
                "%02x".formatted(request.function()) + HexFormat.of().formatHex(request.objects()));
        loop.execute(() -> {
            Exchange exchange = exchangesByAddress.get(point.outstationAddress());
            if (exchange == null) {
                responses.completeBoth(Response.DISCONNECTED);
            } else {
                exchange.queueRequest(request, responses);
            }
        });
        return responses;
    }

    @Override
    void startSession(Connection connection) {
        codec = new DataLinkCodec();
        pointsById
                .values()
                .forEach(point -> exchangesByAddress.computeIfAbsent(
                        point.outstationAddress(), address -> new Exchange(address, connection)));
        exchangesByAddress.values().forEach(Exchange::queueStartup);
    }

    @Override
    void receiveFrame(byte[] bytes) {
        codec.decodeBytes(bytes, frame -> {
            Exchange exchange = requireNonNull(exchangesByAddress.get(frame.source()));
            byte[] fragment = exchange.channel.receiveFrame(frame);
            if (fragment != null) {
                exchange.receiveFragment(ApplicationFragment.decodeFragment(fragment));
            }
        });
    }

    @Override
    void checkTimers() {
        exchangesByAddress.values().forEach(Exchange::checkTimers);
    }

    @Override
    void endSession() {
        exchangesByAddress.values().stream()
                .flatMap(exchange -> exchange.requests.stream())
                .flatMap(queued -> Stream.ofNullable(queued.responses()))
                .forEach(responses -> responses.completeBoth(Response.DISCONNECTED));
        exchangesByAddress.clear();
    }

    /** The requests to one outstation address on the current connection. The first one is outstanding. */
    private final class Exchange {
        final FragmentChannel channel;
        final MasterAssociation association;
        final Deque<QueuedRequest> requests = new ArrayDeque<>();
        long lastProgressNs;
        long pollDelayNs = POLL_INTERVAL_NS;

        Exchange(int outstationAddress, Connection connection) {
            channel = FragmentChannel.createMasterEnd(MASTER_ADDRESS, outstationAddress, connection::send);
            association = new MasterAssociation(0, channel::sendFragment);
        }

        void queueStartup() {
            List.of(
                            MasterRequest.DISABLE_UNSOLICITED,
                            MasterRequest.CLEAR_RESTART,
                            MasterRequest.INTEGRITY_POLL,
                            ENABLE_UNSOLICITED)
                    .forEach(request -> queueRequest(request, null));
        }

        void queueRequest(MasterRequest request, @Nullable Responses responses) {
            requests.add(new QueuedRequest(request, responses, loop.getMonotonicTimeNs()));
            if (requests.size() == 1) {
                sendFirstRequest();
            }
        }

        void checkTimers() {
            long idleNs = loop.getMonotonicTimeNs() - lastProgressNs;
            if (!requests.isEmpty() && idleNs > RESPONSE_TIMEOUT_NS) {
                throw new InvalidInputException("a request has no response");
            }
            if (requests.isEmpty() && idleNs > pollDelayNs) {
                queueRequest(MasterRequest.EVENT_POLL, null);
            }
        }

        void receiveFragment(ApplicationFragment fragment) {
            MasterAssociation.Match match = association.receiveFragment(fragment);
            association.confirmThrough(association.getReceivedCount());
            if (match == MasterAssociation.Match.PARTIAL_RESPONSE || match == MasterAssociation.Match.FINAL_RESPONSE) {
                lastProgressNs = loop.getMonotonicTimeNs();
            }
            if (match == MasterAssociation.Match.UNSOLICITED_RESPONSE) {
                recordStationData();
            } else if (match == MasterAssociation.Match.FINAL_RESPONSE) {
                acceptResponse(requests.removeFirst(), fragment);
                if (!requests.isEmpty()) {
                    sendFirstRequest();
                } else if (pollDelayNs == POLL_INTERVAL_NS
                        && fragment.hasIndication(InternalIndication.DEVICE_RESTART)) {
                    queueStartup();
                } else if (pollDelayNs == POLL_INTERVAL_NS
                        && fragment.hasIndication(InternalIndication.EVENT_BUFFER_OVERFLOW)) {
                    queueRequest(MasterRequest.INTEGRITY_POLL, null);
                }
            }
        }

        private void acceptResponse(QueuedRequest queued, ApplicationFragment fragment) {
            int function = queued.request().function();
            int status = FunctionCode.isControl(function)
                    ? RelayControl.decodeOnlyControl(ObjectCodec.decodeBlocks(fragment))
                            .status()
                    : RelayControl.SUCCESS;
            boolean isPositive = status == RelayControl.SUCCESS;

            pollDelayNs = function == FunctionCode.SELECT && isPositive ? SELECTION_TIMEOUT_NS : POLL_INTERVAL_NS;
            if (function == FunctionCode.READ) {
                recordStationData();
                recordInterrogationReply();
            }
            if (queued.responses() != null) {
                queued.responses().completeBoth(isPositive ? Response.POSITIVE : Response.NEGATIVE);
            }
        }

        private void sendFirstRequest() {
            lastProgressNs = loop.getMonotonicTimeNs();
            QueuedRequest queued = requests.getFirst();
            if (queued.responses() != null) {
                queued.responses().queueTimeNs().set(lastProgressNs - queued.queuedAtNs());
            }
            association.sendRequest(queued.request());
        }
    }
}
