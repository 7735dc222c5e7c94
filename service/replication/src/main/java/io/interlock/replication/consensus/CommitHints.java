package io.interlock.replication.consensus;

import io.interlock.replication.model.LogPosition;
import io.interlock.replication.peer.Ticks;
import io.interlock.replication.raft.RaftCore;
import io.interlock.replication.storage.CommitHintFile;
import io.interlock.replication.storage.GroupCommitLog;
import io.interlock.replication.storage.StorageTask;
import java.util.function.Consumer;

/** Stores the commit index periodically, one write at a time. */
final class CommitHints {
    private final RaftCore raft;
    private final GroupCommitLog durableLog;
    private final CommitHintFile file;
    private final Consumer<StorageTask> background;
    private long savedIndex;
    private int remainingTicks = Ticks.COMMIT_HINT_INTERVAL;
    private volatile boolean isSaving;

    CommitHints(RaftCore raft, GroupCommitLog durableLog, CommitHintFile file, Consumer<StorageTask> background) {
        this.raft = raft;
        this.durableLog = durableLog;
        this.file = file;
        this.background = background;
    }

    /** Commits the restored log up to {@code index}, which a hint has named. */
    void restoreCommitIndex(long index) {
        if (index > raft.getCommitIndex()) {
            raft.commitEntries(index);
        }
        savedIndex = raft.getCommitIndex();
    }

    void onTick() {
        remainingTicks = Math.max(0, remainingTicks - 1);
        if (remainingTicks > 0 || isSaving || raft.getCommitIndex() <= savedIndex) {
            return;
        }
        remainingTicks = Ticks.COMMIT_HINT_INTERVAL;
        isSaving = true;
        savedIndex = raft.getCommitIndex();
        LogPosition position = new LogPosition(raft.getLog().getTermAt(savedIndex), savedIndex);
        long incarnation = durableLog.getHardState().incarnation();
        // An entry can be committed before this disk has it, and the next start would ignore such a hint.
        durableLog.runWhenDurable(() -> background.accept(() -> {
            file.savePosition(incarnation, position);
            isSaving = false;
        }));
    }
}
