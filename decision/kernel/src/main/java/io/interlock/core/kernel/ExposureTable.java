package io.interlock.core.kernel;

import static io.interlock.core.kernel.network.Feature.NONE;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.Category.Condition;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.kernel.rules.RuleScope;
import io.interlock.core.kernel.rules.Rules;
import io.interlock.core.model.GridModel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Joins the tables of {@link Category} and {@link Exposure}. A <em>group</em> consists of the categories that one kind of
 * command can endanger through one exposure. A set of groups is a bit mask. A check has one command and one model, so closes and
 * other commands have separate tables of 64 groups each, and so have models with grid-following sources. Immutable.
 */
final class ExposureTable {
    private static final int CLOSE = 0;
    private static final int OPEN = 1;
    private static final int OPENING = 2;

    private static final List<ExposureTable> TABLES = List.of(
            new ExposureTable(false, false),
            new ExposureTable(true, false),
            new ExposureTable(false, true),
            new ExposureTable(true, true));

    /** The groups that often have no bounded region: what an open device disconnects can be anywhere in a silent area. */
    final long indexedGroups;

    /** The groups with a category that {@link Category#countsTrips}. */
    final long tripGroups;

    /** Distinguishes the two tables of one model. */
    final boolean isForCloses;

    private final boolean hasFollowingSources;

    /** The first is the only indexed group of closes. Every table has it, so the one for other commands has all indexed groups. */
    private final List<Group> groups = new ArrayList<>(List.of(new Group(CLOSE, null)));

    private final long[] masksByCommandKind = new long[3];
    private final long[] masksByCondition = new long[Condition.values().length];
    private final List<Row> rows;

    /** {@code exposure} is null for the rules that have no table of exposures. */
    private record Group(int commandKind, @Nullable Exposure exposure) {}

    record Row(Category category, long groupMask) {}

    private ExposureTable(boolean isForCloses, boolean hasFollowingSources) {
        this.isForCloses = isForCloses;
        this.hasFollowingSources = hasFollowingSources;
        rows = Category.listAll().stream()
                .filter(category -> hasFollowingSources || category.rule() != ReasonCode.UNPROVEN_ISLAND)
                .map(category -> new Row(
                        category,
                        addGroups(category, CLOSE) | addGroups(category, OPEN) | addGroups(category, OPENING)))
                .toList();
        indexedGroups = groups.stream()
                .filter(group ->
                        group.exposure == null || (group.commandKind != CLOSE && group.exposure.supplied() != NONE))
                .mapToLong(group -> 1L << groups.indexOf(group))
                .sum();
        tripGroups = rows.stream()
                .filter(row -> row.category.countsTrips())
                .mapToLong(Row::groupMask)
                .reduce(0, (one, other) -> one | other);
    }

    static ExposureTable of(GridModel model, boolean isForCloses) {
        return TABLES.get((model.hasFollowingSources() ? 2 : 0) + (isForCloses ? 1 : 0));
    }

    /** {@code command} must be one that this table is for. */
    long getGroups(SwitchMovement command) {
        return masksByCommandKind[command.isClose() ? CLOSE : command.isOpening() ? OPENING : OPEN];
    }

    /** Returns the groups in which some category counts under {@code condition}. */
    long getGroups(Condition condition) {
        return masksByCondition[condition.ordinal()];
    }

    /** {@code group} is a mask with one bit. */
    @Nullable
    Exposure getExposure(long group) {
        return groups.get(Long.numberOfTrailingZeros(group)).exposure;
    }

    /** Lists the rows of the rules that a permit for {@code command} can violate. */
    List<Row> listRows(Command command, Phase phase, GridModel model) {
        SwitchMovement movement = SwitchMovement.of(model, command);
        return rows.stream()
                .filter(row -> row.category.phase() == phase && row.category.kind() == movement.kind())
                .filter(row -> row.category.isClose() == movement.isClose())
                .filter(row -> row.category.ignoresSensors()
                        == RuleCheck.ignoresSensors(row.category.rule(), command.synchronize()))
                .filter(row -> !Rules.getRule(row.category.rule())
                        .defineViolation(movement, RuleScope.of(model))
                        .isConstant(false))
                .toList();
    }

    private long addGroups(Category category, int commandKind) {
        Condition condition = category.getCondition(commandKind == CLOSE, commandKind == OPENING);
        List<Exposure> exposures = condition == Condition.NEVER
                ? List.of()
                : commandKind == CLOSE ? Exposure.listForClose(category) : Exposure.listForOpen(category);
        long mask = 0;
        for (Exposure exposure : exposures == null ? Collections.<Exposure>singletonList(null) : exposures) {
            Group group = new Group(
                    commandKind, exposure != null && hasFollowingSources ? exposure.addFollowingSources() : exposure);
            if (!groups.contains(group) && isForCloses == (commandKind == CLOSE)) {
                groups.add(group);
            }
            mask |= groups.contains(group) ? 1L << Objects.checkIndex(groups.indexOf(group), Long.SIZE) : 0;
        }
        masksByCommandKind[commandKind] |= mask;
        masksByCondition[condition.ordinal()] |= mask;
        return mask;
    }
}
