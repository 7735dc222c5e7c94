package io.interlock.core.state.log;

import io.interlock.core.api.Permit;
import io.interlock.core.api.Reason;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.api.telemetry.OperatingTimes;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.SectionSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A permit with the facts that only the state machine needs.
 *
 * @param affectedSections the sections whose change voids an ISSUED permit, as indices of the active model
 * @param overriddenReasons the findings that the permit's override covers
 * @param delivery what the dispatch fixed, or null before it
 */
public record PermitRecord(
        Permit permit,
        SectionSet affectedSections,
        List<Reason> overriddenReasons,
        @Nullable Delivery delivery) {
    /**
     * A dispatched command and its time limits.
     *
     * @param deadlineBoundMs an upper bound on the real time from the dispatch to the station's deadline
     * @param operatingTimeMs the longest time from the station's acceptance to the end of the movement
     */
    public record Delivery(FieldCommand command, long deadlineBoundMs, long operatingTimeMs) {}

    public PermitRecord withPermit(Permit newPermit) {
        return new PermitRecord(newPermit, affectedSections, overriddenReasons, delivery);
    }

    public PermitRecord withAffectedSections(SectionSet sections) {
        return new PermitRecord(permit, sections, overriddenReasons, delivery);
    }

    /** Returns this record with its command, if that is a close, at the synchronize address of its device in {@code model}. */
    public PermitRecord withSynchronizer(GridModel model) {
        if (delivery == null || permit.action() != Action.CLOSE) {
            return this;
        }
        long operatingTimeMs = OperatingTimes.computeOperatingTimeMs(
                model.getSwitchKind(model.getPoints().requireIndex(permit.device())), true);
        return new PermitRecord(
                permit,
                affectedSections,
                overriddenReasons,
                new Delivery(delivery.command().withSynchronize(), delivery.deadlineBoundMs(), operatingTimeMs));
    }

    /** Returns this record with another deadline for its command, if it has one. */
    public PermitRecord withDeadline(long deadlineStationClockMs) {
        return delivery == null
                ? this
                : new PermitRecord(
                        permit,
                        affectedSections,
                        overriddenReasons,
                        new Delivery(
                                delivery.command().withDeadline(deadlineStationClockMs),
                                delivery.deadlineBoundMs(),
                                delivery.operatingTimeMs()));
    }
}
