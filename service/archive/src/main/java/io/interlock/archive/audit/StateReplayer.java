package io.interlock.archive.audit;

import static java.util.Objects.requireNonNull;

import io.interlock.archive.History;
import io.interlock.core.api.RejectedException;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.protocol.http.ReplayRange;
import java.lang.ref.SoftReference;
import java.time.Instant;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Rebuilds past states for queries, one at a time. It keeps the last, so that moving forward costs only the entries between. */
public final class StateReplayer {
    private final History history;
    private final ModelCache activeModels;

    /** A cache of its own, so that an old model never evicts one that the state thread needs. */
    private final ModelCache models;

    private SoftReference<@Nullable InterlockState> lastState = new SoftReference<>(null);
    private int truncationCount;

    /** {@code activeModels} spares the compilation of the models that it holds. */
    public StateReplayer(History history, ModelCache activeModels) {
        this.history = history;
        this.activeModels = activeModels;
        models = activeModels.createEmptyCopy();
    }

    public ReplayRange getRange() {
        ReplayRange.Moment first = history.findMomentFrom(0);
        ReplayRange.Moment last = history.findMomentUntil(History.MAX_VERSION);
        if (first == null || last == null) {
            throw createNotRetained("This replica has no history yet");
        }
        return new ReplayRange(first, last);
    }

    /** Returns the state that was current at {@code wallTimeMs}, or throws {@link RejectedException}. */
    public ReplayRange.Moment resolveTime(long wallTimeMs) {
        ReplayRange range = getRange();
        ReplayRange.Moment moment = history.findMomentAtTime(wallTimeMs, range);
        if (moment == null) {
            throw createNotRetained("This replica's history starts at " + formatMoment(range.first()));
        }
        ReplayRange.Moment next = history.findMomentFrom(moment.networkVersion() + 1);
        if (next != null && next.networkVersion() > moment.networkVersion() + 1) {
            throw createGap(moment, next);
        }
        return moment;
    }

    /** Returns {@code networkVersion} with its time, or throws {@link RejectedException}. */
    public ReplayRange.Moment resolveVersion(long networkVersion) {
        ReplayRange range = getRange();
        if (networkVersion > range.last().networkVersion()) {
            throw RejectedException.createInvalid("version is " + networkVersion + ", but the newest is "
                    + range.last().networkVersion());
        }
        ReplayRange.Moment next = requireNonNull(history.findMomentFrom(Math.max(0, networkVersion)));
        // An installed snapshot has no entry, but the next one was decided on it.
        if (next.networkVersion() == networkVersion
                || (networkVersion > 0 && history.findCheckpointVersion(networkVersion) == networkVersion)) {
            return new ReplayRange.Moment(networkVersion, next.wallTimeMs());
        }
        ReplayRange.Moment previous = history.findMomentUntil(Math.max(0, networkVersion));
        throw previous == null
                ? createNotRetained("This replica's history starts at " + formatMoment(next))
                : createGap(previous, next);
    }

    /** Runs {@code query}, which must neither apply entries to the state nor retain it, or throws {@link RejectedException}. */
    public synchronized <T> T queryState(long networkVersion, Function<InterlockState, T> query) {
        int currentTruncationCount = history.getTruncationCount();
        InterlockState earlier = truncationCount == currentTruncationCount ? lastState.get() : null;
        // A failure must not leave a state with half an entry.
        lastState.clear();
        models.addModelsOf(activeModels);
        InterlockState state = HistoryReplayer.replayToVersion(history, networkVersion, models, earlier);
        if (state.getVersion() != networkVersion || !state.isBootstrapped()) {
            throw createNotRetained("This replica's history lacks version " + networkVersion);
        }
        lastState = new SoftReference<>(state);
        truncationCount = currentTruncationCount;
        return query.apply(state);
    }

    private static RejectedException createGap(ReplayRange.Moment before, ReplayRange.Moment after) {
        return createNotRetained(
                "This replica's history has a gap from " + formatMoment(before) + " to " + formatMoment(after));
    }

    private static RejectedException createNotRetained(String cause) {
        return RejectedException.createMissing(cause + ". Another replica may have more.");
    }

    private static String formatMoment(ReplayRange.Moment moment) {
        return Instant.ofEpochMilli(moment.wallTimeMs()) + " (version " + moment.networkVersion() + ")";
    }
}
