package io.interlock.console.diagram;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Shortens names to fit a diagram. The console shows the full name on hover and on selection. */
public final class Names {
    private static final int MAX_SUFFIX_LENGTH = 7;

    /** The last word or, if it is a number after a short word, both. */
    private static final Pattern SUFFIX = Pattern.compile("(?<![^-_./ ])([^-_./ ]{1,4}[-_./ ]\\d{1,2}|[^-_./ ]+)$");

    private Names() {}

    /** Returns the part that distinguishes a device within its bay, such as "Q9" of "132-L1-Q9". */
    static String getSuffix(String name) {
        Matcher matcher = SUFFIX.matcher(name);
        return abbreviate(
                name.length() > MAX_SUFFIX_LENGTH && matcher.find() ? matcher.group() : name, MAX_SUFFIX_LENGTH);
    }

    /** Replaces the middle of {@code text} with an ellipsis, because parallel circuits differ at the end. */
    static String abbreviate(String text, int maxLength) {
        if (text.codePointCount(0, text.length()) <= maxLength) {
            return text;
        }
        return text.substring(0, text.offsetByCodePoints(0, (maxLength - 1) / 2))
                + "…"
                + text.substring(text.offsetByCodePoints(text.length(), -(maxLength / 2)));
    }

    /** Removes {@code word} and the separators before it, unless nothing would remain. */
    static String removeWord(String text, String word) {
        String remainder = text.replaceFirst("(^|[-_ ]++)" + Pattern.quote(word) + "(?=$|[-_ ])", "")
                .replaceFirst("^[-_ ]+", "");
        return remainder.isEmpty() ? text : remainder;
    }

    /** The importers and the generator name a busbar's node in this way. */
    public static boolean isBusbarName(String name) {
        return name.toLowerCase(Locale.ROOT).startsWith("busbar");
    }

    static String formatVoltage(double nominalKv) {
        return BigDecimal.valueOf(nominalKv).stripTrailingZeros().toPlainString() + " kV";
    }
}
