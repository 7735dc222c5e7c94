package io.interlock.core.rules;

import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.topology.SectionSet;
import java.util.List;

/**
 * The result of a check. A command without reasons is permitted.
 *
 * @param affectedSections the sections whose versions a permit records; empty if a locked reason excludes any permit
 * @param ignoredSensors the ids of out-of-service sensors whose readings could otherwise have mattered
 * @param preemptions the ISSUED permits that a permit for this opening voids
 * @param notes the warnings that do not refuse the command
 */
public record Verdict(
        List<Reason> reasons,
        SectionSet affectedSections,
        List<String> ignoredSensors,
        List<Preemption> preemptions,
        List<String> notes) {
    /** The opening could make the permit {@code permitId} violate {@code code}. */
    public record Preemption(String permitId, ReasonCode code) {}
}
