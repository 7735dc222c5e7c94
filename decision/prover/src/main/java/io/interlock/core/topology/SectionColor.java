package io.interlock.core.topology;

/** A color and its certainty. */
public record SectionColor(Color color, Certainty certainty) {}
