package io.interlock.protocol.http;

import io.interlock.core.InvalidInputException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An instant on the clock of the log. A restore sets that clock back, so only instants of one incarnation are comparable. */
public record LogTime(long incarnation, long timeMs) {
    /** Stands for the time of a replica without a quorum, whose data may belong to another cluster. */
    public static final LogTime UNKNOWN = new LogTime(0, 0);

    private static final Pattern FORMAT = Pattern.compile("([0-9]{1,18}):([0-9]{1,18})");

    /** Parses the {@code value} of the header {@code headerName}, or throws {@link InvalidInputException}. */
    public static LogTime parseHeader(String headerName, String value) {
        Matcher matcher = FORMAT.matcher(value);
        if (!matcher.matches()) {
            throw new InvalidInputException("Header \"%s\" is \"%s\", expected INCARNATION:MILLISECONDS as in \"%s\""
                    .formatted(headerName, value, ApiHeaders.LOG_TIME));
        }
        return new LogTime(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)));
    }

    public String formatHeader() {
        return incarnation + ":" + timeMs;
    }
}
