package io.interlock.core.api;

/** A color and its certainty. */
public record SectionColor(Color color, Certainty certainty) {}
