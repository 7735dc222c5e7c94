package io.interlock.archive;

import io.interlock.archive.store.MemoryStore;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.decider.TestInterlock;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.StateSnapshot;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.ModelCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Twelve permits, ten minutes apart: alice opens A.Q0 and bob opens B.Q0 in turn, and each permit expires. */
final class ArchivedRun {
    final List<Decision> decisions = new ArrayList<>();
    final List<ArchiveEntry> entries = new ArrayList<>();
    final History history;
    final Map<Long, StateSnapshot> snapshotsByVersion = new TreeMap<>();

    ArchivedRun(Duration retention) {
        history = new History(new MemoryStore(), retention, Long.MAX_VALUE);
        ModelDefinition model = new TestNetworkBuilder()
                .addBreaker("A.Q0", "A.1", "A.2", Position.CLOSED)
                .selectStation("B")
                .addBreaker("B.Q0", "B.1", "B.2", Position.CLOSED)
                .buildDefinition();
        TestInterlock interlock = new TestInterlock(model);
        for (int index = 0; index < 12; index++) {
            Request command = new Request.Command(
                    "=request" + index, index % 2 == 0 ? "A.Q0" : "B.Q0", Action.OPEN, false, null, false);
            decisions.add((Decision) interlock
                    .getDecider()
                    .decideRequest(new Submission(index % 2 == 0 ? "alice" : "bob", command))
                    .reply());
            interlock.advanceTime(Duration.ofMinutes(10).toMillis());
        }
        InterlockState state = new InterlockState(new ModelCache(ModelCodec::decodeModel));
        for (LogEntry entry : interlock.getEntries()) {
            EntryContent content = entry.content() instanceof EntryContent.Bootstrap bootstrap
                    ? new EntryContent.Bootstrap(
                            bootstrap.incarnation(),
                            ModelCodec.encodeModel(model),
                            bootstrap.rules(),
                            bootstrap.accounts())
                    : entry.content();
            recordEntry(
                    state,
                    new LogEntry(
                            entry.term(), entry.predecessorVersion(), entry.logTimeMs(), entry.wallTimeMs(), content));
        }
    }

    private void recordEntry(InterlockState state, LogEntry entry) {
        ArchiveEntry archived = ArchiveEntry.create(entry, state.applyEntry(entry, entry.term()));
        history.append(List.of(History.Item.ofEntry(state.getVersion(), BinaryCodec.encode(entry))));
        if (state.getVersion() % 97 == 0 || archived != null) {
            snapshotsByVersion.put(state.getVersion(), state.createSnapshot());
        }
        if (archived != null) {
            entries.add(archived);
            history.offerCheckpoint(
                    state.getVersion(), state.getLogTimeMs(), BinaryCodec.encode(state.createSnapshot()));
        }
    }

    static Archive createArchive(List<ArchiveEntry> entries) {
        Archive archive = new Archive(new MemoryStore());
        archive.append(entries);
        return archive;
    }
}
