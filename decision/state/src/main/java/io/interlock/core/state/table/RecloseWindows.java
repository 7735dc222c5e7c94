package io.interlock.core.state.table;

import io.interlock.core.api.StationLink;
import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.SwitchKind;
import java.util.List;

/** The time after each reported trip in which the breaker may reclose by itself. It is timed like an operating window. */
public final class RecloseWindows {
    /** The first format level that has {@code autoRecloseMs}, and that keeps the trips since an overdue dispatch. */
    public static final int FORMAT_LEVEL = 5;

    /** Each end needs a log entry, so this bounds those of a storm. */
    private static final long END_RESOLUTION_MS = 100;

    private final VersionedTopology grid;

    /** Each end lacks {@link #extensionMs}, so that a new term extends all windows in constant time. */
    private final TimedTable<Window> windows;

    private long extensionMs;

    /** From {@code endLogTimeMs} on, a reclose of {@code breaker} would have been reported. */
    @SinceLevel(FORMAT_LEVEL)
    public record Window(String breaker, long endLogTimeMs) {}

    /** Creates a table with the {@code stored} windows. */
    RecloseWindows(VersionedTopology grid, List<Window> stored) {
        this(grid, new TimedTable<>(Window::breaker, Window::endLogTimeMs));
        stored.forEach(window ->
                storeWindow(grid.getModel().getPoints().requireIndex(window.breaker()), window.endLogTimeMs()));
    }

    private RecloseWindows(VersionedTopology grid, TimedTable<Window> windows) {
        this.grid = grid;
        this.windows = windows;
    }

    RecloseWindows copy(VersionedTopology gridCopy) {
        RecloseWindows copy = new RecloseWindows(gridCopy, windows.copy());
        copy.extensionMs = extensionMs;
        return copy;
    }

    /** Returns the windows whose id names a breaker of {@code next}. It sets the flags of the new points only. */
    RecloseWindows migrateWindows(VersionedTopology next, ModelMigration migration) {
        RecloseWindows table = copy(next);
        GridModel model = next.getModel();
        migration.getChangedPoints().forEach(previousPoint -> {
            String id = grid.getModel().getPoints().getId(previousPoint);
            int point = model.getPoints().findIndex(id);
            if (point == IdIndex.ABSENT || !model.isSwitch(point) || model.getSwitchKind(point) != SwitchKind.BREAKER) {
                table.windows.removeValue(id);
            }
        });
        migration
                .getNewPoints()
                .forEach(point -> next.getTopology()
                        .setReclosing(
                                point, table.windows.findValue(model.getPoints().getId(point)) != null));
        return table;
    }

    List<Window> getWindows() {
        return windows.getValues().stream()
                .map(window -> new Window(window.breaker(), window.endLogTimeMs() + extensionMs))
                .toList();
    }

    /** Records the trip of {@code breaker} in {@code transaction}. A breaker without {@code autoRecloseMs} gets no window. */
    public void startWindow(int breaker, Transaction transaction) {
        Integer autoRecloseMs = grid.getModel().getSwitch(breaker).autoRecloseMs();
        if (autoRecloseMs != null) {
            long durationMs = autoRecloseMs + StationLink.MAX_AGE_MS;
            long endMs = transaction.getLogTimeMs() + durationMs + durationMs / TrackedPermit.CLOCK_RATE_DIVISOR;
            storeWindow(breaker, Math.ceilDiv(endMs, END_RESOLUTION_MS) * END_RESOLUTION_MS);
        }
    }

    /** Keeps {@code unprovenMs} of log time from counting as real time. Must precede the timers of a term's first entry. */
    void extendWindows(long unprovenMs) {
        extensionMs += unprovenMs;
    }

    boolean isTimerDue(long logTimeMs) {
        return windows.isTimerDue(logTimeMs - extensionMs);
    }

    void fireTimers(Transaction transaction) {
        windows.fireTimers(transaction.getLogTimeMs() - extensionMs, window -> {
            windows.removeValue(window.breaker());
            grid.getTopology().setReclosing(grid.getModel().getPoints().requireIndex(window.breaker()), false);
        });
    }

    private void storeWindow(int breaker, long endLogTimeMs) {
        windows.putValue(new Window(grid.getModel().getPoints().getId(breaker), endLogTimeMs - extensionMs));
        grid.getTopology().setReclosing(breaker, true);
    }
}
