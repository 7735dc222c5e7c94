package io.interlock.gateway.iec104;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.api.telemetry.StreamRecord.GapCause;
import io.interlock.gateway.driver.CommandResponse;
import io.interlock.gateway.driver.DriverEnvironment;
import io.interlock.gateway.driver.OutstationListener;
import io.interlock.gateway.driver.PollSchedule;
import io.interlock.gateway.driver.StationListener;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.iec104.pointlist.PointType;
import io.interlock.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The application layer of one started connection: it routes ASDUs to the pollers and commands of its stations. */
final class DataTransfer {
    private static final long RELAYED_REPLY_TIMEOUT_NS = SECONDS.toNanos(8);

    /** The longest round trip at which readings can stay fresh. */
    private static final long MAX_ROUND_TRIP_NS = MILLISECONDS.toNanos(StationLink.MAX_AGE_MS / 2);

    /** Exceeds the transmission time of one frame at 9.6 kbit/s. */
    private static final long MAX_REPLY_GAP_NS = MILLISECONDS.toNanos(300);

    private final Map<String, PolledStation> stationsById = new LinkedHashMap<>();
    private final Map<Integer, Poller> pollersByCommonAddress = new LinkedHashMap<>();

    /** Ordered by the last poll, oldest first, so that a full send window starves no common address. */
    private final List<Poller> pollQueue = new ArrayList<>();

    private final List<OverflowSignal> overflowSignals = new ArrayList<>();
    private final Map<String, StationClockSetter> clockSetters = new LinkedHashMap<>();
    private final RequestSender sender;
    private final DriverEnvironment driver;
    private final EventLoop loop;
    private final LongUnaryOperator toStationClockMs;
    private final OutstationListener listener;
    private final IdleDetector idleDetector;
    private final BacklogEstimator backlog;
    private final StartBarrier startBarrier;

    /** The unterminated interrogation of another master that replaced no poll. */
    private @Nullable Asdu relayedInterrogation;

    /** The number of interrogations of common addresses without a poll that are neither rejected nor terminated. */
    private final Map<InterrogationKey, Integer> openInterrogationCounts = new LinkedHashMap<>();

    private @Nullable Asdu waitingInterrogation;
    private long lastReplyActivityNs;
    private boolean hasRelayedInterrogation;
    private boolean hasSurplusResponse;
    private boolean areRequestsEnabled = true;
    private long relayedSendTimeNs;
    private @Nullable Long latestAnsweredSendTimeNs;

    private record InterrogationKey(int commonAddress, int qualifier) {
        InterrogationKey(Asdu interrogation) {
            this(
                    interrogation.commonAddress(),
                    interrogation.objects().getFirst().value());
        }
    }

    private record OverflowSignal(PolledStation station, PointAddress point) {
        boolean isRaisedBy(Asdu asdu) {
            return asdu.commonAddress() == point.commonAddress()
                    && point.type().isReportedAs(asdu.type())
                    && Cause.isEvent(asdu.cause())
                    && asdu.cause() != Cause.CYCLIC
                    && asdu.objects().stream().anyMatch(object -> object.address() == point.address() && object.isOn());
        }
    }

    DataTransfer(
            RequestSender sender,
            DriverEnvironment driver,
            EventLoop loop,
            LongUnaryOperator toStationClockMs,
            StartBarrier startBarrier,
            IdleDetector idleDetector,
            BacklogEstimator backlog,
            OutstationListener listener) {
        this.backlog = backlog;
        this.idleDetector = idleDetector;
        this.listener = listener;
        this.startBarrier = startBarrier;
        this.sender = sender;
        this.driver = driver;
        this.loop = loop;
        this.toStationClockMs = toStationClockMs;
    }

    void addStation(ConfiguredStation configured, StationListener stationListener, long nowNs) {
        Iec104Station settings = configured.settings();
        PolledStation station = new PolledStation(
                configured,
                stationListener,
                commonAddress -> pollersByCommonAddress.computeIfAbsent(
                        commonAddress, absent -> createPoller(commonAddress, settings, nowNs)));
        stationsById.put(configured.getId(), station);
        configured.points().stream()
                .filter(point -> point.type() == PointType.OVERFLOW)
                .forEach(point -> overflowSignals.add(new OverflowSignal(station, point)));
        if (settings.clockSyncIntervalSeconds() != null && !settings.isShadow()) {
            clockSetters.put(
                    configured.getId(),
                    new StationClockSetter(sender, configured, settings.clockSyncIntervalSeconds(), nowNs));
        }
    }

    void setRequestsEnabled(boolean isEnabled, long nowNs) {
        if (isEnabled && !areRequestsEnabled) {
            pollQueue.forEach(poller -> poller.restartDiagnosis(nowNs));
        }
        areRequestsEnabled = isEnabled;
    }

    boolean hasStation(String stationId) {
        return stationsById.containsKey(stationId);
    }

    /** Ends the stream of {@code stationId}, if it has one, and leaves the other stations as they are. */
    void removeStation(String stationId) {
        PolledStation station = stationsById.remove(stationId);
        if (station == null) {
            return;
        }
        for (PolledObject object : station.getObjects()) {
            requireNonNull(pollersByCommonAddress.get(object.getCommonAddress()))
                    .removeObject(object);
        }
        overflowSignals.removeIf(signal -> signal.station().equals(station));
        clockSetters.remove(stationId);
        station.getListener().onRemoval();
    }

    void submitCommand(FieldCommand command, long operatingTimeMs, @Nullable CommandFrames scadaFrames) {
        PolledStation station = stationsById.get(command.station());
        if (station != null) {
            station.getListener()
                    .onCommand(
                            command,
                            operatingTimeMs,
                            new Iec104CommandChannel(command, station.getConfiguration(), scadaFrames, sender));
        }
    }

    /** Makes {@code request} of another master replace the next poll or, if it covers other points, wait for the current one. */
    void acceptRelayedInterrogation(Asdu request) {
        Poller poller = pollersByCommonAddress.get(request.commonAddress());
        relayedInterrogation = null;
        waitingInterrogation = poller != null && poller.tryReplaceNextPoll(request) ? null : request;
    }

    /** Sends another master's deactivation of an interrogation, or returns false if that could disturb a poll. */
    boolean tryRelayDeactivation(Asdu request, long nowNs) {
        Collection<Poller> pollers = pollersByCommonAddress.values();
        if (pollers.isEmpty()
                || waitingInterrogation != null
                || !pollers.stream().allMatch(Poller::allowsDeactivation)) {
            return false;
        }
        pollers.forEach(poller -> poller.addAmbiguousRequest(request, nowNs));
        sender.sendAsdu(request);
        return true;
    }

    boolean hasSurplusResponse() {
        return hasSurplusResponse;
    }

    boolean hasWaitingInterrogation() {
        return waitingInterrogation != null
                || pollersByCommonAddress.values().stream().anyMatch(Poller::hasWaitingRelayedRequest);
    }

    boolean isAwaitingBroadcastReply() {
        return pollersByCommonAddress.values().stream().anyMatch(Poller::isAwaitingBroadcastReply);
    }

    /** Returns true if data of an interrogation that replaced no poll may still arrive. */
    boolean isRelayingInterrogation(long nowNs) {
        return relayedInterrogation != null && nowNs - lastReplyActivityNs < RELAYED_REPLY_TIMEOUT_NS;
    }

    /** Returns true if the reply to an interrogation of another master could count for the first poll of a new poller. */
    boolean mayReceiveUntrackedReply(long nowNs) {
        return !openInterrogationCounts.isEmpty()
                || (hasRelayedInterrogation && nowNs - relayedSendTimeNs < RELAYED_REPLY_TIMEOUT_NS);
    }

    /** Records a read of another master. A station may take any common address that has no poll as a broadcast. */
    void recordRelayedRead(Asdu request) {
        Poller target = pollersByCommonAddress.get(request.commonAddress());
        for (Poller poller : target == null ? pollersByCommonAddress.values() : List.of(target)) {
            poller.recordRelayedRead(request.objects().getFirst().address());
        }
    }

    /** Call it after each command, frame and timer. */
    void sendDueRequests(long nowNs) {
        listener.getCommandListener().advanceCommands(toStationClockMs.applyAsLong(nowNs));
        if (!startBarrier.isPassed()) {
            if (!startBarrier.tryPass(nowNs)) {
                return;
            }
            if (startBarrier.wasLineBusy()) {
                pollQueue.forEach(poller -> poller.expectOldReply(nowNs));
            }
        }
        if (!areRequestsEnabled) {
            return;
        }
        boolean isSelectOutstanding = listener.getCommandListener().isSelectOutstanding();
        if (!isSelectOutstanding) {
            clockSetters.values().forEach(setter -> setter.sendIfDue(nowNs));
        }
        for (Poller poller : pollersByCommonAddress.values()) {
            poller.advancePoll(nowNs);
        }
        sendWaitingInterrogation(nowNs);
        if (waitingInterrogation != null && waitingInterrogation.isBroadcast() && !isAwaitingSilentAddress(nowNs)) {
            // Overlapping polls of several common addresses could delay it forever.
            return;
        }
        boolean isStationBusy = isSelectOutstanding
                || waitingInterrogation != null
                || (relayedInterrogation != null && nowNs - relayedSendTimeNs < RELAYED_REPLY_TIMEOUT_NS);
        int index = 0;
        for (int remainingCount = pollQueue.size(); remainingCount > 0; remainingCount--) {
            if (pollQueue.get(index).startPollIfDue(isStationBusy, nowNs)) {
                pollQueue.add(pollQueue.remove(index));
            } else {
                index++;
            }
        }
    }

    private boolean isAwaitingSilentAddress(long nowNs) {
        return latestAnsweredSendTimeNs != null
                && nowNs - lastReplyActivityNs > MAX_REPLY_GAP_NS
                && pollQueue.stream().anyMatch(poller -> poller.isUnansweredFor(MAX_ROUND_TRIP_NS, nowNs));
    }

    /** A station that serves one interrogation at a time would reject it because of a poll. */
    private void sendWaitingInterrogation(long nowNs) {
        Asdu request = waitingInterrogation;
        if (request == null) {
            return;
        }
        Poller poller = pollersByCommonAddress.get(request.commonAddress());
        Collection<Poller> pollers = pollersByCommonAddress.values();
        if (request.isBroadcast() && latestAnsweredSendTimeNs != null) {
            for (Poller addressed : pollers) {
                addressed.expireOvertakenPoll(latestAnsweredSendTimeNs, nowNs);
            }
        }
        if (request.isBroadcast()
                ? pollers.stream().anyMatch(Poller::isPolling)
                : poller != null && poller.isOutstanding()) {
            return;
        }
        if (request.isBroadcast()) {
            pollers.forEach(addressed -> addressed.joinBroadcast(request, nowNs));
        } else if (poller == null) {
            openInterrogationCounts.merge(new InterrogationKey(request), 1, Integer::sum);
            pollers.forEach(addressed -> addressed.addAmbiguousRequest(request, nowNs));
        }
        relayedInterrogation = request;
        waitingInterrogation = null;
        hasRelayedInterrogation = true;
        relayedSendTimeNs = nowNs;
        lastReplyActivityNs = nowNs;
        sender.sendAsdu(request);
    }

    /** Processes a mirrored interrogation, and returns true if the gateway originated it. */
    private boolean acceptInterrogationResponse(Asdu response, long nowNs) {
        boolean isLast = response.cause() == Cause.DEACTIVATION_CONFIRMATION
                ? !response.isRejection()
                : response.isRejection() || response.cause() == Cause.ACTIVATION_TERMINATION;
        // Nothing marks the last common address that answers a broadcast. A first poll must wait for all of them.
        boolean endsBroadcast =
                relayedInterrogation != null && relayedInterrogation.isBroadcast() && !pollersByCommonAddress.isEmpty();
        if (isLast
                && (endsBroadcast
                        || isRelayedReply(
                                response.commonAddress(),
                                response.objects().getFirst().value()))) {
            relayedInterrogation = null;
        }
        Poller poller = pollersByCommonAddress.get(response.commonAddress());
        if (poller != null) {
            return acceptPollResponse(poller, response, nowNs);
        }
        if (isLast) {
            openInterrogationCounts.computeIfPresent(
                    new InterrogationKey(response), (key, count) -> count > 1 ? count - 1 : null);
        } else if (response.cause() != Cause.DEACTIVATION_CONFIRMATION) {
            openInterrogationCounts.putIfAbsent(new InterrogationKey(response), 1);
        }
        // Some stations mirror the broadcast address once, instead of responding with each of their own.
        for (Poller addressed : pollersByCommonAddress.values()) {
            addressed.removeAmbiguousRequests(response.commonAddress());
            if (response.isBroadcast() && addressed.isAwaitingBroadcastReply()) {
                addressed.acceptInterrogationResponse(response, nowNs);
            }
        }
        return false;
    }

    private boolean acceptPollResponse(Poller poller, Asdu response, long nowNs) {
        try {
            return poller.acceptInterrogationResponse(response, nowNs);
        } catch (InvalidInputException exception) {
            // Earlier replies may have counted for later polls, and readings outlast their connection by up to 2 s.
            hasSurplusResponse = true;
            listStations(response.commonAddress())
                    .forEach(station -> station.reportEventLoss(GapCause.UNMATCHED_REPLY));
            throw exception;
        }
    }

    /** Call it while the station cannot answer through no fault of its own. */
    void restartPollTimeouts(long nowNs) {
        pollersByCommonAddress.values().forEach(poller -> poller.restartTimeout(nowNs));
    }

    /** Publishes each station's problem, and throws if a poll is overdue and no station would lose by a reconnection. */
    void checkPolls(long nowNs) {
        stationsById.forEach((stationId, station) -> {
            String problem = station.describeProblem(nowNs);
            // The problem of an earlier connection stands until this one has proved itself.
            if (problem != null || station.getListener().hasWatermark()) {
                listener.onProblem(stationId, problem);
            }
        });
        for (Poller poller : pollersByCommonAddress.values()) {
            if (poller.isOverdue(nowNs)) {
                if (pollQueue.stream().noneMatch(other -> other.isResponsive(nowNs))) {
                    throw new InvalidInputException(requireNonNull(poller.describeProblem(nowNs)));
                }
                poller.sendProbe(nowNs);
            }
        }
    }

    /** Processes {@code asdu}, and returns true if it answers a request that the gateway originated. */
    boolean acceptAsdu(Asdu asdu, long nowNs) {
        Poller poller = pollersByCommonAddress.get(asdu.commonAddress());
        if (asdu.type().isSwitchCommand()) {
            CommandResponse response = Iec104CommandChannel.decodeResponse(asdu);
            if (response != null) {
                listener.getCommandListener().onResponse(response, toStationClockMs.applyAsLong(nowNs));
            }
            return stationsById.values().stream()
                    .anyMatch(station -> isCommandedByGateway(station.getConfiguration(), asdu));
        }
        return switch (asdu.type()) {
            case C_IC_NA_1 -> acceptInterrogationResponse(asdu, nowNs);
            case C_RD_NA_1 -> poller != null && poller.acceptReadResponse(asdu, nowNs);
            case C_CS_NA_1 -> clockSetters.values().stream().anyMatch(setter -> setter.acceptResponse(asdu));
            case M_EI_NA_1 -> {
                listStations(asdu.commonAddress()).forEach(station -> station.reportEventLoss(GapCause.RESTART));
                yield false;
            }
            default -> {
                boolean isOwnResponse = poller != null && poller.acceptReadings(asdu, nowNs);
                applyOverflowSignals(asdu);
                yield isOwnResponse;
            }
        };
    }

    /** Processes an ASDU that {@link AsduCodec#decodeAsdu} cannot decode. */
    void acceptUnsupportedAsdu(byte[] asdu, long nowNs) {
        Poller poller = pollersByCommonAddress.get(AsduCodec.readCommonAddress(asdu));
        if (poller != null) {
            poller.acceptUnsupportedType(AsduCodec.readTypeId(asdu), AsduCodec.readMonitoredAddresses(asdu), nowNs);
        }
    }

    /** Records an ASDU of any type whose {@code cause} is an interrogation, and returns true if it answers a poll. */
    boolean acceptReplyHeader(int commonAddress, int cause, long nowNs) {
        lastReplyActivityNs = nowNs;
        Poller addressed = pollersByCommonAddress.get(commonAddress);
        Collection<Poller> pollers = pollersByCommonAddress.values();
        for (Poller poller : pollers) {
            // On a slow line a poll waits behind other replies. It is lost only if a later poll has overtaken it.
            if (poller.equals(addressed)
                    || latestAnsweredSendTimeNs == null
                    || poller.getSendTimeNs() - latestAnsweredSendTimeNs >= 0) {
                poller.restartTimeout(nowNs);
            }
        }
        if (addressed != null && addressed.isReceivingRelayedReply(nowNs)) {
            return false;
        }
        if (addressed != null && addressed.isOutstanding()) {
            return addressed.isOwnReplyCause(cause);
        }
        // Some stations include data of other common addresses in a reply.
        return !isRelayedReply(commonAddress, cause)
                && (addressed != null
                        || !openInterrogationCounts.containsKey(new InterrogationKey(commonAddress, cause)))
                && pollers.stream().noneMatch(Poller::isRelaying)
                && (addressed == null ? pollers : List.of(addressed))
                        .stream().anyMatch(poller -> poller.isOwnReplyCause(cause));
    }

    private boolean isRelayedReply(int commonAddress, int qualifier) {
        if (relayedInterrogation == null || relayedInterrogation.commonAddress() != commonAddress) {
            return false;
        }
        // A private qualifier has no cause of its own.
        int relayedQualifier = relayedInterrogation.objects().getFirst().value();
        return relayedQualifier == qualifier
                || (!Cause.isInterrogated(relayedQualifier) && Cause.isInterrogated(qualifier));
    }

    private static boolean isCommandedByGateway(ConfiguredStation station, Asdu response) {
        return !station.settings().isShadow()
                && station.points().stream()
                        .anyMatch(point -> point.type().isSwitch()
                                && point.commonAddress() == response.commonAddress()
                                && point.listCommandAddresses()
                                        .contains(response.objects().getFirst().address()));
    }

    private void applyOverflowSignals(Asdu asdu) {
        for (OverflowSignal signal : overflowSignals) {
            if (signal.isRaisedBy(asdu)) {
                signal.station().reportEventLoss(GapCause.OVERFLOW);
            }
        }
    }

    private List<PolledStation> listStations(int commonAddress) {
        Poller poller = pollersByCommonAddress.get(commonAddress);
        return stationsById.values().stream()
                .filter(station -> station.getPollers().contains(poller))
                .toList();
    }

    private Poller createPoller(int commonAddress, Iec104Station settings, long nowNs) {
        long intervalNs = settings.getInterrogationIntervalNs(driver.interrogationIntervalNs());
        Poller poller = new Poller(
                sender,
                commonAddress,
                settings,
                new PollSchedule(sender::scheduleTimer, driver.random(), intervalNs, nowNs),
                driver.random(),
                sendTimeNs -> applyPoll(commonAddress, sendTimeNs),
                nowNs);
        pollQueue.add(poller);
        return poller;
    }

    private void applyPoll(int commonAddress, long sendTimeNs) {
        latestAnsweredSendTimeNs = sendTimeNs;
        listener.getCommandListener()
                .onPollEnd(
                        commonAddress,
                        toStationClockMs.applyAsLong(sendTimeNs),
                        toStationClockMs.applyAsLong(loop.getMonotonicTimeNs()));
        Long completeTimeNs = backlog.estimateCompleteTimeNs(sendTimeNs, loop.getMonotonicTimeNs());
        for (PolledStation station : listStations(commonAddress)) {
            if (completeTimeNs != null) {
                station.getListener().onEventBacklog(completeTimeNs);
            }
            station.finishPoll(commonAddress, sendTimeNs, completeTimeNs == null && idleDetector.wasIdleAt(sendTimeNs));
        }
    }
}
