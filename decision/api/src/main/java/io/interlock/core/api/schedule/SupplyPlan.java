package io.interlock.core.api.schedule;

import io.interlock.core.api.Risk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The switching that restores supply, split into orders that different operators can run at the same time.
 *
 * @param orders sorted so that each one follows those that it waits for
 * @param restoredLoadCount the loads that the orders energize, including those outside the request
 * @param restoredPowerMw their {@code activePowerMw}, as far as the model has it
 * @param unsupplied the requested loads that end without a certain supply, grouped by cause
 * @param releaseCandidates the open switches whose release would give further loads a route to a source
 * @param notes the limits of the check, and the messages of {@code sideEffects} and {@code undone}
 * @param risks those of the state after all orders, as far as the normal state lacks them
 */
public record SupplyPlan(
        long networkVersion,
        List<PlannedOrder> orders,
        int restoredLoadCount,
        double restoredPowerMw,
        List<UnsuppliedLoads> unsupplied,
        List<String> releaseCandidates,
        List<String> notes,
        List<PlanNote> sideEffects,
        List<PlanNote> undone,
        List<Risk> risks) {
    /** What an order is for. */
    public enum Purpose {
        /** Separates an area that must not be energized. */
        SECTIONALIZE,
        ENERGIZE,
        /** Joins islands. */
        SYNCHRONIZE,
        /** Closes parallel circuits. */
        MESH
    }

    /** Why a load stays without supply. Up to OUT_OF_SERVICE, the order is from the easiest to remove to the hardest. */
    public enum Cause {
        /** A switch opened without a command and has not been released. */
        TRIPPED,
        /** An operator opened a switch, and it has not been released. */
        SWITCHED_OFF,
        /** A switch has an outstanding permit. */
        PERMIT,
        /** The interlock refuses a step. */
        REFUSED,
        TAGGED,
        EARTHED,
        /** A station is silent or a reading is unknown. The load may have supply. */
        UNKNOWN_READING,
        /** The load is disconnected in the model's normal state, or only out-of-service equipment leads to it. */
        OUT_OF_SERVICE,
        /** Only a source that an operator has marked as unavailable has a usable route to the load. */
        SOURCE_UNAVAILABLE,
        /** The load would take its island above {@code maxIslandPercent}. */
        ISLAND_CAPACITY,
        /** The smallest step that supplies the load is above {@code maxStepPercent}. */
        STEP_LIMIT,
        /** The load would take a line or transformer above its rating, or an unknown reading leaves that open. */
        BRANCH_OVERLOAD,
        /** Never sent: the client's substitute for a code that is newer than itself. */
        UNRECOGNIZED
    }

    /**
     * Steps in one station.
     *
     * @param number counted from 1
     * @param waitsFor the numbers of the orders that must be complete before the first step
     * @param restoredLoads the ids of the loads that the steps energize
     */
    public record PlannedOrder(
            int number,
            Purpose purpose,
            String station,
            String title,
            List<Integer> waitsFor,
            List<ScheduleStep> steps,
            List<Plan.RequiredOverride> overrides,
            List<String> restoredLoads,
            double restoredPowerMw) {}

    /** The loads with one cause. {@code element} is the id of the switch, tag, station, source or branch at fault, if there is one. */
    public record UnsuppliedLoads(
            Cause cause, @Nullable String element, String message, List<String> loads, double powerMw) {}
}
