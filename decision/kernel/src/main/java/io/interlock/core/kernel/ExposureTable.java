package io.interlock.core.kernel;

import static io.interlock.core.kernel.network.Feature.NONE;
import static io.interlock.core.model.Position.OPEN;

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
 * command can endanger through one exposure. A set of groups is a bit mask.
 */
final class ExposureTable {
    private static final int CLOSE = 0;
    private static final int OPEN = 1;
    private static final int OPENING = 2;

    private static final List<Group> GROUPS = new ArrayList<>();
    private static final long[] MASKS_BY_COMMAND_KIND = new long[3];
    private static final long[] MASKS_BY_CONDITION = new long[Condition.values().length];
    private static final List<Row> ROWS = Category.listAll().stream()
            .map(category -> new Row(
                    category, addGroups(category, CLOSE) | addGroups(category, OPEN) | addGroups(category, OPENING)))
            .toList();

    /** {@code exposure} is null for the rules that have no table of exposures. */
    private record Group(int commandKind, @Nullable Exposure exposure) {}

    record Row(Category category, long groupMask) {}

    /** The groups that often have no bounded region: what an open device disconnects can be anywhere in a silent area. */
    static final long INDEXED_GROUPS = GROUPS.stream()
            .filter(group ->
                    group.exposure == null || (group.commandKind != CLOSE && group.exposure.supplied() != NONE))
            .mapToLong(group -> 1L << GROUPS.indexOf(group))
            .sum();

    /** The groups with a category that {@link Category#countsTrips}. */
    static final long TRIP_GROUPS = ROWS.stream()
            .filter(row -> row.category.countsTrips())
            .mapToLong(Row::groupMask)
            .reduce(0, (one, other) -> one | other);

    private ExposureTable() {}

    static long getGroups(SwitchMovement command) {
        return MASKS_BY_COMMAND_KIND[command.isClose() ? CLOSE : command.isOpening() ? OPENING : OPEN];
    }

    /** Returns the groups in which some category counts under {@code condition}. */
    static long getGroups(Condition condition) {
        return MASKS_BY_CONDITION[condition.ordinal()];
    }

    /** {@code group} is a mask with one bit. */
    static @Nullable Exposure getExposure(long group) {
        return GROUPS.get(Long.numberOfTrailingZeros(group)).exposure;
    }

    /** Lists the rows of the rules that a permit for {@code command} can violate. */
    static List<Row> listRows(Command command, Phase phase, GridModel model) {
        SwitchMovement movement = SwitchMovement.of(model, command);
        return ROWS.stream()
                .filter(row -> row.category.phase() == phase && row.category.kind() == movement.kind())
                .filter(row -> row.category.isClose() == movement.isClose())
                .filter(row -> row.category.ignoresSensors()
                        == RuleCheck.ignoresSensors(row.category.rule(), command.synchronize()))
                .filter(row -> !Rules.getRule(row.category.rule())
                        .defineViolation(movement, RuleScope.of(model))
                        .isConstant(false))
                .toList();
    }

    private static long addGroups(Category category, int commandKind) {
        Condition condition = category.getCondition(commandKind == CLOSE, commandKind == OPENING);
        List<Exposure> exposures = condition == Condition.NEVER
                ? List.of()
                : commandKind == CLOSE ? Exposure.listForClose(category) : Exposure.listForOpen(category);
        long mask = 0;
        for (Exposure exposure : exposures == null ? Collections.<Exposure>singletonList(null) : exposures) {
            Group group = new Group(commandKind, exposure);
            if (!GROUPS.contains(group)) {
                GROUPS.add(group);
            }
            mask |= 1L << Objects.checkIndex(GROUPS.indexOf(group), Long.SIZE);
        }
        MASKS_BY_COMMAND_KIND[commandKind] |= mask;
        MASKS_BY_CONDITION[condition.ordinal()] |= mask;
        return mask;
    }
}
