package io.interlock.core;

/** Compares names as users type them. */
public final class NameKeys {
    private NameKeys() {}

    /** Returns {@code name} in lower case, with single spaces between its words, as a browser displays them. */
    public static String normalizeName(String name) {
        StringBuilder key = new StringBuilder(name.length());
        for (int index = 0; index < name.length(); index++) {
            char character = name.charAt(index);
            if (!Character.isWhitespace(character) && !Character.isSpaceChar(character)) {
                key.append(Character.toLowerCase(character));
            } else if (!key.isEmpty() && key.charAt(key.length() - 1) != ' ') {
                key.append(' ');
            }
        }
        return key.toString().stripTrailing();
    }
}
