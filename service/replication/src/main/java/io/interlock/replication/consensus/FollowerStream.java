package io.interlock.replication.consensus;

import io.interlock.replication.model.Entry;
import io.interlock.replication.model.EntryRange;
import io.interlock.replication.model.Operation;
import io.interlock.replication.peer.ConsensusMessage.Append;
import io.interlock.replication.peer.ConsensusMessage.AppendRejected;
import io.interlock.replication.peer.Peer;
import io.interlock.replication.peer.Ticks;
import io.interlock.replication.raft.MemoryLog;
import io.interlock.replication.raft.RaftCore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Sends the leader's log to one follower for the duration of one session. It probes until it finds where the logs
 * match, and then pipelines entries within a window. MicroRaft's sender steps back one entry in each round trip, keeps
 * one request in flight and does not limit its size.
 */
final class FollowerStream {
    private static final int MAX_REQUEST_BYTES = Operation.Data.MAX_FRAGMENT_BYTES;
    private static final int MAX_IN_FLIGHT_BYTES = 2 << 20;
    private static final int MAX_IN_FLIGHT_REQUESTS = 256;
    private static final int MAX_REPEATED_ENTRIES = 512;

    private record InFlightRequest(long lastIndex, int byteCount) {}

    private final Peer peer;
    private final RaftCore raft;
    private final MemoryLog log;
    private final Deque<InFlightRequest> inFlightRequests = new ArrayDeque<>();
    private int inFlightBytes;
    /** The index that the next request continues from. */
    private long sentIndex;

    private long acceptedIndex;
    private boolean isProbing;
    private long sentCommitIndex;
    private long sentReadRound;
    private int ticksSinceRequest = Ticks.HEARTBEAT_INTERVAL;
    private int snapshotDelayTicks;

    /** The last index of the retained entries that were sent, or {@code Long.MAX_VALUE} while some are being read. */
    private long retainedSentIndex;

    FollowerStream(Peer peer, RaftCore raft) {
        this.peer = peer;
        this.raft = raft;
        this.log = raft.getLog();
        this.sentIndex = Math.max(log.getBaseIndex(), estimateMatchIndex());
    }

    /**
     * A wrong estimate costs two round trips. The logs match up to the follower's commit index, so the stream starts
     * there, unless that would repeat many entries, as it would for a follower that has just restarted.
     */
    private long estimateMatchIndex() {
        long previousIndex = log.getLastIndex() - 1;
        long commitIndex = Math.min(previousIndex, peer.getState().commitIndex());
        return previousIndex - commitIndex <= MAX_REPEATED_ENTRIES ? commitIndex : previousIndex;
    }

    Peer getPeer() {
        return peer;
    }

    long getSentIndex() {
        return sentIndex;
    }

    long getAcceptedIndex() {
        return acceptedIndex;
    }

    void onTick(SnapshotTransfers snapshots) {
        ticksSinceRequest++;
        LogRetention retention = snapshots.getRetention();
        if (sentIndex >= log.getBaseIndex()) {
            snapshotDelayTicks = 0;
        } else if (retention != null) {
            sendRetainedEntries(retention);
        } else if (snapshots.getStoredIndex() >= log.getBaseIndex()
                && !peer.isSendingSnapshot()
                && --snapshotDelayTicks < 0) {
            snapshotDelayTicks = Ticks.SNAPSHOT_RETRY_INTERVAL;
            snapshots.sendSnapshot(peer);
        }
    }

    /** A log-only voter has no snapshot to send. It sends one file at a time, from where the logs are known to match. */
    private void sendRetainedEntries(LogRetention retention) {
        if (--snapshotDelayTicks >= 0 && acceptedIndex < retainedSentIndex) {
            return;
        }
        snapshotDelayTicks = Ticks.RETAINED_RETRY_INTERVAL;
        retainedSentIndex = Long.MAX_VALUE;
        int term = raft.getTerm();
        retention.loadEntriesAfter(Math.max(acceptedIndex, peer.getState().commitIndex()), range -> {
            retainedSentIndex = range.getLastPosition().index();
            for (EntryRange part : range.splitBySize(MAX_REQUEST_BYTES)) {
                long commitIndex = part.getLastPosition().index();
                peer.sendMessage(new Append(
                        term, part.previous().index(), part.previous().term(), commitIndex, 0, part.entries()));
            }
        });
    }

    void onAccepted(long lastIndex) {
        acceptedIndex = Math.max(acceptedIndex, lastIndex);
        sentIndex = isProbing ? acceptedIndex : Math.max(sentIndex, acceptedIndex);
        isProbing = false;
        while (!inFlightRequests.isEmpty() && inFlightRequests.getFirst().lastIndex() <= acceptedIndex) {
            inFlightBytes -= inFlightRequests.removeFirst().byteCount();
        }
    }

    void onRejected(AppendRejected rejected) {
        long possibleMatch = log.findPossibleMatch(rejected.hintIndex(), rejected.hintTerm());
        if (possibleMatch < sentIndex) {
            ticksSinceRequest = Ticks.HEARTBEAT_INTERVAL;
        }
        sentIndex = possibleMatch;
        isProbing = true;
        inFlightRequests.clear();
        inFlightBytes = 0;
    }

    /** Sends the entries that fit in the window, or an empty request if the follower needs one. */
    void sendPending() {
        boolean isStreaming = !isProbing && sentIndex >= log.getBaseIndex();
        while (isStreaming && sentIndex < log.getLastIndex() && hasWindow()) {
            sendNextEntries();
        }
        boolean hasNews = raft.getCommitIndex() > sentCommitIndex || raft.getReadRound() > sentReadRound;
        if (ticksSinceRequest >= Ticks.HEARTBEAT_INTERVAL || (isStreaming && hasNews && hasWindow())) {
            sendRequest(List.of());
        }
    }

    private boolean hasWindow() {
        return inFlightBytes < MAX_IN_FLIGHT_BYTES && inFlightRequests.size() < MAX_IN_FLIGHT_REQUESTS;
    }

    private void sendNextEntries() {
        List<Entry> entries = new ArrayList<>();
        int byteCount = 0;
        for (long index = sentIndex + 1; index <= log.getLastIndex() && byteCount < MAX_REQUEST_BYTES; index++) {
            entries.add(log.getEntry(index));
            byteCount += entries.getLast().estimateBytes();
        }
        sendRequest(entries);
        sentIndex += entries.size();
        inFlightRequests.addLast(new InFlightRequest(sentIndex, byteCount));
        inFlightBytes += byteCount;
    }

    /** A follower that needs a snapshot is probed at the base index, which it accepts once it has installed one. */
    private void sendRequest(List<Entry> entries) {
        long previousIndex = Math.max(sentIndex, log.getBaseIndex());
        sentCommitIndex = raft.getCommitIndex();
        sentReadRound = raft.getReadRound();
        ticksSinceRequest = 0;
        peer.sendMessage(new Append(
                raft.getTerm(), previousIndex, log.getTermAt(previousIndex), sentCommitIndex, sentReadRound, entries));
    }
}
