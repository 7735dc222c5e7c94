package io.interlock.simulator.scada;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.InvalidInputException;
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
import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The SCADA's connection to one station. It dials its addresses in turn as main and backup, interrogates after each
 * start, and acknowledges only every w frames. The public methods are thread-safe.
 */
public final class ScadaMaster implements AutoCloseable {
    private static final long TIMER_INTERVAL_NS = MILLISECONDS.toNanos(500);
    private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(100);

    private static final long SILENCE_TIMEOUT_NS = MILLISECONDS.toNanos(1_500);

    /** Detects a silent peer after at most 5 s. */
    private static final LinkParameters PARAMETERS = new LinkParameters(12, 8, 2, 3, 1, 2);

    private final EventLoop loop;
    private final Network network;
    private final List<String> addresses;
    private final PointList.StationAddresses station;
    private final Set<OutstationBehavior> behaviors;
    private final Consumer<byte[]> asduListener;
    private final Map<Asdu, Integer> untaggedRequestCounts = new ConcurrentHashMap<>();
    private volatile @Nullable Session session;
    private volatile boolean isClosed;
    private final AtomicLong lastTimeTagMs = new AtomicLong();
    private int attemptCount;
    private long lastStationDataNs;
    private volatile boolean isInOutage;
    private volatile @Nullable Long outageEndNs;

    /** The requests of select before operate. */
    public enum Step {
        SELECT,
        EXECUTE,
        DESELECT
    }

    /** What a master learns of a request. */
    public enum Response {
        POSITIVE,
        NEGATIVE,
        DISCONNECTED
    }

    /** The responses to one request. Only an execute that was confirmed positively awaits a termination of its own. */
    public record Responses(
            String requestHex, CompletableFuture<Response> confirmation, CompletableFuture<Response> termination) {
        void completeBoth(Response response) {
            confirmation.complete(response);
            termination.complete(response);
        }
    }

    private record PendingRequest(Asdu request, Responses responses) {}

    /** Starts dialing. {@code asduListener} gets every received ASDU, on {@code loop}. */
    public ScadaMaster(
            EventLoop loop,
            Network network,
            List<String> addresses,
            PointList.StationAddresses station,
            Set<OutstationBehavior> behaviors,
            Consumer<byte[]> asduListener) {
        this.behaviors = behaviors;
        this.loop = loop;
        this.network = network;
        this.addresses = addresses;
        this.station = station;
        this.asduListener = asduListener;
        loop.execute(this::dialNextAddress);
    }

    /** Returns whether the current connection has a response to its first interrogation. */
    public boolean isReady() {
        Session current = session;
        return current != null && current.isInterrogated;
    }

    /** An outage starts when the connection of a station that had fallen silent closes, and ends with the next reply. */
    boolean hasOutageSince(long startNs) {
        if (isInOutage) {
            return true;
        }
        Long endNs = outageEndNs;
        return endNs != null && endNs - startNs > 0;
    }

    boolean requiresSelect() {
        return !behaviors.contains(OutstationBehavior.DIRECT_EXECUTE);
    }

    /** Gives each request a distinct time tag or else originator address, which identifies its responses and its decision. */
    public Responses sendCommand(Step step, PointAddress point, boolean isClose, boolean synchronize) {
        long timeMs = lastTimeTagMs.updateAndGet(last -> Math.max(last + 1, System.currentTimeMillis()));
        int qualifier = point.commandType().encodeState(isClose)
                | (step == Step.EXECUTE ? 0 : InformationObject.SELECT)
                | (behaviors.contains(OutstationBehavior.PULSE_QUALIFIER)
                        ? 1 << InformationObject.COMMAND_QUALIFIER_SHIFT
                        : 0);
        boolean hasTimeTag = !behaviors.contains(OutstationBehavior.UNTAGGED_COMMANDS);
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
        Responses responses = new Responses(
                HexFormat.of().formatHex(AsduCodec.encodeAsdu(request)),
                new CompletableFuture<>(),
                new CompletableFuture<>());
        loop.execute(() -> {
            Session current = session;
            if (current == null || !current.link.isStarted()) {
                responses.completeBoth(Response.DISCONNECTED);
            } else {
                current.pending.add(new PendingRequest(request, responses));
                current.sendAsdu(request);
            }
        });
        return responses;
    }

    @Override
    public void close() {
        isClosed = true;
        loop.execute(() -> {
            Session current = session;
            if (current != null) {
                current.connection.close("the master is stopping");
            }
        });
    }

    private void dialNextAddress() {
        if (!isClosed) {
            network.connect(
                    loop,
                    addresses.get(attemptCount++ % addresses.size()),
                    new Identity(Identity.Role.STATION, station.station()),
                    LinkLayer.FRAMING,
                    new Handler());
        }
    }

    private final class Handler implements ConnectionHandler {
        @Override
        public void onOpen(Connection connection) {
            session = new Session(connection);
            if (isClosed) {
                close();
            }
        }

        @Override
        public void onFrame(byte[] payload) {
            requireNonNull(session).receiveFrame(payload);
        }

        @Override
        public void onClose(String reason) {
            Session ended = session;
            session = null;
            if (ended != null) {
                ended.timer.cancel();
                if (ended.isInterrogated && loop.getMonotonicTimeNs() - lastStationDataNs > SILENCE_TIMEOUT_NS) {
                    isInOutage = true;
                }
                ended.pending.forEach(request -> request.responses().completeBoth(Response.DISCONNECTED));
            }
            if (!isClosed) {
                loop.schedule(RETRY_DELAY_NS, ScadaMaster.this::dialNextAddress);
            }
        }
    }

    private final class Session {
        final Connection connection;
        final LinkLayer link;
        final Cancellable timer;
        final List<PendingRequest> pending = new ArrayList<>();
        volatile boolean isInterrogated;

        Session(Connection connection) {
            this.connection = connection;
            link = new LinkLayer(LinkLayer.Role.CONTROLLING, PARAMETERS, connection::send, loop.getMonotonicTimeNs());
            link.startTransfer(loop.getMonotonicTimeNs());
            timer = loop.schedulePeriodically(TIMER_INTERVAL_NS, this::checkTimers);
        }

        void sendAsdu(Asdu asdu) {
            link.sendAsdu(AsduCodec.encodeAsdu(asdu), loop.getMonotonicTimeNs());
        }

        void receiveFrame(byte[] frame) {
            boolean wasStarted = link.isStarted();
            byte[] asdu = link.receiveFrame(frame, loop.getMonotonicTimeNs());
            if (asdu != null) {
                asduListener.accept(asdu);
                Asdu response = AsduCodec.readCause(asdu) == Cause.SPONTANEOUS ? null : AsduCodec.decodeAsdu(asdu);
                // A proxy answers switch commands while the station is silent.
                if (response == null || !response.type().isSwitchCommand()) {
                    lastStationDataNs = loop.getMonotonicTimeNs();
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

        private void acceptResponse(Asdu response) {
            boolean isTermination = response.cause() == Cause.ACTIVATION_TERMINATION;
            if (response.type() == AsduType.C_IC_NA_1) {
                isInterrogated = true;
                if (isInOutage) {
                    outageEndNs = lastStationDataNs;
                    isInOutage = false;
                }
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

        private void checkTimers() {
            try {
                link.checkTimers(loop.getMonotonicTimeNs());
            } catch (InvalidInputException exception) {
                connection.close(String.valueOf(exception.getMessage()));
            }
        }
    }
}
