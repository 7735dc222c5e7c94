package io.interlock.archive.audit;

import static java.util.Objects.requireNonNull;

import io.interlock.archive.Archive;
import io.interlock.archive.History;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.StateSnapshot;
import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.codec.BinaryCodec;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Rebuilds the state at each version of a {@link History}. After a gap it continues from the next checkpoint. */
public final class HistoryReplayer {
    /** Observes a replay. */
    public interface Visitor {
        /** Receives an entry with the state that it was decided on, and returns whether to continue. */
        boolean visitEntry(InterlockState predecessor, LogEntry entry);

        default void visitEffects(LogEntry entry, Effects effects) {}
    }

    private final ModelCache models;
    private final Visitor visitor;
    private InterlockState state;

    private HistoryReplayer(ModelCache models, InterlockState state, Visitor visitor) {
        this.models = models;
        this.state = state;
        this.visitor = visitor;
    }

    /** Replays from the last checkpoint at or before {@code networkVersion}, or else from the start. */
    public static void replayHistory(Archive archive, History history, long networkVersion, Visitor visitor) {
        ModelCache models = new ModelCache(archive.getModelStore()::loadModel);
        history.scanItems(networkVersion, new HistoryReplayer(models, new InterlockState(models), visitor)::replayItem);
    }

    /**
     * Returns the state at {@code networkVersion}, or an earlier one if the history lacks that version. It advances
     * {@code earlier} itself, unless that is null or a checkpoint is closer.
     */
    static InterlockState replayToVersion(
            History history, long networkVersion, ModelCache models, @Nullable InterlockState earlier) {
        boolean isResumed = earlier != null
                && earlier.getVersion() <= networkVersion
                && earlier.getVersion() >= history.findCheckpointVersion(networkVersion);
        HistoryReplayer replayer = new HistoryReplayer(
                models, isResumed ? requireNonNull(earlier) : new InterlockState(models), (predecessor, entry) -> true);
        Predicate<History.Item> step = item -> item.networkVersion() <= networkVersion
                && replayer.replayItem(item)
                && replayer.state.getVersion() == item.networkVersion();
        if (isResumed) {
            history.scanItemsAfter(replayer.state.getVersion(), step);
        } else {
            history.scanItems(networkVersion, step);
        }
        return replayer.state;
    }

    private boolean replayItem(History.Item item) {
        if (item.isCheckpoint()) {
            if (item.networkVersion() != state.getVersion()) {
                state = InterlockState.fromSnapshot(BinaryCodec.decode(item.bytes(), StateSnapshot.class), models);
            }
        } else if (item.networkVersion() == state.getVersion() + 1) {
            LogEntry entry = BinaryCodec.decode(item.bytes(), LogEntry.class);
            if (!visitor.visitEntry(state, entry)) {
                return false;
            }
            visitor.visitEffects(entry, state.applyEntry(entry, entry.term()));
        }
        return true;
    }
}
