package io.interlock.replication.consensus;

import io.interlock.replication.model.Hints;
import io.interlock.replication.model.LogPosition;
import io.interlock.replication.model.MemberLocation;
import io.interlock.replication.peer.Ticks;
import io.interlock.replication.raft.RaftCore;
import io.interlock.replication.storage.GroupCommitLog;
import io.interlock.replication.storage.HintFile;
import io.interlock.replication.storage.StorageTask;
import java.util.List;
import java.util.function.Consumer;

/** Stores the commit index periodically, and the locations of members when they change, one write at a time. */
final class HintWriter {
    private final RaftCore raft;
    private final GroupCommitLog durableLog;
    private final HintFile file;
    private final Consumer<StorageTask> background;
    private Hints savedHints = Hints.NONE;
    private int remainingTicks = Ticks.COMMIT_HINT_INTERVAL;
    private volatile boolean isSaving;

    HintWriter(RaftCore raft, GroupCommitLog durableLog, HintFile file, Consumer<StorageTask> background) {
        this.raft = raft;
        this.durableLog = durableLog;
        this.file = file;
        this.background = background;
    }

    void onTick(List<MemberLocation> locations) {
        remainingTicks = Math.max(0, remainingTicks - 1);
        long index = raft.getCommitIndex();
        boolean isIndexDue =
                remainingTicks == 0 && index > savedHints.committedPosition().index();
        if (isSaving || (!isIndexDue && locations.equals(savedHints.locations()))) {
            return;
        }
        remainingTicks = Ticks.COMMIT_HINT_INTERVAL;
        isSaving = true;
        Hints hints = new Hints(new LogPosition(raft.getLog().getTermAt(index), index), locations);
        savedHints = hints;
        long incarnation = durableLog.getHardState().incarnation();
        // An entry can be committed before this disk has it, and the next start would ignore such a position.
        durableLog.runWhenDurable(() -> background.accept(() -> {
            file.saveHints(incarnation, hints);
            isSaving = false;
        }));
    }
}
