package io.interlock.faultharness.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** The number of checked cases and the violations of each promise. Thread-safe. */
public final class Report {
    private static final int MAX_PRINTED_VIOLATIONS = 10;

    private final Map<Promise, Long> caseCounts = new EnumMap<>(Promise.class);
    private final Map<Promise, List<String>> violations = new EnumMap<>(Promise.class);
    private final List<String> notes = new ArrayList<>();

    /** Counts one case of {@code promise}, which is a violation unless {@code isKept}. */
    synchronized void addCase(Promise promise, boolean isKept, Supplier<String> violation) {
        caseCounts.merge(promise, 1L, Long::sum);
        if (!isKept) {
            violations.computeIfAbsent(promise, key -> new ArrayList<>()).add(violation.get());
        }
    }

    synchronized void addNote(String note) {
        notes.add(note);
    }

    public synchronized Set<Promise> getViolatedPromises() {
        return Set.copyOf(violations.keySet());
    }

    public synchronized long getCaseCount(Promise promise) {
        return caseCounts.getOrDefault(promise, 0L);
    }

    public synchronized String formatText() {
        List<String> lines = new ArrayList<>(notes);
        lines.add("%n%-24s %10s %10s".formatted("Promise", "Cases", "Violations"));
        for (Promise promise : Promise.values()) {
            lines.add("%-24s %10d %10s"
                    .formatted(
                            promise,
                            getCaseCount(promise),
                            getCaseCount(promise) == 0
                                    ? "untested"
                                    : violations
                                            .getOrDefault(promise, List.of())
                                            .size()));
        }
        violations.forEach((promise, messages) -> messages.stream()
                .limit(MAX_PRINTED_VIOLATIONS)
                .forEach(message -> lines.add(promise + ": " + message)));
        lines.add(violations.isEmpty() ? "PASSED" : "FAILED");
        return String.join("\n", lines);
    }
}
