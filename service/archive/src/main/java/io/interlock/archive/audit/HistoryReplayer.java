package io.interlock.archive.audit;

import io.interlock.archive.History;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.StateSnapshot;
import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.ModelCodec;

/** Rebuilds the state at each version of a {@link History}. After a gap it continues from the next checkpoint. */
public final class HistoryReplayer {
    /** Observes a replay. */
    public interface Visitor {
        /** Receives an entry with the state that it was decided on, and returns whether to continue. */
        boolean visitEntry(InterlockState predecessor, LogEntry entry);

        default void visitEffects(LogEntry entry, Effects effects) {}
    }

    private final ModelCache models = new ModelCache(ModelCodec::decodeModel);
    private final Visitor visitor;
    private InterlockState state = new InterlockState(models);

    private HistoryReplayer(Visitor visitor) {
        this.visitor = visitor;
    }

    /** Replays from the last checkpoint at or before {@code networkVersion}, or else from the start. */
    public static void replayHistory(History history, long networkVersion, Visitor visitor) {
        history.scanItems(networkVersion, new HistoryReplayer(visitor)::replayItem);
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
