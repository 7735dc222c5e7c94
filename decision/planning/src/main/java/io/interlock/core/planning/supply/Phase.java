package io.interlock.core.planning.supply;

import io.interlock.core.api.schedule.SupplyPlan.Purpose;
import io.interlock.core.planning.PlannedStep;
import java.util.List;

/**
 * The steps of a supply plan that one pass has added.
 *
 * @param stage orders of a lower stage are listed first, and no order has steps of two stages
 * @param epoch a step that moves power waits for those of earlier epochs in its island
 */
record Phase(List<PlannedStep> steps, Purpose purpose, int stage, int epoch) {}
