package io.interlock.core.rules;

import java.util.ArrayList;
import java.util.List;

/**
 * What a refusal says about its cause.
 *
 * @param clause the part of the leading sentence between the command and the remedy
 * @param details further sentences, each with a leading space
 * @param references the equipment that {@code clause} and {@code details} name
 */
public record Finding(String clause, String details, List<Reference> references) {
    public static Finding of(String clause, Reference... references) {
        return new Finding(clause, "", List.of(references));
    }

    /** A note has any length, so it stays out of the leading sentence. */
    public Finding withTag(List<String> owners, String note) {
        return withDetail(of("The tag belongs to " + String.join(", ", owners) + " (" + note + ")"));
    }

    Finding withDetail(Finding sentence) {
        return new Finding(
                clause, details + " " + sentence.clause + ".", joinReferences(references, sentence.references));
    }

    Finding withCondition(Finding condition, String conjunction) {
        return new Finding(
                condition.clause + ", " + conjunction + " " + clause,
                details,
                joinReferences(condition.references, references));
    }

    static List<Reference> joinReferences(List<Reference> first, List<Reference> second) {
        List<Reference> joined = new ArrayList<>(first);
        for (Reference reference : second) {
            if (!joined.contains(reference)) {
                joined.add(reference);
            }
        }
        return List.copyOf(joined);
    }
}
