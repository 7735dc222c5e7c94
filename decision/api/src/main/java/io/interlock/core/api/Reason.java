package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One cause of a refusal.
 *
 * @param path the equipment from the commanded device to the source, load or earth that causes the violation; for BRANCH_OVERLOAD, the overloaded branches
 * @param unknownDevices the points whose unknown readings matter to the violation
 * @param conflict the other permit, for PERMIT_CONFLICT and DEVICE_RESERVED or if the violation needs its movement
 * @param loads the ids of all loads that the violation concerns, in model order
 * @param dependsOnUnknown whether a value of the unknown readings could remove the violation; if so, no override applies
 * @param undecided whether a search reached its work limit, so that the refusal may be needless
 * @param remainingWaitMs for an opening, the longest time for which dispatched commands can still block it; for a command that
 *     is pending after the end of its permit, the rest of its operating window
 * @param references the equipment that {@code message} names
 */
public record Reason(
        ReasonCode code,
        RuleMode mode,
        Certainty certainty,
        String message,
        List<PathElement> path,
        List<UnknownDevice> unknownDevices,
        @Nullable Conflict conflict,
        List<String> loads,
        boolean dependsOnUnknown,
        @SinceLevel(value = 2, omittable = true) boolean undecided,
        @SinceLevel(value = 2, omittable = true) @Nullable Long remainingWaitMs,
        @SinceLevel(value = 3, omittable = true) List<Reference> references) {

    /** Returns a locked, certain reason without topological detail. */
    public static Reason of(ReasonCode code, String message) {
        return of(code, Certainty.CERTAIN, message, List.of(), null);
    }

    /** Returns a locked reason without topological detail. */
    public static Reason of(
            ReasonCode code,
            Certainty certainty,
            String message,
            List<Reference> references,
            @Nullable Conflict conflict) {
        return new Reason(
                code,
                RuleMode.LOCKED,
                certainty,
                message,
                List.of(),
                List.of(),
                conflict,
                List.of(),
                false,
                false,
                null,
                references);
    }

    public Reason withRemainingWait(long waitMs) {
        return withDetail("The wait is at most " + Math.ceilDiv(waitMs, 1_000) + " s.", waitMs);
    }

    /** Appends {@code sentence} to the message, and sets {@code undecided}. */
    public Reason markUndecided(String sentence) {
        return new Reason(
                code,
                mode,
                certainty,
                message + " " + sentence,
                path,
                unknownDevices,
                conflict,
                loads,
                dependsOnUnknown,
                true,
                remainingWaitMs,
                references);
    }

    /** Appends {@code sentence} to the message, and sets {@code remainingWaitMs} to {@code waitMs}. */
    public Reason withDetail(String sentence, @Nullable Long waitMs) {
        String text = message + " " + sentence;
        return new Reason(
                code,
                mode,
                certainty,
                text,
                path,
                unknownDevices,
                conflict,
                loads,
                dependsOnUnknown,
                undecided,
                waitMs,
                references);
    }

    /** Returns {@code reasons} with the most decisive first: locked before overridable, then certain before possible. */
    public static List<Reason> sortByPrecedence(List<Reason> reasons) {
        return reasons.size() < 2
                ? List.copyOf(reasons)
                : reasons.stream()
                        .sorted(Comparator.comparing((Reason reason) -> reason.mode != RuleMode.LOCKED)
                                .thenComparing(reason -> reason.certainty != Certainty.CERTAIN))
                        .toList();
    }

    /** Returns whether two users may override this reason. */
    public boolean allowsOverride() {
        return mode == RuleMode.OVERRIDABLE && !dependsOnUnknown;
    }

    /** The list of the model, or of the tags, that holds a {@link PathElement}. */
    public enum ElementType {
        SWITCH,
        LINE,
        TRANSFORMER,
        SOURCE,
        LOAD,
        SENSOR,
        PORTABLE_EARTH
    }

    /** A piece of equipment on a path. For a line, {@code station} is the station at which the path leaves it. */
    public record PathElement(ElementType type, String id, String station) {}

    /** A switch or sensor with an unknown reading. {@code ageMs} is null if its station has never reported. */
    public record UnknownDevice(
            String device,
            String station,
            Reading cause,
            @Nullable Long ageMs) {}

    /** Another user's outstanding permit. */
    public record Conflict(String permitId, String holder, String device) {}
}
