package io.interlock.oracle;

/** The color of a section: ENERGIZED, EARTHED, DEAD or UNDEFINED. */
public record OracleColor(String name, boolean isCertain) {}
