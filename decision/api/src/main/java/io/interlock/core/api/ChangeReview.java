package io.interlock.core.api;

import java.util.List;

/** What the approval of {@code change} would alter in the present state, with its consequences as sentences. */
public record ChangeReview(AdminChange change, List<Difference> differences, List<String> sideEffects) {
    /** One value that differs, as text. */
    public record Difference(String subject, String before, String after) {}
}
