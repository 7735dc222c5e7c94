package io.interlock.core.analysis.modelreview;

import io.interlock.core.model.GridModel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The differences between two models, matched by id.
 *
 * @param changeCount the number of changes, including any that {@link #limitEntries} omitted
 * @param findingCount the number of findings, including any that {@link #limitEntries} omitted
 * @param findings the changes that affect safety or operation, most hazardous first, then new validation findings
 */
public record ModelDiff(int changeCount, int findingCount, List<Change> changes, List<Finding> findings) {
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
        List<Change> changes = ElementComparator.findChanges(before.getDefinition(), after.getDefinition());
        List<Finding> findings = new ArrayList<>(ChangeReviewer.reviewChanges(before, after));
        Set<Finding> oldFindings = new HashSet<>(ModelReview.reviewModel(before).findings());
        ModelReview.reviewModel(after).findings().stream()
                .filter(finding -> !oldFindings.contains(finding))
                .forEach(findings::add);
        return new ModelDiff(changes.size(), findings.size(), changes, List.copyOf(findings));
    }

    /** Returns a copy with at most {@code maxCount} changes and as many findings. */
    public ModelDiff limitEntries(int maxCount) {
        return new ModelDiff(
                changeCount,
                findingCount,
                changes.stream().limit(maxCount).toList(),
                findings.stream().limit(maxCount).toList());
    }
}
