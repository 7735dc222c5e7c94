package io.interlock.core;

import java.util.regex.Pattern;

/** Prevents untrusted text from acting as a terminal escape sequence or as a line break in a log. */
public final class ControlCharacters {
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

    private ControlCharacters() {}

    /** Use for prose, in which a line break is legitimate. */
    public static String replaceWithSpaces(String text) {
        return CONTROL_CHARACTER.matcher(text).replaceAll(" ");
    }

    /** Use for diagnostics, which must show that an id contains a control character. */
    public static String replaceWithQuestionMarks(String text) {
        return CONTROL_CHARACTER.matcher(text).replaceAll("?");
    }
}
