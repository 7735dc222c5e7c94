package io.interlock.core.kernel.rules;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/** The {@link Rule} and the mode of each reason code. */
public final class Rules {
    private static final Map<ReasonCode, Rule> RULE_BY_CODE = new EnumMap<>(Map.ofEntries(
            Map.entry(ReasonCode.ENERGIZE_EARTHED, new EnergizeEarthedRule()),
            Map.entry(ReasonCode.EARTH_ENERGIZED, new EarthEnergizedRule()),
            Map.entry(ReasonCode.EARTH_NOT_ISOLATED, new EarthNotIsolatedRule()),
            Map.entry(ReasonCode.EARTH_BOUNDARY_LOAD, new EarthBoundaryLoadRule()),
            Map.entry(ReasonCode.VOLTAGE_PRESENT, new VoltagePresentRule()),
            Map.entry(ReasonCode.UNSYNCHRONIZED_PARALLEL, new UnsynchronizedParallelRule()),
            Map.entry(ReasonCode.DISCONNECTOR_UNDER_LOAD, new DisconnectorUnderLoadRule()),
            Map.entry(ReasonCode.DISCONNECTOR_IN_TRAVEL, new DisconnectorInTravelRule()),
            Map.entry(ReasonCode.DISCONNECTOR_CHARGING, new DisconnectorChargingRule()),
            Map.entry(ReasonCode.LOAD_INTERRUPTION, new LoadInterruptionRule()),
            Map.entry(ReasonCode.NETWORK_SPLIT, new NetworkSplitRule()),
            Map.entry(ReasonCode.BYPASS_REMOVAL, new BypassRemovalRule()),
            Map.entry(ReasonCode.EARTH_SPREAD, new EarthSpreadRule()),
            Map.entry(ReasonCode.UNDEFINED_AREA, new UndefinedAreaRule()),
            Map.entry(ReasonCode.UNPROVEN_ISLAND, new UnprovenIslandRule()),
            Map.entry(ReasonCode.TAGGED, new HoldRule())));

    private Rules() {}

    /** {@code code} must be one of {@link ReasonCode#CHECKED_CODES}. */
    public static Rule getRule(ReasonCode code) {
        return requireNonNull(RULE_BY_CODE.get(code));
    }

    /** Returns the loads at {@code node} that count for {@code rule}. */
    public static IntList getLoads(GridModel model, ReasonCode rule, int node) {
        return rule == ReasonCode.LOAD_INTERRUPTION ? model.getNodeCustomers(node) : model.getNodeLoads(node);
    }

    public static RuleMode getMode(RuleModes modes, ReasonCode code, GridModel model, SwitchMovement movement) {
        return movement.device() == IdIndex.ABSENT
                ? getSectionMode(modes, code, model, model.getNodeSection(movement.node1()))
                : modes.getMode(code, model, movement.device());
    }

    /** A portable earth earths all of {@code section}, so it has the strictest mode of its stations and earthing switches. */
    private static RuleMode getSectionMode(RuleModes modes, ReasonCode code, GridModel model, int section) {
        Set<RuleMode> sectionModes = EnumSet.noneOf(RuleMode.class);
        model.getSectionNodes(section).forEach(node -> {
            sectionModes.add(modes.getStationMode(code, model, model.getNodeStation(node)));
            model.getShuntPoints(node)
                    .intStream()
                    .filter(model::isSwitch)
                    .forEach(earth -> sectionModes.add(modes.getMode(code, model, earth)));
        });
        return Collections.max(sectionModes);
    }
}
