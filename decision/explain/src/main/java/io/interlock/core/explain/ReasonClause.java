package io.interlock.core.explain;

import io.interlock.core.api.Reference;
import java.util.ArrayList;
import java.util.List;

/**
 * What a refusal says about its cause.
 *
 * @param condition the uncertainty on which {@code clause} depends, with its conjunction and a space, or ""
 * @param clause the violation
 * @param details further sentences, each with a leading space
 * @param references the equipment that {@code clause} and {@code details} name
 */
public record ReasonClause(String condition, String clause, String details, List<Reference> references) {
    public static ReasonClause of(String clause, Reference... references) {
        return of(clause, List.of(references));
    }

    static ReasonClause of(String clause, List<Reference> references) {
        return new ReasonClause("", clause, "", references);
    }

    ReasonClause withClause(String newClause) {
        return new ReasonClause(condition, newClause, details, references);
    }

    /** A note has any length, so it stays out of the leading sentence. */
    public ReasonClause withTag(List<String> owners, String note) {
        return withDetail(of("The tag belongs to " + String.join(", ", owners) + " (" + note + ")"));
    }

    ReasonClause withDetail(ReasonClause sentence) {
        return new ReasonClause(
                condition,
                clause,
                details + " " + sentence.clause + ".",
                joinReferences(references, sentence.references));
    }

    ReasonClause withCondition(ReasonClause cause, String conjunction) {
        return new ReasonClause(
                cause.clause + ", " + conjunction + " ", clause, details, joinReferences(cause.references, references));
    }

    static List<Reference> joinReferences(List<Reference> first, List<Reference> second) {
        if (second.isEmpty()) {
            return first;
        }
        List<Reference> joined = new ArrayList<>(first);
        for (Reference reference : second) {
            if (!joined.contains(reference)) {
                joined.add(reference);
            }
        }
        return List.copyOf(joined);
    }
}
