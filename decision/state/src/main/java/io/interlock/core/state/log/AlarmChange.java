package io.interlock.core.state.log;

import io.interlock.core.api.AlarmCode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds points and elements to the alarm of {@code code} at {@code station}, or removes them.
 *
 * @param message null for a withdrawal
 */
public record AlarmChange(
        AlarmCode code,
        String station,
        List<String> points,
        List<String> elements,
        @Nullable String message) {
    /** Returns a change that creates or extends the alarm. It has no effect if the alarm already says all of it. */
    public static AlarmChange createRaise(
            AlarmCode code, String station, List<String> points, List<String> elements, String message) {
        return new AlarmChange(code, station, points, elements, message);
    }

    /** Returns a change that ends the alarm if it leaves neither a point nor an element, or no reporting gateway. */
    public static AlarmChange createWithdrawal(
            AlarmCode code, String station, List<String> points, List<String> elements) {
        return new AlarmChange(code, station, points, elements, null);
    }
}
