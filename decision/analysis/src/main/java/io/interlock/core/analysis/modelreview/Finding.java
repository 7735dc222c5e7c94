package io.interlock.core.analysis.modelreview;

/**
 * Something that an engineer should review.
 *
 * @param code a stable key
 * @param element the id of the element concerned, or empty for the whole model
 * @param advice what to check or change; the same for all findings with this code
 */
public record Finding(String code, String element, String message, String advice) {}
