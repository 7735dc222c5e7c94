package io.interlock.core.analysis.modelreview;

import static java.util.Objects.requireNonNull;

import io.interlock.core.model.GridModel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The differences between two models, matched by id.
 *
 * @param changeCount the number of changes, including any that {@link #limitEntries} omitted
 * @param findingCount the number of findings, including any that {@link #limitEntries} omitted
 * @param findings the changes that affect safety or operation, most hazardous first, then new validation findings
 */
public record ModelDiff(
        int changeCount, int findingCount, List<Change> changes, List<Finding> findings, PowerChanges powerChanges) {
    /**
     * The loads and sources in which only the value of {@code activePowerMw} differs, which {@code changes} omits, because each export has another
     * operating state. One whose power doubles, halves or changes its sign is listed anyway, unless that is by less than 1 MW.
     *
     * @param beforeMw the total power of the loads among them
     */
    public record PowerChanges(int count, double beforeMw, double afterMw) {
        public String describe() {
            return String.format(
                    Locale.ROOT,
                    "%d further loads and sources change only their activePowerMw, the loads in total from %.1f to %.1f MW.",
                    count,
                    beforeMw,
                    afterMw);
        }
    }

    /** How an element differs. */
    public enum Kind {
        ADDED,
        REMOVED,
        CHANGED
    }

    /** One element that differs. Only a CHANGED element has {@code fields}. */
    public record Change(Kind kind, String elementType, String id, List<FieldChange> fields) {}

    /** One field of the model file that differs. Null means that the field is absent. */
    public record FieldChange(
            String field, @Nullable String before, @Nullable String after) {}

    /** Reviews both models, so it must not run on a thread that decides commands. */
    public static ModelDiff compareModels(GridModel before, GridModel after) {
        Map<Boolean, List<Change>> changesByRoutine =
                ElementComparator.findChanges(before.getDefinition(), after.getDefinition()).stream()
                        .collect(Collectors.partitioningBy(ModelDiff::isRoutinePowerChange));
        List<Change> changes = requireNonNull(changesByRoutine.get(false));
        List<Change> routine = requireNonNull(changesByRoutine.get(true));
        List<Change> loads = routine.stream()
                .filter(change -> change.elementType().equals("load"))
                .toList();
        List<Finding> findings = new ArrayList<>(ChangeReviewer.reviewChanges(before, after));
        Set<Finding> oldFindings = new HashSet<>(ModelReview.reviewModel(before).findings());
        ModelReview.reviewModel(after).findings().stream()
                .filter(finding -> !oldFindings.contains(finding))
                .forEach(findings::add);
        return new ModelDiff(
                changes.size(),
                findings.size(),
                changes,
                List.copyOf(findings),
                new PowerChanges(
                        routine.size(),
                        loads.stream()
                                .mapToDouble(load ->
                                        parsePowerMw(load.fields().getFirst().before()))
                                .sum(),
                        loads.stream()
                                .mapToDouble(load ->
                                        parsePowerMw(load.fields().getFirst().after()))
                                .sum()));
    }

    private static boolean isRoutinePowerChange(Change change) {
        if (change.fields().size() != 1 || !change.fields().getFirst().field().equals("activePowerMw")) {
            return false;
        }
        double beforeMw = parsePowerMw(change.fields().getFirst().before());
        double afterMw = parsePowerMw(change.fields().getFirst().after());
        return Math.abs(afterMw - beforeMw) < 1 || (afterMw / beforeMw > 0.5 && afterMw / beforeMw < 2);
    }

    private static double parsePowerMw(@Nullable String text) {
        return text == null ? Double.NaN : Double.parseDouble(text);
    }

    /** Returns a copy with at most {@code maxCount} changes and as many findings. */
    public ModelDiff limitEntries(int maxCount) {
        return new ModelDiff(
                changeCount,
                findingCount,
                changes.stream().limit(maxCount).toList(),
                findings.stream().limit(maxCount).toList(),
                powerChanges);
    }
}
