package io.interlock.core.state.supervision;

import io.interlock.core.api.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.table.ModelMigration;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.Transaction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The {@link PointHistory} of each point. Copies share its pages until they change, so a copy costs microseconds. */
final class PointHistoryTable {
    private static final int PAGE_SIZE = 256;
    private static final @Nullable PointHistory[] EMPTY_PAGE = new PointHistory[PAGE_SIZE];

    private final GridModel model;
    private final List<@Nullable PointHistory[]> pages;
    private final BitSet ownedPages = new BitSet();

    /** Every point of {@code histories} must be in {@code model}. */
    static PointHistoryTable loadTable(GridModel model, List<PointHistory> histories) {
        PointHistoryTable table = new PointHistoryTable(model, new ArrayList<>());
        while (table.pages.size() * PAGE_SIZE < model.getPoints().size()) {
            table.pages.add(EMPTY_PAGE);
        }
        histories.forEach(history -> table.setHistory(model.getPoints().requireIndex(history.point()), history));
        return table;
    }

    private PointHistoryTable(GridModel model, List<@Nullable PointHistory[]> pages) {
        this.model = model;
        this.pages = pages;
    }

    PointHistoryTable copy() {
        ownedPages.clear();
        return new PointHistoryTable(model, new ArrayList<>(pages));
    }

    /** Returns this table for the model of {@code next}, without the points that the update removed, whose last movements it archives. */
    PointHistoryTable migrateTable(NetworkTables next, ModelMigration migration, Transaction transaction) {
        PointHistoryTable table = loadTable(next.grid().getModel(), List.of());
        for (int point = 0; point < model.getPoints().size(); point++) {
            PointHistory history = pages.get(point / PAGE_SIZE)[point % PAGE_SIZE];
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
        List<PointHistory> histories = new ArrayList<>();
        for (@Nullable PointHistory[] page : pages) {
            for (PointHistory history : page) {
                if (history != null && isStored(history)) {
                    histories.add(history);
                }
            }
        }
        return histories;
    }

    boolean hasHistory(int point) {
        return pages.get(point / PAGE_SIZE)[point % PAGE_SIZE] != null;
    }

    PointHistory getHistory(int point) {
        PointHistory history = pages.get(point / PAGE_SIZE)[point % PAGE_SIZE];
        return history != null
                ? history
                : new PointHistory(model.getPoints().getId(point), null, null, null, 0, 0, 0, null, null);
    }

    void setHistory(int point, PointHistory history) {
        int page = point / PAGE_SIZE;
        if (!ownedPages.get(page)) {
            ownedPages.set(page);
            pages.set(page, pages.get(page).clone());
        }
        pages.get(page)[point % PAGE_SIZE] = history;
    }

    private static boolean isStored(PointHistory history) {
        return history.lastKnown() != null || history.lastMovement() != null || history.releasedBy() != null;
    }
}
