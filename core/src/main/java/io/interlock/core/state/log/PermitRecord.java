package io.interlock.core.state.log;

import io.interlock.core.api.Permit;
import io.interlock.core.rules.Reason;
import io.interlock.core.telemetry.FieldCommand;
import io.interlock.core.topology.SectionSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A permit with the facts that only the state machine needs.
 *
 * @param affectedSections the sections whose change voids an ISSUED permit, as indices of the active model
 * @param overriddenReasons the findings that the permit's override covers
 * @param fieldCommand the command that a dispatch fixed
 */
public record PermitRecord(
        Permit permit,
        SectionSet affectedSections,
        List<Reason> overriddenReasons,
        @Nullable FieldCommand fieldCommand) {
    public PermitRecord withPermit(Permit newPermit) {
        return new PermitRecord(newPermit, affectedSections, overriddenReasons, fieldCommand);
    }
}
