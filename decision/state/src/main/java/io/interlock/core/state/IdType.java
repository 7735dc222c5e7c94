package io.interlock.core.state;

/** The kinds of generated id. An id names the incarnation and the entry that created it, so it is never reused. */
public enum IdType {
    DECISION("d"),
    PERMIT("p"),
    OVERRIDE("o"),
    ORDER("s"),
    TAG("t"),
    ALARM("a"),
    CHANGE("c"),
    TOKEN("k");

    private final String prefix;

    IdType(String prefix) {
        this.prefix = prefix;
    }

    public String formatId(long incarnation, long version) {
        return prefix + "-" + Long.toString(incarnation, Character.MAX_RADIX) + "-" + version;
    }

    /** Returns whether {@code id} is of this type, and was created in an incarnation other than {@code incarnation}. */
    public boolean hasOtherIncarnation(String id, long incarnation) {
        return id.startsWith(prefix + "-") && !id.equals(formatId(incarnation, parseVersion(id)));
    }

    /** Returns the network version of the entry that created the order, permit or tag {@code id}. */
    public static long parseVersion(String id) {
        return Long.parseLong(id.substring(id.lastIndexOf('-') + 1));
    }
}
