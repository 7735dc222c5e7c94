package io.interlock.core.planning.supply;

import io.interlock.core.api.schedule.SupplyPlan;
import org.jspecify.annotations.Nullable;

/** Why a node must not be energized, or a switch cannot close. {@code element} is the id of a switch, tag or station. */
record Blocker(SupplyPlan.Cause cause, @Nullable String element, String message) {}
