package io.interlock.gateway.iec104;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.InvalidInputException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Dates the replies of one polled common address while another master's interrogation of an unpolled address is unanswered. The
 * outstation may ignore that request, or take its address as global and answer with its own. Replies have no request id, so each
 * counts for the oldest request that it can answer. That ends with a response from the unpolled address, with a surplus reply, or
 * with a pause of the polls in which none arrives. A poll of the previous connection, whose reply may still be queued, counts alike.
 */
final class AmbiguousRequests {
    private static final int MAX_REQUEST_COUNT = 64;
    private static final int NO_ADDRESS = -1;
    private static final long MIN_PAUSE_NS = MILLISECONDS.toNanos(500);

    /** The pause lasts for this multiple of the greatest delay that the last reply can have had. */
    private static final int PAUSE_FACTOR = 2;

    /** The requests that a reply may still answer, oldest first, except the one that the outstanding poll counts for. */
    private final Deque<Request> requests = new ArrayDeque<>();

    /** The common address of each unanswered interrogation. There are as many as {@link #requests}. */
    private final Deque<Integer> unansweredAddresses = new ArrayDeque<>();

    private Request current = new Request(0, Kind.POLL);
    private long pollSendTimeNs;
    private @Nullable Long pauseEndNs;

    private enum Kind {
        POLL,
        UNPOLLED_ADDRESS,
        PREVIOUS_CONNECTION
    }

    private record Request(long sendTimeNs, Kind kind) {}

    void addUndatedRequest(long nowNs) {
        requests.add(new Request(nowNs, Kind.PREVIOUS_CONNECTION));
        unansweredAddresses.add(NO_ADDRESS);
    }

    /** Returns true if the outstanding poll's reply can have any age. */
    boolean isReplyUndated() {
        return current.kind() == Kind.PREVIOUS_CONNECTION;
    }

    void addInterrogation(int commonAddress, long nowNs) {
        if (requests.size() >= MAX_REQUEST_COUNT) {
            throw new InvalidInputException(
                    MAX_REQUEST_COUNT + " interrogations of common addresses without a poll are unanswered");
        }
        requests.add(new Request(nowNs, Kind.UNPOLLED_ADDRESS));
        unansweredAddresses.add(commonAddress);
    }

    /** Records a response that has {@code commonAddress}, which is therefore not answered with the polled one. */
    void removeInterrogations(int commonAddress) {
        while (unansweredAddresses.remove(commonAddress)) {
            requests.removeLast();
        }
    }

    void addPoll(long nowNs) {
        pollSendTimeNs = nowNs;
        pauseEndNs = null;
        requests.add(new Request(nowNs, Kind.POLL));
        current = requests.removeFirst();
    }

    /** Returns true if a reply that starts without an outstanding poll answers one of the requests. */
    boolean acceptSurplusReply() {
        unansweredAddresses.poll();
        return requests.poll() != null;
    }

    /** Returns the send time of the oldest request that the outstanding poll's reply can answer. */
    long getReplyTimeNs() {
        return current.sendTimeNs();
    }

    /** Records the end of a poll's reply, and returns true if the next poll must follow at once to keep the readings fresh. */
    boolean recordReply(long nowNs) {
        if (!requests.isEmpty() && current.kind() == Kind.POLL) {
            pauseEndNs = pollSendTimeNs + Math.max(MIN_PAUSE_NS, PAUSE_FACTOR * (nowNs - current.sendTimeNs()));
            return false;
        }
        return !requests.isEmpty();
    }

    /** Returns false while polls must pause. Call it only if none is outstanding. */
    boolean tryEndPause(long nowNs) {
        if (pauseEndNs == null) {
            return true;
        }
        if (nowNs - pauseEndNs < 0 && hasRequestBeforePause()) {
            return false;
        }
        while (hasRequestBeforePause()) {
            acceptSurplusReply();
        }
        pauseEndNs = null;
        return true;
    }

    private boolean hasRequestBeforePause() {
        return !requests.isEmpty() && requests.getFirst().sendTimeNs() - pollSendTimeNs <= 0;
    }
}
