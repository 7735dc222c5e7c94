package io.interlock.iec104.asdu;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Optional;

/** CP56Time2a: local wall time with a summer-time bit, but without zone or century. Years are 2000 to 2099. */
public final class TimeTag {
    static final int BYTES = 7;
    private static final long INVALID = 1L << 23;
    private static final long SUMMER_TIME = 1L << 31;
    private static final int NANOS_PER_MILLI = 1_000_000;

    private TimeTag() {}

    public static long encodeInstant(Instant instant, ZoneId zone) {
        ZonedDateTime time = instant.atZone(zone);
        return (time.getSecond() * 1000L + time.getNano() / NANOS_PER_MILLI)
                | ((long) time.getMinute() << 16)
                | ((long) time.getHour() << 24)
                | (zone.getRules().isDaylightSavings(instant) ? SUMMER_TIME : 0)
                | ((long) time.getDayOfMonth() << 32)
                | ((long) time.getDayOfWeek().getValue() << 37)
                | ((long) time.getMonthValue() << 40)
                | ((long) (time.getYear() % 100) << 48);
    }

    /** Returns nothing if the tag is marked invalid, or if its time and summer-time bit do not exist in {@code zone}. */
    public static Optional<Instant> decodeInstant(long tag, ZoneId zone) {
        boolean isSummerTime = (tag & SUMMER_TIME) != 0;
        return decodeLocalTime(tag)
                .flatMap(localTime -> zone.getRules().getValidOffsets(localTime).stream()
                        .map(localTime::toInstant)
                        .filter(instant -> zone.getRules().isDaylightSavings(instant) == isSummerTime)
                        .findFirst());
    }

    /** Returns the difference between two tags of one clock in any zone, or nothing if one is invalid. */
    public static Optional<Duration> computeInterval(long startTag, long endTag) {
        return decodeStandardTime(startTag)
                .flatMap(start -> decodeStandardTime(endTag).map(end -> Duration.between(start, end)));
    }

    /** Compares only the minutes and milliseconds, without decoding the tags. */
    public static boolean isEarlierInHour(long tag, long otherTag) {
        return extractBits(tag, 0, 22) < extractBits(otherTag, 0, 22);
    }

    private static Optional<LocalDateTime> decodeStandardTime(long tag) {
        return decodeLocalTime(tag).map(time -> time.minusHours((tag & SUMMER_TIME) == 0 ? 0 : 1));
    }

    private static Optional<LocalDateTime> decodeLocalTime(long tag) {
        if ((tag & INVALID) != 0) {
            return Optional.empty();
        }
        int millisOfMinute = extractBits(tag, 0, 16);
        try {
            return Optional.of(LocalDateTime.of(
                    2000 + extractBits(tag, 48, 7),
                    extractBits(tag, 40, 4),
                    extractBits(tag, 32, 5),
                    extractBits(tag, 24, 5),
                    extractBits(tag, 16, 6),
                    millisOfMinute / 1000,
                    millisOfMinute % 1000 * NANOS_PER_MILLI));
        } catch (DateTimeException exception) {
            return Optional.empty();
        }
    }

    private static int extractBits(long tag, int offset, int bitCount) {
        return (int) (tag >>> offset) & ((1 << bitCount) - 1);
    }
}
