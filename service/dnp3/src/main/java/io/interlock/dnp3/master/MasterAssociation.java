package io.interlock.dnp3.master;

import static io.interlock.dnp3.application.ApplicationFragment.FINAL;
import static io.interlock.dnp3.application.ApplicationFragment.FIRST;
import static io.interlock.dnp3.application.ApplicationFragment.NEEDS_CONFIRMATION;
import static io.interlock.dnp3.application.ApplicationFragment.SEQUENCE_MASK;
import static io.interlock.dnp3.application.ApplicationFragment.UNSOLICITED;

import io.interlock.core.InvalidInputException;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.FunctionCode;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The master's application layer for one outstation on one connection: it numbers requests, matches responses, and confirms them when the
 * caller allows it. It has no clock or socket.
 *
 * <p>Only a sequence number of four bits ties a response to its request. So one request is outstanding at a time, and none is repeated.
 * After {@link #abandonRequest}, a late response can have the number of a later request. The caller must then date no values until
 * it has got a response that no read can have caused. After an {@link InvalidInputException}, it must close the connection.
 */
public final class MasterAssociation {
    /** What a received fragment is. Only the first three have new data, and only they count toward {@link #getReceivedCount}. */
    public enum Match {
        PARTIAL_RESPONSE,
        FINAL_RESPONSE,
        UNSOLICITED_RESPONSE,
        /** The outstation has repeated a fragment, because its confirmation was late. */
        REPETITION,
        /** It answers no request of this connection. It is not confirmed, so the outstation keeps its events. */
        UNEXPECTED
    }

    private final Consumer<byte[]> fragmentSender;
    private final LatestFragment solicited = new LatestFragment();
    private final LatestFragment unsolicited = new LatestFragment();
    private int expectedSequence;
    private int lastRequestSequence = -1;
    private boolean isRequestOutstanding;
    private boolean isResponseStarted;
    private long receivedCount;
    private long confirmationLimit;

    public MasterAssociation(int firstSequence, Consumer<byte[]> fragmentSender) {
        this.expectedSequence = firstSequence & SEQUENCE_MASK;
        this.fragmentSender = fragmentSender;
    }

    /** A request before a confirmation would cancel it, and the outstation would send those events twice. */
    public boolean canSendRequest() {
        return !isRequestOutstanding && !solicited.isConfirmationDue;
    }

    public void sendRequest(MasterRequest request) {
        if (!canSendRequest()) {
            throw new IllegalStateException("the previous request is not answered and confirmed");
        }
        // After a response of 16 fragments, the outstation would take an equal request for a retry.
        if (expectedSequence == lastRequestSequence) {
            advanceSequence();
        }
        lastRequestSequence = expectedSequence;
        isRequestOutstanding = request.expectsResponse();
        isResponseStarted = false;
        fragmentSender.accept(
                new ApplicationFragment(FIRST | FINAL | expectedSequence, request.function(), 0, request.objects())
                        .encodeFragment());
    }

    /** Stops waiting for the response, and leaves its events unconfirmed. */
    public void abandonRequest() {
        isRequestOutstanding = false;
        solicited.clear();
        advanceSequence();
    }

    private void advanceSequence() {
        expectedSequence = (expectedSequence + 1) & SEQUENCE_MASK;
    }

    public Match receiveFragment(ApplicationFragment fragment) {
        if (fragment.usesSecureAuthentication()) {
            throw new InvalidInputException("the outstation uses Secure Authentication, which is not supported; "
                    + "disable it for this master, and use TLS");
        }
        if (fragment.function() == FunctionCode.UNSOLICITED_RESPONSE && fragment.hasFlag(UNSOLICITED)) {
            if (unsolicited.acceptRepetition(fragment)) {
                return Match.REPETITION;
            }
            unsolicited.storeFragment(fragment);
            return Match.UNSOLICITED_RESPONSE;
        }
        if (fragment.function() != FunctionCode.RESPONSE || fragment.hasFlag(UNSOLICITED)) {
            throw new InvalidInputException(
                    "the outstation sent function %d with the control octet 0x%02X, expected a response"
                            .formatted(fragment.function(), fragment.control()));
        }
        return receiveSolicited(fragment);
    }

    private Match receiveSolicited(ApplicationFragment fragment) {
        if (solicited.acceptRepetition(fragment)) {
            return Match.REPETITION;
        }
        if (!isRequestOutstanding
                || fragment.getSequence() != expectedSequence
                || fragment.hasFlag(FIRST) == isResponseStarted) {
            return Match.UNEXPECTED;
        }
        solicited.storeFragment(fragment);
        advanceSequence();
        isResponseStarted = true;
        isRequestOutstanding = !fragment.hasFlag(FINAL);
        return isRequestOutstanding ? Match.PARTIAL_RESPONSE : Match.FINAL_RESPONSE;
    }

    public long getReceivedCount() {
        return receivedCount;
    }

    /** Returns true if the outstation waits for a confirmation, and so sends no further events. */
    public boolean isConfirmationDue() {
        return solicited.isConfirmationDue || unsolicited.isConfirmationDue;
    }

    /** Returns true if the latest fragment of a solicited response waits for its confirmation. */
    public boolean isResponseUnconfirmed() {
        return solicited.isConfirmationDue;
    }

    /** Lets the outstation delete the events of the first {@code fragmentCount} received fragments. */
    public void confirmThrough(long fragmentCount) {
        confirmationLimit = Math.max(confirmationLimit, Math.min(fragmentCount, receivedCount));
        solicited.confirmIfAllowed();
        unsolicited.confirmIfAllowed();
    }

    /** An outstation waits only for the confirmation of its latest solicited and its latest unsolicited fragment. */
    private final class LatestFragment {
        private @Nullable ApplicationFragment fragment;
        private long number;
        private boolean isConfirmationDue;

        void clear() {
            fragment = null;
            isConfirmationDue = false;
        }

        void storeFragment(ApplicationFragment received) {
            fragment = received;
            number = ++receivedCount;
            isConfirmationDue = received.hasFlag(NEEDS_CONFIRMATION);
        }

        /** A fragment with other indications is new: it can report an overflow or a restart. */
        boolean acceptRepetition(ApplicationFragment received) {
            if (fragment == null
                    || fragment.control() != received.control()
                    || !Arrays.equals(fragment.encodeFragment(), received.encodeFragment())) {
                return false;
            }
            isConfirmationDue = received.hasFlag(NEEDS_CONFIRMATION);
            confirmIfAllowed();
            return true;
        }

        void confirmIfAllowed() {
            if (fragment != null && isConfirmationDue && number <= confirmationLimit) {
                isConfirmationDue = false;
                fragmentSender.accept(fragment.createConfirmation().encodeFragment());
            }
        }
    }
}
