package io.interlock.core.state.supervision;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.storage.PagedIntSet;
import io.interlock.core.kernel.storage.PagedObjectArray;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.table.ModelMigration;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.Transaction;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The {@link PointHistory} of each point. */
final class PointHistoryTable {
    private final GridModel model;
    private final PagedObjectArray<PointHistory> histories;
    private final PagedIntSet trippedSwitches;

    /** Every point of {@code histories} must be in {@code model}. */
    static PointHistoryTable loadTable(GridModel model, List<PointHistory> histories) {
        PointHistoryTable table = new PointHistoryTable(
                model,
                new PagedObjectArray<>(model.getPoints().size()),
                new PagedIntSet(model.getPoints().size()));
        histories.forEach(history -> table.setHistory(model.getPoints().requireIndex(history.point()), history));
        return table;
    }

    private PointHistoryTable(GridModel model, PagedObjectArray<PointHistory> histories, PagedIntSet trippedSwitches) {
        this.trippedSwitches = trippedSwitches;
        this.model = model;
        this.histories = histories;
    }

    PointHistoryTable copy() {
        return new PointHistoryTable(model, histories.copy(), trippedSwitches.copy());
    }

    /**
     * Gives this table, which is the migration of {@code base}, the histories of {@code current}. Both have the previous model.
     * It omits the points that the update removes, and archives their last movements.
     */
    void migrateChanges(
            PointHistoryTable current,
            @Nullable PointHistoryTable base,
            NetworkTables next,
            ModelMigration migration,
            Transaction transaction) {
        IntSortedSet points = new IntRBTreeSet(migration.getChangedPoints());
        current.histories.forEachDifference(base == null ? null : base.histories, points::add);
        for (int point : points) {
            PointHistory history = current.histories.get(point);
            int nextPoint = migration.getNextPoint(point);
            int target = nextPoint != IdIndex.ABSENT ? nextPoint : migration.getUnmovedPoint(point);
            if (target != IdIndex.ABSENT) {
                histories.set(target, null);
                trippedSwitches.set(target, false);
            }
            if (history == null || !isStored(history)) {
                continue;
            }
            if (transaction.getFormatLevel() < ModelMigration.LOCATION_LEVEL) {
                if (nextPoint != IdIndex.ABSENT && next.stations().getReported(nextPoint) != Reading.NEVER_REPORTED) {
                    setHistory(nextPoint, history);
                }
            } else if (migration.isSameEquipment(point)) {
                setHistory(nextPoint, history);
            } else if (nextPoint != IdIndex.ABSENT) {
                // Its neighbors may only have been renamed, so it keeps its restrictions but not its release.
                setHistory(nextPoint, history.withReleasedBy(null));
            } else if (history.lastMovement() != null && migration.getUnmovedPoint(point) != IdIndex.ABSENT) {
                setHistory(
                        migration.getUnmovedPoint(point), history.applyKindChange(current.model.getSwitchKind(point)));
            } else {
                Optional.ofNullable(history.findUnarchivedMovement()).ifPresent(transaction::emitEvent);
            }
        }
    }

    List<PointHistory> getHistories() {
        List<PointHistory> stored = new ArrayList<>();
        histories.forEachNonBlank(point -> stored.add(getHistory(point)));
        stored.removeIf(history -> !isStored(history));
        return stored;
    }

    void forEachPoint(IntConsumer action) {
        histories.forEachNonBlank(action);
    }

    PointHistory getHistory(int point) {
        PointHistory history = histories.get(point);
        return history != null
                ? history
                : new PointHistory(model.getPoints().getId(point), null, null, null, 0, 0, 0, null, null);
    }

    void setHistory(int point, PointHistory history) {
        histories.set(point, history);
        trippedSwitches.set(
                point,
                model.isSwitch(point)
                        && history.releasedBy() == null
                        && OpenSwitches.hasTripped(model.getSwitchKind(point), history));
    }

    IntList listTrippedSwitches() {
        return trippedSwitches.listElements();
    }

    private static boolean isStored(PointHistory history) {
        return history.lastKnown() != null || history.lastMovement() != null || history.releasedBy() != null;
    }
}
