package io.interlock.core.api.schedule;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * A request for a schedule that takes equipment out of service or returns it.
 *
 * @param id the id of the line or transformer, or of the busbar's node
 * @param furtherOut isolates beyond switches that are tagged or have an unknown position
 * @param closeNormallyOpen restores the normally open ends too
 */
public record PlanRequest(
        Goal goal,
        Equipment equipment,
        String id,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean furtherOut,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean closeNormallyOpen) {
    public PlanRequest(Goal goal, Equipment equipment, String id) {
        this(goal, equipment, id, false, false);
    }

    /** The state to reach. */
    public enum Goal {
        ISOLATE_AND_EARTH,
        RESTORE
    }

    /** The model list that {@code id} refers to. */
    public enum Equipment {
        LINE,
        TRANSFORMER,
        BUSBAR
    }
}
