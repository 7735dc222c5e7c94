package io.interlock.core.schedule;

/**
 * A request for a schedule that takes equipment out of service or returns it.
 *
 * @param id the id of the line or transformer, or of the busbar's node
 */
public record PlanRequest(Goal goal, Equipment equipment, String id) {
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
