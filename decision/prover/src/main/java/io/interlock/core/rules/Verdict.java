package io.interlock.core.rules;

import io.interlock.core.topology.SectionSet;
import java.util.List;

/**
 * The result of a check. A command without reasons is permitted.
 *
 * @param affectedSections the sections whose versions a permit records; empty if a locked reason excludes any permit
 * @param ignoredSensors the ids of out-of-service sensors whose readings could otherwise have mattered
 */
public record Verdict(List<Reason> reasons, SectionSet affectedSections, List<String> ignoredSensors) {}
