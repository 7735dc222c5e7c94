package io.interlock.gateway.iec104;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.StationLink;
import io.interlock.gateway.driver.PollSchedule;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Polls one common address, and applies its monitoring data. Only a poll proves freshness, as of the time at which it
 * was sent. Replies need not carry a request id, so one poll is outstanding at a time, and after a timeout no reply on this
 * connection is trusted: a late one would otherwise count for a later request.
 */
final class Poller {
    /** After this much silence, a reply is diagnosed as unterminated instead of slow. */
    private static final long END_OF_REPLY_TIMEOUT_NS = MILLISECONDS.toNanos(500);

    private static final long MAX_AGE_NS = MILLISECONDS.toNanos(StationLink.MAX_AGE_MS);

    private static final String SLOW_REPLY_REMEDY =
            "set interrogationGroup to a group of only the listed points, set singleActiveConnection";

    private final RequestSender sender;
    private final int commonAddress;
    private final Iec104Station settings;
    private final PollSchedule schedule;
    private final LongConsumer completionListener;
    private final MissingPointReader reader;
    private final UnterminatedReply unterminatedReply = new UnterminatedReply();
    private final AmbiguousRequests ambiguousRequests = new AmbiguousRequests();

    /** Replaces {@link #ambiguousRequests} if the station mirrors originator addresses. */
    private final @Nullable OriginatorMatcher originators;

    private final Map<Integer, PolledObject> objectsByAddress = new LinkedHashMap<>();

    /** Data before the confirmation. It belongs to the reply only if the termination follows without a confirmation. */
    private final Map<PolledObject, Integer> earlyValues = new LinkedHashMap<>();

    private Phase phase = Phase.IDLE;
    private int qualifier;
    private @Nullable Asdu waitingRelayedRequest;
    private boolean isRelayed;
    private boolean isBroadcast;
    private int previousQualifier;
    private boolean isPreviousRelayed;
    private boolean isDiscarded;
    private boolean isSurplusReply;
    private boolean isPublished;
    private @Nullable String rejection;
    private boolean isRejectionRepeated;
    private long lastResponseNs;
    private long lastCompletionNs;
    private long timeoutStartNs;

    private enum Phase {
        IDLE,
        REQUESTED,
        CONFIRMED,
        READING,
        TIMED_OUT
    }

    /** {@code completionListener} takes the send time of each complete poll. */
    Poller(
            RequestSender sender,
            int commonAddress,
            Iec104Station settings,
            PollSchedule schedule,
            RandomGenerator random,
            LongConsumer completionListener,
            long nowNs) {
        this.sender = sender;
        this.commonAddress = commonAddress;
        this.settings = settings;
        this.schedule = schedule;
        this.completionListener = completionListener;
        reader = new MissingPointReader(sender, commonAddress, settings.getOriginatorAddress());
        originators = settings.hasMirroredOriginator() ? new OriginatorMatcher(random) : null;
        lastCompletionNs = nowNs;
    }

    void addObject(PolledObject object) {
        objectsByAddress.put(object.getAddress(), object);
    }

    /** Without objects, only the interrogations of other masters are sent. They are tracked in case objects are added. */
    void removeObject(PolledObject object) {
        objectsByAddress.remove(object.getAddress());
        earlyValues.remove(object);
        unterminatedReply.removeObject(object.getAddress());
    }

    /** Ends a poll that waits for nothing more. Call it after each frame and timer. */
    void advancePoll(long nowNs) {
        if (phase == Phase.CONFIRMED && !settings.expectsInterrogationTermination()) {
            if (unterminatedReply.isComplete(nowNs - lastResponseNs)) {
                unterminatedReply.endReply();
                endReply(nowNs);
            }
        } else if (phase == Phase.CONFIRMED && schedule.isNearlyStale(nowNs) && hasAllObjects()) {
            // The termination takes another 50 ms at 9.6 kbit/s.
            publishReply();
        }
        if (phase == Phase.READING && reader.advanceReads(nowNs)) {
            completePoll(nowNs);
        }
    }

    /** Returns true if it has sent a poll. */
    boolean startPollIfDue(boolean isStationBusy, long nowNs) {
        boolean isNeeded = !objectsByAddress.isEmpty() || waitingRelayedRequest != null;
        if (isNeeded
                && phase == Phase.IDLE
                && ambiguousRequests.tryEndPause(nowNs)
                && sender.isWindowOpen()
                && schedule.isDue(isStationBusy, nowNs)) {
            phase = Phase.REQUESTED;
            isBroadcast = false;
            sendRequest(nowNs);
            return true;
        }
        return false;
    }

    /** Returns true if the outstanding poll has had no response for more than {@code durationNs}. */
    boolean isUnansweredFor(long durationNs, long nowNs) {
        return phase == Phase.REQUESTED && earlyValues.isEmpty() && nowNs - getSendTimeNs() > durationNs;
    }

    /** Times the poll out early if a later one has overtaken it, and its reply could no longer be fresh. */
    void expireOvertakenPoll(long answeredSendTimeNs, long nowNs) {
        if (isUnansweredFor(MAX_AGE_NS, nowNs) && answeredSendTimeNs - getSendTimeNs() > 0) {
            phase = Phase.TIMED_OUT;
        }
    }

    /** Takes the reply to {@code broadcast}, which the caller sends now, as a poll if it covers the polled points. */
    void joinBroadcast(Asdu broadcast, long nowNs) {
        if (phase == Phase.IDLE && tryReplaceNextPoll(broadcast)) {
            phase = Phase.REQUESTED;
            isBroadcast = true;
            prepareRequest(nowNs);
        }
    }

    /** Records that {@code request} for a common address without a poll is sent now. */
    void addAmbiguousRequest(Asdu request, long nowNs) {
        if (originators != null) {
            originators.recordRelayedRequest(request);
        } else if (phase != Phase.TIMED_OUT && !objectsByAddress.isEmpty() && coversPolledPoints(request)) {
            ambiguousRequests.addInterrogation(request.commonAddress(), nowNs);
        }
    }

    /** Returns true if another master's deactivation can neither abort a poll of the gateway nor cause a reply that counts for one. */
    boolean allowsDeactivation() {
        return originators != null && waitingRelayedRequest == null && (phase == Phase.IDLE || isRelaying());
    }

    /** Records that the next reply may answer a poll of the previous connection. */
    void expectOldReply(long nowNs) {
        if (originators == null) {
            ambiguousRequests.addUndatedRequest(nowNs);
        }
    }

    void removeAmbiguousRequests(int respondingAddress) {
        ambiguousRequests.removeInterrogations(respondingAddress);
    }

    boolean isAwaitingBroadcastReply() {
        return isBroadcast && (isOutstanding() || phase == Phase.TIMED_OUT);
    }

    /** Returns true if a poll has started, and has neither completed nor timed out. */
    boolean isPolling() {
        return isOutstanding() || phase == Phase.READING;
    }

    boolean isOverdue(long nowNs) {
        return phase != Phase.IDLE && phase != Phase.READING && nowNs - timeoutStartNs > PollSchedule.TIMEOUT_NS;
    }

    /** Call it when polls start on a connection that has only listened. */
    void restartDiagnosis(long nowNs) {
        lastCompletionNs = nowNs;
    }

    void restartTimeout(long nowNs) {
        timeoutStartNs = nowNs;
    }

    boolean isOutstanding() {
        return phase == Phase.REQUESTED || phase == Phase.CONFIRMED;
    }

    /** Returns true if the outstanding poll is the interrogation of another master. */
    boolean isRelaying() {
        return isRelayed && isOutstanding();
    }

    boolean hasWaitingRelayedRequest() {
        return waitingRelayedRequest != null;
    }

    long getSendTimeNs() {
        return schedule.getSendTimeNs();
    }

    boolean isResponsive(long nowNs) {
        return nowNs - lastCompletionNs <= MAX_AGE_NS;
    }

    /** Repeats an overdue poll on a connection that other common addresses still use, to learn when it is answered. */
    void sendProbe(long nowNs) {
        phase = Phase.TIMED_OUT;
        sendRequest(nowNs);
    }

    /** Makes the outstanding poll, if any, prove nothing. */
    void discardReply() {
        isDiscarded = true;
        schedule.requestEarlyPoll();
    }

    /** Returns false if {@code request} of another master does not cover the polled points. */
    boolean tryReplaceNextPoll(Asdu request) {
        if (!coversPolledPoints(request)) {
            return false;
        }
        waitingRelayedRequest = request;
        schedule.requestEarlyPoll();
        return true;
    }

    private boolean coversPolledPoints(Asdu request) {
        int requestedQualifier = request.objects().getFirst().value();
        return !request.isTest()
                && (requestedQualifier == Asdu.GENERAL_INTERROGATION
                        || requestedQualifier == settings.getInterrogationQualifier());
    }

    /** Processes a mirrored interrogation, and returns true if the gateway originated it. */
    boolean acceptInterrogationResponse(Asdu response, long nowNs) {
        int responseQualifier = response.objects().getFirst().value();
        boolean isTermination = response.cause() == Cause.ACTIVATION_TERMINATION;
        if (response.cause() == Cause.DEACTIVATION_CONFIRMATION
                && !response.isRejection()
                && isRelaying()
                && originators != null
                && originators.matchesResponse(response)) {
            // No termination need follow.
            discardReply();
            endReply(nowNs);
        }
        if (responseQualifier != qualifier || response.cause() == Cause.DEACTIVATION_CONFIRMATION) {
            return isTermination && isOwnReplyCause(responseQualifier);
        }
        if (originators != null && phase != Phase.TIMED_OUT) {
            if (!isOutstanding() || !originators.matchesResponse(response)) {
                if (phase == Phase.CONFIRMED) {
                    discardReply();
                }
                return originators.acceptForeignResponse(response, nowNs);
            }
            // Data before the confirmation may be the end of any other reply.
            if (phase == Phase.REQUESTED
                    && !response.isRejection()
                    && (isTermination || !originators.canDateReply(nowNs))) {
                discardReply();
            }
        }
        lastResponseNs = nowNs;
        // The previous poll may have ended before its termination arrived.
        boolean isLateTermination = isTermination
                && phase != Phase.CONFIRMED
                && (!settings.expectsInterrogationTermination() || (rejection != null && earlyValues.isEmpty()));
        if (isLateTermination) {
            return isOwnReplyCause(qualifier);
        }
        if (phase == Phase.IDLE && ambiguousRequests.acceptSurplusReply()) {
            startSurplusReply(nowNs);
        }
        if (isOutstanding() && response.isRejection()) {
            acceptRejection(response, nowNs);
        } else if (isOutstanding() && isTermination) {
            earlyValues.forEach((object, value) -> applyReply(object, value, nowNs));
            endReply(nowNs);
        } else if (phase == Phase.REQUESTED && response.cause() == Cause.ACTIVATION_CONFIRMATION) {
            phase = Phase.CONFIRMED;
        } else {
            throw new InvalidInputException("an interrogation response of common address " + commonAddress
                    + " with cause " + response.cause() + " arrived in phase " + phase);
        }
        earlyValues.clear();
        return !isRelayed;
    }

    void recordRelayedRead(int address) {
        if (settings.readsMissingPoints() && objectsByAddress.containsKey(address)) {
            reader.addRelayedRead(address);
        }
    }

    /** Processes a rejected read, and returns true if the gateway originated it. */
    boolean acceptReadResponse(Asdu response, long nowNs) {
        int address = response.objects().getFirst().address();
        return response.isRejection()
                && !reader.acceptRelayedResponse(address)
                && (reader.acceptResponse(address, nowNs) || reader.acceptOverdueResponse(address));
    }

    /** Returns true if the data that arrives now is known to answer an interrogation of another master that replaced no poll. */
    boolean isReceivingRelayedReply(long nowNs) {
        return originators != null && phase != Phase.CONFIRMED && originators.isRelayingReply(nowNs);
    }

    /** Returns true if data with {@code cause} answers an interrogation that the gateway originated. */
    boolean isOwnReplyCause(int cause) {
        // Without a termination, the unlisted points of the previous reply may arrive after the next request.
        boolean isPreviousReply =
                phase == Phase.REQUESTED && !settings.expectsInterrogationTermination() && previousQualifier != 0;
        return isPreviousReply ? cause == previousQualifier && !isPreviousRelayed : cause == qualifier && !isRelayed;
    }

    /** Applies monitoring data, and returns true if it answers a read that the gateway originated. */
    boolean acceptReadings(Asdu asdu, long nowNs) {
        int cause = asdu.cause();
        boolean isOwnResponse = false;
        boolean isEvent = Cause.isEvent(cause);
        if (cause == qualifier) {
            lastResponseNs = nowNs;
        }
        for (InformationObject received : asdu.objects()) {
            PolledObject object = objectsByAddress.get(received.address());
            if (object == null) {
                continue;
            }
            unterminatedReply.acceptObject(cause, received.address(), phase == Phase.CONFIRMED);
            int value = object.decodeValue(asdu.type(), received);
            boolean isOwnRead = cause == Cause.REQUESTED && !reader.acceptRelayedResponse(received.address());
            boolean isReadReply = isOwnRead && reader.acceptResponse(received.address(), nowNs);
            isOwnResponse |= isReadReply || (isOwnRead && reader.acceptOverdueResponse(received.address()));
            if (isReadReply || (cause == qualifier && phase == Phase.CONFIRMED)) {
                applyReply(object, value, nowNs);
            } else if (isEvent
                    ? object.acceptEvent(value, asdu, received, sender, nowNs)
                    : object.acceptUndatedValue(value)) {
                schedule.requestEarlyPoll();
            }
            if (cause == qualifier && phase == Phase.REQUESTED) {
                earlyValues.put(object, value);
            }
        }
        return isOwnResponse;
    }

    /** Makes the listed objects among {@code addresses} unknown, because their data has a type that cannot be decoded. */
    void acceptUnsupportedType(int typeId, IntList addresses, long nowNs) {
        for (int index = 0; index < addresses.size(); index++) {
            PolledObject object = objectsByAddress.get(addresses.getInt(index));
            if (object != null && object.acceptUnsupportedType(typeId, nowNs)) {
                schedule.requestEarlyPoll();
            }
        }
    }

    /** Returns why polls do not keep the readings fresh, with the setting that would help. */
    @Nullable
    String describeProblem(long nowNs) {
        String problem = findProblem(nowNs);
        return problem == null ? null : "the poll of common address " + commonAddress + " " + problem;
    }

    private @Nullable String findProblem(long nowNs) {
        if (isResponsive(nowNs)) {
            return schedule.isTooSlow() ? schedule.describeSlowReply(SLOW_REPLY_REMEDY) : null;
        }
        // On a slow link, one busy rejection between two replies is not the cause.
        if (rejection != null && (isRejectionRepeated || !schedule.isTooSlow())) {
            return rejection;
        }
        if (phase == Phase.IDLE && !sender.isWindowOpen()) {
            return "waits for the send window; raise k in the link settings";
        }
        if (originators != null && originators.hasForeignResponse()) {
            return "is answered with another originator address; if the station does not mirror it, remove mirrorsOriginator";
        }
        boolean hasReply = phase == Phase.CONFIRMED || !earlyValues.isEmpty();
        if (schedule.isTooSlow()
                || phase == Phase.READING
                || (hasReply && nowNs - lastResponseNs <= END_OF_REPLY_TIMEOUT_NS)) {
            return schedule.describeSlowReply(SLOW_REPLY_REMEDY);
        }
        return hasReply
                ? "is not terminated; if the station omits ACTTERM, set interrogationTermination to false"
                : "is not answered; check the network, common_address and interrogationGroup";
    }

    private void sendRequest(long nowNs) {
        sender.sendAsdu(prepareRequest(nowNs));
    }

    private Asdu prepareRequest(long nowNs) {
        previousQualifier = qualifier;
        isPreviousRelayed = isRelayed;
        isRelayed = waitingRelayedRequest != null;
        Asdu request = requireNonNullElse(
                waitingRelayedRequest,
                Asdu.createInterrogation(commonAddress, settings.getInterrogationQualifier())
                        .withOriginatorAddress(settings.getOriginatorAddress()));
        if (originators != null && isRelayed) {
            originators.startRelayedPoll(request);
        } else if (originators != null) {
            request = request.withOriginatorAddress(originators.startPoll());
        }
        waitingRelayedRequest = null;
        qualifier = request.objects().getFirst().value();
        ambiguousRequests.addPoll(nowNs);
        isDiscarded = ambiguousRequests.isReplyUndated();
        isSurplusReply = false;
        isPublished = false;
        objectsByAddress.values().forEach(PolledObject::startPoll);
        if (!settings.expectsInterrogationTermination()) {
            unterminatedReply.startReply(qualifier, objectsByAddress.keySet());
        }
        schedule.recordRequest(nowNs);
        restartTimeout(nowNs);
        return request;
    }

    /** Tracks the reply to an ambiguous request as a relayed poll that proves nothing. */
    private void startSurplusReply(long nowNs) {
        phase = Phase.REQUESTED;
        isBroadcast = false;
        isRelayed = true;
        isDiscarded = true;
        isSurplusReply = true;
        restartTimeout(nowNs);
    }

    private void acceptRejection(Asdu response, long nowNs) {
        phase = Phase.IDLE;
        isRejectionRepeated = rejection != null;
        rejection = "is rejected (" + Cause.describeRejection(response.cause())
                + "); check common_address and interrogationGroup";
        if (!Cause.isError(response.cause())) {
            schedule.recordBusyRejection(nowNs);
        }
        recordEndOfReply(nowNs);
    }

    private void applyReply(PolledObject object, int value, long nowNs) {
        if (isDiscarded
                ? object.acceptUndatedValue(value)
                : object.acceptReply(value, ambiguousRequests.getReplyTimeNs(), nowNs)) {
            schedule.requestEarlyPoll();
        }
    }

    private void endReply(long nowNs) {
        phase = Phase.READING;
        if (settings.readsMissingPoints() && !isDiscarded) {
            objectsByAddress.values().stream()
                    .filter(PolledObject::isAwaitingReply)
                    .forEach(object -> reader.addRead(object.getAddress(), nowNs));
        }
    }

    private void completePoll(long nowNs) {
        phase = Phase.IDLE;
        rejection = null;
        lastCompletionNs = nowNs;
        if (originators != null && !isRelayed) {
            originators.recordOwnReplyEnd();
        }
        if (!isSurplusReply) {
            schedule.recordReply(nowNs);
        }
        recordEndOfReply(nowNs);
        publishReply();
    }

    private void recordEndOfReply(long nowNs) {
        if (!isSurplusReply && ambiguousRequests.recordReply(nowNs)) {
            schedule.scheduleImmediatePoll(nowNs);
        }
    }

    private boolean hasAllObjects() {
        return objectsByAddress.values().stream().noneMatch(PolledObject::isAwaitingReply);
    }

    private void publishReply() {
        if (!isDiscarded && !isPublished) {
            isPublished = true;
            objectsByAddress.values().forEach(PolledObject::finishPoll);
            completionListener.accept(ambiguousRequests.getReplyTimeNs());
        }
    }
}
