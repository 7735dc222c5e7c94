package io.interlock.core.api;

/** The effect of a command on the section whose first node has the id {@code section}. */
public record ColorChange(String section, String name, SectionColor before, SectionColor after) {}
