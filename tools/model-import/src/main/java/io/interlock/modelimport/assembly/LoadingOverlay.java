package io.interlock.modelimport.assembly;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.BranchEnd;
import io.interlock.modelimport.overlay.OverlayRow;
import io.interlock.modelimport.overlay.Setting;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replaces the reactances, ratings, powers and priorities of an export by those of the overlay. */
final class LoadingOverlay {
    private final SourceNetwork network;

    LoadingOverlay(SourceNetwork network) {
        this.network = network;
    }

    @Nullable
    Double correctValue(Setting setting, Equipment item, @Nullable Double exportedValue) {
        OverlayRow row = network.findRow(setting, item).orElse(null);
        return row == null ? exportedValue : row.findNumber();
    }

    @Nullable
    Integer findPriority(Equipment item) {
        Double priority = correctValue(Setting.PRIORITY, item, null);
        return priority == null ? null : priority.intValue();
    }

    /** For more than two nodes, {@code stations} has the station of each. */
    Branch correctBranch(Equipment item, Branch branch, List<String> stations) {
        if (branch.nodes().size() == 2) {
            return new Branch(
                    branch.id(),
                    branch.name(),
                    branch.nodes(),
                    correctBranchValue(Setting.REACTANCE_OHM, item, branch.reactanceOhm()),
                    correctBranchValue(Setting.RATING_MW, item, branch.ratingMw()),
                    null);
        }
        List<BranchEnd> legs = new ArrayList<>();
        for (int end = 0; end < stations.size(); end++) {
            BranchEnd leg = branch.ends() == null
                    ? new BranchEnd(null, null)
                    : branch.ends().get(end);
            legs.add(new BranchEnd(
                    correctLegValue(Setting.REACTANCE_OHM, item, stations, end, leg.reactanceOhm()),
                    correctLegValue(Setting.RATING_MW, item, stations, end, leg.ratingMw())));
        }
        boolean hasValue = legs.stream().anyMatch(leg -> leg.reactanceOhm() != null || leg.ratingMw() != null);
        return new Branch(branch.id(), branch.name(), branch.nodes(), null, null, hasValue ? legs : null);
    }

    private @Nullable Double correctBranchValue(Setting setting, Equipment item, @Nullable Double exportedValue) {
        for (OverlayRow row : network.findRows(setting, item)) {
            if (!row.terminal().isEmpty()) {
                throw new InvalidInputException(
                        row.getLabel() + ": '" + item.id() + "' has two ends and one value, so leave terminal empty");
            }
        }
        return correctValue(setting, item, exportedValue);
    }

    private @Nullable Double correctLegValue(
            Setting setting, Equipment item, List<String> stations, int end, @Nullable Double exportedValue) {
        OverlayRow match = null;
        for (OverlayRow row : network.findRows(setting, item)) {
            if (stations.size() < row.getTerminalNumber()
                    || (row.getTerminalNumber() == 0
                            && !row.terminal().isEmpty()
                            && !stations.contains(row.terminal()))) {
                throw new InvalidInputException(row.getLabel() + ": terminal is '" + row.terminal()
                        + "', but those of '" + item.id() + "' are at " + stations);
            }
            if (row.matchesTerminal(end, stations.get(end))) {
                match = match == null ? row : match;
                row.requireSameValue(match, item.id());
            }
        }
        return match == null ? exportedValue : match.findNumber();
    }
}
