package io.interlock.core.format;

/** A value cannot be expressed at the requested {@link FormatLevel}. */
public final class FormatLevelException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    FormatLevelException(String element, int requiredLevel, int level) {
        super(element + " needs format level " + requiredLevel + ", but the level is " + level);
    }
}
