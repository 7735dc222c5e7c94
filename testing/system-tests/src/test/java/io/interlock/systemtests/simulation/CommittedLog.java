package io.interlock.systemtests.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Event;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.Resource;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.ModelCodec;
import io.interlock.replica.commit.ReplicaSnapshot;
import io.interlock.replica.simulation.LogObserver;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles the one committed log from what all replicas learn, checks that they agree, and feeds the checkers. */
public final class CommittedLog implements LogObserver {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommittedLog.class);

    private final SimulatedWorld world;
    private final List<PromiseChecker> checkers;
    private final Map<EntryId, Long> decisionTimesNs = new HashMap<>();
    private final TreeMap<Long, LogEntry> entryByPredecessor = new TreeMap<>();
    private final Map<String, Receipt> receiptByRequestId = new LinkedHashMap<>();
    private final List<Event> events = new ArrayList<>();
    private InterlockState state;

    private record EntryId(long term, long predecessorVersion) {
        EntryId(LogEntry entry) {
            this(entry.term(), entry.predecessorVersion());
        }
    }

    public CommittedLog(SimulatedWorld world, byte[] initialSnapshot, List<PromiseChecker> checkers) {
        this.world = world;
        this.checkers = checkers;
        rewindToSnapshot(initialSnapshot);
    }

    void rewindToSnapshot(byte[] snapshot) {
        state = BinaryCodec.decode(snapshot, ReplicaSnapshot.class)
                .restoreState(new ModelCache(ModelCodec::decodeModel));
        entryByPredecessor.clear();
    }

    public InterlockState getState() {
        return state;
    }

    Collection<LogEntry> getEntries() {
        return entryByPredecessor.values();
    }

    Collection<Receipt> getReceipts() {
        return receiptByRequestId.values();
    }

    Receipt findReceipt(String requestId) {
        return receiptByRequestId.get(requestId);
    }

    public <T extends Resource> List<T> listChanges(Class<T> type) {
        return events.stream()
                .map(Event::resource)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    @Override
    public void onAppend(String replicaId, LogEntry entry) {
        decisionTimesNs.put(new EntryId(entry), world.getTimeNs());
    }

    @Override
    public void onCommit(String replicaId, LogEntry entry) {
        LogEntry known = entryByPredecessor.putIfAbsent(entry.predecessorVersion(), entry);
        runCheck(() -> {
            if (known == null) {
                applyEntry(entry);
            } else {
                assertThat(entry).as("the entry that %s committed", replicaId).isEqualTo(known);
            }
        });
    }

    /** Reports a failure of {@code check} from outside any process, where production code cannot catch it. */
    void runCheck(Runnable check) {
        try {
            check.run();
        } catch (AssertionError | RuntimeException e) {
            world.schedule(0, () -> {
                throw e;
            });
        }
    }

    private void applyEntry(LogEntry entry) {
        assertThat(entry.predecessorVersion()).isEqualTo(state.getVersion());
        assertThat(entry.logTimeMs()).isGreaterThanOrEqualTo(state.getLogTimeMs());
        if (entry.content() instanceof EntryContent.Answer answer) {
            Receipt receipt = answer.receipt();
            LOGGER.info("{} ms: {}", NANOSECONDS.toMillis(world.getTimeNs()), receipt.reply());
            assertThat(receiptByRequestId.put(receipt.submission().request().requestId(), receipt))
                    .as("an earlier entry for %s", receipt.submission())
                    .isNull();
            checkers.forEach(
                    checker -> checker.checkReply(state, receipt.reply(), decisionTimesNs.get(new EntryId(entry))));
        }
        events.addAll(state.applyEntry(entry, entry.term()).events());
    }
}
