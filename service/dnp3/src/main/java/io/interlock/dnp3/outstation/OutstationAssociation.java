package io.interlock.dnp3.outstation;

import static io.interlock.dnp3.application.ApplicationFragment.FINAL;
import static io.interlock.dnp3.application.ApplicationFragment.FIRST;
import static io.interlock.dnp3.application.ApplicationFragment.NEEDS_CONFIRMATION;
import static io.interlock.dnp3.application.ApplicationFragment.SEQUENCE_MASK;
import static io.interlock.dnp3.application.ApplicationFragment.UNSOLICITED;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.FunctionCode;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The application layer of one outstation for one master connection. It numbers responses, awaits their confirmations, recognizes
 * repeated requests, and sends unsolicited responses. Events are in at most one response at a time: a read waits for the confirmation of
 * an unsolicited response, and none starts while a request is being answered.
 */
public final class OutstationAssociation {
    public static final long CONFIRMATION_TIMEOUT_NS = SECONDS.toNanos(5);

    private final Application application;
    private final Consumer<byte[]> fragmentSender;
    private final LongSupplier clockNs;
    private @Nullable Response response;
    private @Nullable ApplicationFragment deferredRead;
    private @Nullable SentFragment unsolicited;
    private int unsolicitedSequence;
    private int unsolicitedClassMask;

    /** The outstation's points and events. */
    public interface Application {
        /** Answers {@code response.getRequest()}, now or later. A request without a response must {@link Response#omit} it. */
        void onRequest(Response response);

        /** Returns the masks of the current {@link InternalIndication}s. */
        int getIndications();

        /** Returns the next events of the classes in {@code classMask} (see {@link ReadRequest}), or null if there are none. */
        @Nullable
        ResponsePart takeUnsolicitedEvents(int classMask);

        /** The events that were taken and not confirmed must be sent again. */
        void releaseEvents();
    }

    private record SentFragment(ApplicationFragment fragment, ResponsePart part, long deadlineNs) {}

    /** The response to one request. It ignores its parts once the master has sent another request. */
    public final class Response {
        private final ApplicationFragment request;
        private final Deque<ResponsePart> unsentParts = new ArrayDeque<>();
        private @Nullable SentFragment lastSent;
        private int sentCount;
        private boolean isComplete;
        private boolean isAwaitingConfirmation;
        private boolean isAbandoned;

        private Response(ApplicationFragment request) {
            this.request = request;
        }

        public ApplicationFragment getRequest() {
            return request;
        }

        /** Returns true if it takes further parts. Take no events for it otherwise. */
        public boolean isOpen() {
            return !isComplete && !isAbandoned;
        }

        public void send(ResponsePart part) {
            addParts(List.of(part), true);
        }

        public void omit() {
            addParts(List.of(), true);
        }

        /** {@code parts} must not be empty if {@code isLast} and parts were added before. */
        public void addParts(List<ResponsePart> parts, boolean isLast) {
            if (isOpen()) {
                unsentParts.addAll(parts);
                isComplete = isLast;
                sendNextPart();
            }
        }

        private void sendNextPart() {
            if (!isAwaitingConfirmation && !unsentParts.isEmpty()) {
                ResponsePart part = unsentParts.removeFirst();
                boolean isFinal = isComplete && unsentParts.isEmpty();
                isAwaitingConfirmation = !isFinal || part.confirmationListener() != null;
                int control = (sentCount == 0 ? FIRST : 0)
                        | (isFinal ? FINAL : 0)
                        | (isAwaitingConfirmation ? NEEDS_CONFIRMATION : 0)
                        | ((request.getSequence() + sentCount++) & SEQUENCE_MASK);
                lastSent = sendPart(control, FunctionCode.RESPONSE, part);
            }
            sendUnsolicitedEvents();
        }

        private void acceptConfirmation(int sequence) {
            if (isAwaitingConfirmation
                    && lastSent != null
                    && lastSent.fragment().getSequence() == sequence) {
                isAwaitingConfirmation = false;
                notifyConfirmation(lastSent.part());
                sendNextPart();
            }
        }

        private boolean isInProgress() {
            return isOpen() || isAwaitingConfirmation;
        }

        private void abandon() {
            if (isInProgress() && request.function() == FunctionCode.READ) {
                application.releaseEvents();
            }
            isAbandoned = true;
            isAwaitingConfirmation = false;
            unsentParts.clear();
        }
    }

    public OutstationAssociation(Application application, Consumer<byte[]> fragmentSender, LongSupplier clockNs) {
        this.application = application;
        this.fragmentSender = fragmentSender;
        this.clockNs = clockNs;
    }

    /** Throws {@link InvalidInputException} if {@code fragment} is no complete request. */
    public void receiveFragment(ApplicationFragment fragment) {
        if (FunctionCode.isResponse(fragment.function()) || !fragment.hasFlag(FIRST) || !fragment.hasFlag(FINAL)) {
            throw new InvalidInputException(
                    "the master sent function %d with the control octet 0x%02X, expected a request in one fragment"
                            .formatted(fragment.function(), fragment.control()));
        }
        if (fragment.function() != FunctionCode.CONFIRM) {
            receiveRequest(fragment);
        } else if (fragment.hasFlag(UNSOLICITED)) {
            if (unsolicited != null && unsolicited.fragment().getSequence() == fragment.getSequence()) {
                notifyConfirmation(unsolicited.part());
                endUnsolicitedResponse();
            }
        } else if (response != null) {
            response.acceptConfirmation(fragment.getSequence());
        }
    }

    /** Sends an unsolicited response without events, which announces a restart, unless a response is outstanding. */
    public void announceIndications() {
        if (isIdle()) {
            sendUnsolicitedPart(ResponsePart.EMPTY);
        }
    }

    /** Starts or stops unsolicited responses for the classes in {@code classMask}. They start after the current response. */
    public void setUnsolicitedClasses(int classMask, boolean isEnabled) {
        unsolicitedClassMask = isEnabled ? unsolicitedClassMask | classMask : unsolicitedClassMask & ~classMask;
        if (!isEnabled && unsolicited != null) {
            application.releaseEvents();
            endUnsolicitedResponse();
        }
    }

    public int getUnsolicitedClassMask() {
        return unsolicitedClassMask;
    }

    public boolean sendsUnsolicitedResponses() {
        return unsolicitedClassMask != 0;
    }

    /** Call it when there are new events. */
    public void sendUnsolicitedEvents() {
        ResponsePart part = sendsUnsolicitedResponses() && isIdle()
                ? application.takeUnsolicitedEvents(unsolicitedClassMask)
                : null;
        if (part != null) {
            sendUnsolicitedPart(part);
        }
    }

    /** Call it periodically. */
    public void checkTimeouts() {
        long nowNs = clockNs.getAsLong();
        if (response != null
                && response.isAwaitingConfirmation
                && nowNs >= requireNonNull(response.lastSent).deadlineNs()) {
            response.abandon();
            sendUnsolicitedEvents();
        }
        if (unsolicited != null && nowNs >= unsolicited.deadlineNs()) {
            if (deferredRead == null) {
                fragmentSender.accept(unsolicited.fragment().encodeFragment());
                unsolicited =
                        new SentFragment(unsolicited.fragment(), unsolicited.part(), nowNs + CONFIRMATION_TIMEOUT_NS);
            } else {
                application.releaseEvents();
                endUnsolicitedResponse();
            }
        }
    }

    /** Abandons all responses, and releases their events. */
    public void close() {
        if (response != null) {
            response.abandon();
        }
        unsolicitedClassMask = 0;
        unsolicited = null;
        deferredRead = null;
        application.releaseEvents();
    }

    private void receiveRequest(ApplicationFragment request) {
        boolean isRead = request.function() == FunctionCode.READ;
        if (response != null && !isRead && Arrays.equals(response.request.encodeFragment(), request.encodeFragment())) {
            // The master has missed the response. A control must not run twice.
            if (response.lastSent != null) {
                fragmentSender.accept(response.lastSent.fragment().encodeFragment());
            }
            return;
        }
        if (response != null) {
            response.abandon();
        }
        response = null;
        deferredRead = null;
        if (isRead && unsolicited != null && unsolicited.part().objects().length > 0) {
            deferredRead = request;
            return;
        }
        if (isRead) {
            unsolicited = null;
        }
        response = new Response(request);
        application.onRequest(response);
    }

    private boolean isIdle() {
        return unsolicited == null && (response == null || !response.isInProgress());
    }

    private void endUnsolicitedResponse() {
        unsolicited = null;
        if (deferredRead != null) {
            receiveRequest(deferredRead);
        } else {
            sendUnsolicitedEvents();
        }
    }

    private void sendUnsolicitedPart(ResponsePart part) {
        unsolicited = sendPart(
                FIRST | FINAL | NEEDS_CONFIRMATION | UNSOLICITED | (unsolicitedSequence++ & SEQUENCE_MASK),
                FunctionCode.UNSOLICITED_RESPONSE,
                part);
    }

    private SentFragment sendPart(int control, int function, ResponsePart part) {
        var fragment = new ApplicationFragment(
                control, function, application.getIndications() | part.indications(), part.objects());
        fragmentSender.accept(fragment.encodeFragment());
        return new SentFragment(fragment, part, clockNs.getAsLong() + CONFIRMATION_TIMEOUT_NS);
    }

    private static void notifyConfirmation(ResponsePart part) {
        if (part.confirmationListener() != null) {
            part.confirmationListener().run();
        }
    }
}
