package io.interlock.core.state.supervision;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.storage.PagedObjectArray;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.table.ModelMigration;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The {@link PointHistory} of each point. */
final class PointHistoryTable {
    private final GridModel model;
    private final PagedObjectArray<PointHistory> histories;

    /** Every point of {@code histories} must be in {@code model}. */
    static PointHistoryTable loadTable(GridModel model, List<PointHistory> histories) {
        PointHistoryTable table = new PointHistoryTable(
                model, new PagedObjectArray<>(model.getPoints().size()));
        histories.forEach(history -> table.setHistory(model.getPoints().requireIndex(history.point()), history));
        return table;
    }

    private PointHistoryTable(GridModel model, PagedObjectArray<PointHistory> histories) {
        this.model = model;
        this.histories = histories;
    }

    PointHistoryTable copy() {
        return new PointHistoryTable(model, histories.copy());
    }

    /** Returns this table for the model of {@code next}, without the points that the update removed, whose last movements it archives. */
    PointHistoryTable migrateTable(NetworkTables next, ModelMigration migration, Transaction transaction) {
        PointHistoryTable table = loadTable(next.grid().getModel(), List.of());
        for (int point = 0; point < model.getPoints().size(); point++) {
            PointHistory history = histories.get(point);
            int nextPoint = migration.getNextPoint(point);
            if (history == null || !isStored(history)) {
                continue;
            }
            if (transaction.getFormatLevel() < ModelMigration.LOCATION_LEVEL) {
                if (nextPoint != IdIndex.ABSENT && next.stations().getReported(nextPoint) != Reading.NEVER_REPORTED) {
                    table.setHistory(nextPoint, history);
                }
            } else if (migration.isSameEquipment(point)) {
                table.setHistory(nextPoint, history);
            } else if (nextPoint != IdIndex.ABSENT) {
                // Its neighbors may only have been renamed, so it keeps its restrictions but not its release.
                table.setHistory(nextPoint, history.withReleasedBy(null));
            } else if (history.lastMovement() != null && migration.getUnmovedPoint(point) != IdIndex.ABSENT) {
                table.setHistory(migration.getUnmovedPoint(point), history.applyKindChange(model.getSwitchKind(point)));
            } else {
                Optional.ofNullable(history.findUnarchivedMovement()).ifPresent(transaction::emitEvent);
            }
        }
        return table;
    }

    List<PointHistory> getHistories() {
        List<PointHistory> stored = new ArrayList<>();
        histories.forEachNonBlank(point -> stored.add(getHistory(point)));
        stored.removeIf(history -> !isStored(history));
        return stored;
    }

    boolean hasHistory(int point) {
        return histories.get(point) != null;
    }

    PointHistory getHistory(int point) {
        PointHistory history = histories.get(point);
        return history != null
                ? history
                : new PointHistory(model.getPoints().getId(point), null, null, null, 0, 0, 0, null, null);
    }

    void setHistory(int point, PointHistory history) {
        histories.set(point, history);
    }

    private static boolean isStored(PointHistory history) {
        return history.lastKnown() != null || history.lastMovement() != null || history.releasedBy() != null;
    }
}
