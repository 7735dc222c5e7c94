package io.interlock.gateway.dnp3;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.StreamRecord.GapCause;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.InputCodec;
import io.interlock.dnp3.application.InputValue;
import io.interlock.dnp3.application.InternalIndication;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.application.ObjectCodec;
import io.interlock.dnp3.link.DataLinkFrame;
import io.interlock.dnp3.link.FragmentChannel;
import io.interlock.dnp3.master.MasterAssociation;
import io.interlock.dnp3.master.MasterAssociation.Match;
import io.interlock.dnp3.master.MasterRequest;
import io.interlock.gateway.driver.DriverEnvironment;
import io.interlock.gateway.driver.OutstationContext;
import io.interlock.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The exchange with one outstation address on one connection. One request is outstanding at a time. A read is sent only once every earlier
 * fragment may be confirmed, so a gateway that must not acknowledge takes no further events.
 */
final class Dnp3Association {
    /** A command does not follow a read that has waited longer for its confirmation, because its events are outdated. */
    private static final long MAX_READ_AGE_NS = MILLISECONDS.toNanos(50);

    /** Exceeds the interval in which a waiting command asks for the window. */
    private static final long COMMAND_WAIT_NS = MILLISECONDS.toNanos(150);

    /** The longest round trip at which readings can stay fresh. A command with less time left no longer waits for a read. */
    private static final long MAX_ROUND_TRIP_NS = MILLISECONDS.toNanos(StationLink.MAX_AGE_MS / 2);

    /** After an operate, events are read at this interval for {@link #MAX_ROUND_TRIP_NS}. */
    private static final long MOVEMENT_POLL_INTERVAL_NS = MILLISECONDS.toNanos(90);

    /** How long a silent outstation keeps a half-duplex line from the others. */
    private static final long LINE_TIMEOUT_NS = MILLISECONDS.toNanos(500);

    private static final long TIME_WRITE_INTERVAL_NS = SECONDS.toNanos(10);
    private static final int MAX_RELAYED_REQUESTS = 16;

    private final Dnp3Connection connection;
    private final DriverEnvironment environment;
    private final EventLoop loop;
    private final int address;
    private final Dnp3Station settings;
    private final MasterRequest pollRequest;
    private final FragmentChannel channel;
    private final MasterAssociation master;
    private final Dnp3Poller poller;
    private final Deque<RelayedRequest> relayedRequests = new ArrayDeque<>();

    /** The connection's number of each fragment that may not be confirmed yet. */
    private final Deque<Long> unreleasedFrameNumbers = new ArrayDeque<>();

    private @Nullable Request outstanding;
    private RequestKind lastKind = RequestKind.BARRIER;
    private boolean needsBarrier = true;
    private boolean mayWrite = true;
    private int indications;

    /** The command whose select was the latest request. Any other request would void it. */
    private @Nullable Dnp3CommandChannel selection;

    private boolean hasRelayedSelection;

    /** The latest unsolicited response before the start, which the outstation may wait to have confirmed. */
    private @Nullable ApplicationFragment earlyUnsolicited;

    private long lastProgressNs;
    private long commandWaitStartNs;
    private long commandWaitEndNs;
    private long movementEndNs;
    private long nextTimeWriteNs;

    private record Request(RequestKind kind, long sendTimeNs, Dnp3Channel.@Nullable ResponseListener listener) {}

    private record RelayedRequest(MasterRequest request, long deadlineMs, Dnp3Channel.ResponseListener listener) {}

    Dnp3Association(Dnp3Connection connection, OutstationContext shared, Dnp3Outstation outstation, int address) {
        this.connection = connection;
        this.address = address;
        environment = shared.environment();
        loop = shared.loop();
        settings = outstation.getAssociationSettings(address);
        pollRequest = outstation.createPoll(address);
        channel = FragmentChannel.createMasterEnd(settings.resolveMasterAddress(), address, connection::sendBytes);
        master = new MasterAssociation(environment.random().nextInt(), channel::sendFragment);
        poller = new Dnp3Poller(connection, shared, outstation, address);
        lastProgressNs = loop.getMonotonicTimeNs();
        commandWaitStartNs = lastProgressNs;
        commandWaitEndNs = lastProgressNs;
        movementEndNs = lastProgressNs;
        nextTimeWriteNs = lastProgressNs;
    }

    Dnp3Poller getPoller() {
        return poller;
    }

    FragmentChannel getChannel() {
        return channel;
    }

    void receiveFrame(DataLinkFrame frame, long nowNs) {
        byte[] bytes = channel.receiveFrame(frame);
        if (bytes != null) {
            receiveFragment(ApplicationFragment.decodeFragment(bytes), nowNs);
        } else if (frame.userData().length > 0 && outstanding != null) {
            // On a slow line, one fragment can take seconds.
            recordProgress(nowNs);
        }
    }

    /** Call it when the connection has started. */
    void receiveEarlyUnsolicited(long nowNs) {
        ApplicationFragment fragment = earlyUnsolicited;
        earlyUnsolicited = null;
        if (fragment != null) {
            receiveFragment(fragment, nowNs);
        }
    }

    boolean hasUnreleasedFragment() {
        return !unreleasedFrameNumbers.isEmpty();
    }

    /** Confirms the fragments among the connection's first {@code frameCount}. */
    void releaseFragments(long frameCount, long nowNs) {
        while (hasUnreleasedFragment() && unreleasedFrameNumbers.getFirst() <= frameCount) {
            unreleasedFrameNumbers.removeFirst();
            if (master.isResponseUnconfirmed()) {
                lastProgressNs = nowNs;
            }
            master.confirmThrough(master.getReceivedCount() - unreleasedFrameNumbers.size());
        }
    }

    /** Returns true if the outstation may be about to transmit, or to get a confirmation. */
    boolean isUsingLine(long nowNs) {
        return (outstanding != null || master.isConfirmationDue()) && nowNs - lastProgressNs < LINE_TIMEOUT_NS;
    }

    boolean hasWaitingCommand(long nowNs) {
        return nowNs - commandWaitEndNs < 0;
    }

    void checkTimeouts(long nowNs) {
        if (outstanding != null
                && !master.isResponseUnconfirmed()
                && nowNs - lastProgressNs > settings.resolveResponseTimeoutNs()) {
            abandonRequest();
        }
        long nowMs = connection.toStationClockMs(nowNs);
        while (!relayedRequests.isEmpty() && relayedRequests.getFirst().deadlineMs() < nowMs) {
            relayedRequests.removeFirst().listener().onFailure();
        }
    }

    /** Sends at most one request, and returns true if it has. */
    boolean sendDueRequest(long nowNs) {
        if (selection != null && connection.toStationClockMs(nowNs) > selection.getDeadlineMs()) {
            selection = null;
        }
        if (!master.canSendRequest() || hasUnreleasedFragment() || selection != null) {
            return false;
        }
        boolean isPollDue = poller.getSchedule().isDue(hasRelayedSelection, nowNs);
        if (needsBarrier) {
            return sendRequest(RequestKind.BARRIER, MasterRequest.DISABLE_UNSOLICITED, null, nowNs);
        }
        if (!relayedRequests.isEmpty() && (hasRelayedSelection || !isPollDue || lastKind == RequestKind.POLL)) {
            return sendRelayedRequest(relayedRequests.removeFirst(), nowNs);
        }
        if (!hasRelayedSelection
                && (trySendWrite(nowNs)
                        || (isEventPollDue(isPollDue, nowNs)
                                && sendRequest(RequestKind.EVENT_POLL, MasterRequest.EVENT_POLL, null, nowNs)))) {
            return true;
        }
        if (isPollDue) {
            boolean readsValues = !connection.isListening();
            poller.startPoll(readsValues, nowNs);
            sendRequest(RequestKind.POLL, readsValues ? pollRequest : MasterRequest.EVENT_POLL, null, nowNs);
        }
        return isPollDue;
    }

    void relayRequest(MasterRequest request, long deadlineMs, Dnp3Channel.ResponseListener listener) {
        if (relayedRequests.size() < MAX_RELAYED_REQUESTS) {
            relayedRequests.add(new RelayedRequest(request, deadlineMs, listener));
        } else {
            listener.onFailure();
        }
    }

    /**
     * Returns true if the first request of {@code command} can be sent now, and otherwise prepares that. Events arrive only when they are
     * read, so a read precedes it: the command's movement could otherwise not be told from an earlier trip.
     */
    boolean tryOpenWindow(Dnp3CommandChannel command) {
        long nowNs = loop.getMonotonicTimeNs();
        commandWaitStartNs = hasWaitingCommand(nowNs) ? commandWaitStartNs : nowNs;
        commandWaitEndNs = nowNs + COMMAND_WAIT_NS;
        if (selection != null || !connection.isLineFree(this, nowNs)) {
            return false;
        }
        boolean isUrgent =
                MILLISECONDS.toNanos(command.getDeadlineMs() - connection.toStationClockMs(nowNs)) < MAX_ROUND_TRIP_NS;
        if (master.canSendRequest()) {
            return hasCurrentEvents(nowNs) || (isUrgent && !needsBarrier);
        }
        return isUrgent
                && command.isOpening()
                && outstanding != null
                && !hasUnreleasedFragment()
                && nowNs - outstanding.sendTimeNs() >= MAX_ROUND_TRIP_NS;
    }

    boolean canOperate(Dnp3CommandChannel command) {
        return command.equals(selection)
                && master.canSendRequest()
                && connection.isLineFree(this, loop.getMonotonicTimeNs());
    }

    void sendControl(Dnp3CommandChannel command, MasterRequest request) {
        long nowNs = loop.getMonotonicTimeNs();
        if (request.function() != FunctionCode.OPERATE && command.isOpening() && !hasCurrentEvents(nowNs)) {
            poller.getInputs().withholdPosition(command.getPoint());
        }
        if (outstanding != null) {
            abandonRequest();
        }
        sendRequest(RequestKind.CONTROL, request, command, nowNs);
        commandWaitEndNs = nowNs;
        if (request.function() == FunctionCode.SELECT) {
            selection = command;
        } else {
            movementEndNs = nowNs + MAX_ROUND_TRIP_NS;
        }
    }

    /** DNP3 has no deselect. The next request voids the selection. */
    void endSelection(Dnp3CommandChannel command) {
        if (command.equals(selection)) {
            selection = null;
            poller.getSchedule().scheduleEarlyPoll(loop.getMonotonicTimeNs());
        }
        if (outstanding != null && command.equals(outstanding.listener())) {
            abandonRequest();
        }
    }

    private boolean hasCurrentEvents(long nowNs) {
        return outstanding == null && !needsBarrier && hasReadEventsForCommand(nowNs) && !poller.hasQueuedEvents();
    }

    private boolean hasReadEventsForCommand(long nowNs) {
        return lastKind.readsEvents()
                && lastProgressNs - commandWaitStartNs >= 0
                && nowNs - lastProgressNs <= MAX_READ_AGE_NS;
    }

    private boolean isEventPollDue(boolean isPollDue, long nowNs) {
        if (isPollDue) {
            return lastKind == RequestKind.POLL && poller.isWithholdingPoll();
        }
        long idleNs = nowNs - lastProgressNs;
        return poller.isEventPollDue()
                || (hasWaitingCommand(nowNs) && !hasReadEventsForCommand(nowNs))
                || (nowNs - movementEndNs < 0 && idleNs >= MOVEMENT_POLL_INTERVAL_NS);
    }

    /** A poll follows each write, so that an outstation that rejects it is still read. */
    private boolean trySendWrite(long nowNs) {
        // A standby that cleared the restart could hide it from the owner.
        if (!mayWrite || connection.isListening()) {
            return false;
        }
        if ((indications & InternalIndication.DEVICE_RESTART.getMask()) != 0) {
            // The restart may have enabled unsolicited responses again.
            needsBarrier = true;
            return sendRequest(RequestKind.WRITE, MasterRequest.CLEAR_RESTART, null, nowNs);
        }
        boolean needsTime = (indications & InternalIndication.NEED_TIME.getMask()) != 0;
        if (needsTime && settings.setsClock() && nowNs - nextTimeWriteNs >= 0) {
            nextTimeWriteNs = nowNs + TIME_WRITE_INTERVAL_NS;
            return sendRequest(
                    RequestKind.WRITE,
                    MasterRequest.createTimeWrite(
                            InputDecoder.encodeTime(environment.wallClock().instant(), settings.getZone())),
                    null,
                    nowNs);
        }
        return false;
    }

    private boolean sendRelayedRequest(RelayedRequest relayed, long nowNs) {
        if (relayed.deadlineMs() < connection.toStationClockMs(nowNs)) {
            relayed.listener().onFailure();
            return false;
        }
        sendRequest(RequestKind.RELAYED, relayed.request(), relayed.listener(), nowNs);
        hasRelayedSelection = relayed.request().function() == FunctionCode.SELECT;
        return true;
    }

    /** Always returns true. */
    private boolean sendRequest(
            RequestKind kind, MasterRequest request, Dnp3Channel.@Nullable ResponseListener listener, long nowNs) {
        master.sendRequest(request);
        outstanding = request.expectsResponse() ? new Request(kind, nowNs, listener) : null;
        lastKind = kind;
        lastProgressNs = nowNs;
        mayWrite = kind == RequestKind.POLL || (mayWrite && kind != RequestKind.WRITE);
        selection = null;
        hasRelayedSelection = false;
        return true;
    }

    private void abandonRequest() {
        Request request = requireNonNull(outstanding);
        outstanding = null;
        needsBarrier = true;
        master.abandonRequest();
        if (request.listener() != null) {
            request.listener().onFailure();
        }
    }

    private void receiveFragment(ApplicationFragment fragment, long nowNs) {
        if (!connection.isStarted() && fragment.function() == FunctionCode.UNSOLICITED_RESPONSE) {
            // Events that a standby was sent long ago may have been superseded on the owner's connection.
            earlyUnsolicited = fragment.objects().length == 0 || outstanding != null ? fragment : null;
            return;
        }
        Match match = master.receiveFragment(fragment);
        if (match == Match.REPETITION) {
            return;
        }
        List<ObjectBlock> blocks = InvalidInputException.prefixErrors(
                "outstation address " + address, () -> ObjectCodec.decodeBlocks(fragment));
        List<InputValue> values = InputCodec.decodeInputs(blocks);
        if (match == Match.UNEXPECTED) {
            if (!fragment.hasFlag(ApplicationFragment.NEEDS_CONFIRMATION)
                    && values.stream().anyMatch(InputValue::isEvent)) {
                poller.reportEventLoss(GapCause.UNMATCHED_REPLY);
            }
            return;
        }
        unreleasedFrameNumbers.add(connection.countFrame(values.size()));
        Request request = match == Match.UNSOLICITED_RESPONSE ? null : requireNonNull(outstanding);
        boolean isFinal = match == Match.FINAL_RESPONSE;
        boolean wasStarted = connection.isStarted();
        if (request != null) {
            outstanding = isFinal ? null : request;
            needsBarrier &= !(request.kind() == RequestKind.BARRIER
                    && isFinal
                    && blocks.isEmpty()
                    && fragment.hasFlag(ApplicationFragment.FIRST));
            connection.startIfNeeded(nowNs);
            recordProgress(nowNs);
        }
        indications = fragment.indications();
        poller.applyFragment(fragment, values, request != null && request.kind() == RequestKind.POLL, nowNs);
        connection.observeFragment(address, fragment, blocks);
        if (request != null && request.listener() != null) {
            request.listener().onResponseFragment(fragment, blocks);
        }
        if (request != null && isFinal) {
            poller.endResponse(fragment, request.kind(), request.sendTimeNs(), nowNs);
        }
        connection.endFrame(!wasStarted, nowNs);
    }

    private void recordProgress(long nowNs) {
        lastProgressNs = nowNs;
        connection.recordData(nowNs);
    }
}
