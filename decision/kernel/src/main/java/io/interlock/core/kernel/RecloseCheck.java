package io.interlock.core.kernel;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.kernel.network.RecentTrips;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.rules.DisconnectorInTravelRule;
import io.interlock.core.kernel.rules.RuleScope;
import io.interlock.core.kernel.rules.Rules;
import io.interlock.core.model.SwitchKind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the dispatched disconnectors that one movement may endanger if a breaker that has tripped since their dispatch
 * recloses. The overdue ones have regions of their own, since the trips of hours make those larger.
 */
final class RecloseCheck {
    private static final ReasonCode RULE = ReasonCode.DISCONNECTOR_IN_TRAVEL;

    /** A close loads a disconnector only by bringing the first voltage, or the first source or load, to one of its sides. */
    private static final List<Exposure> LOADING_EXPOSURES = List.of(
            new Exposure(View.CONDUCTING, Feature.VOLTAGE, Feature.VOLTAGE, Exposure.Extent.TERMINAL),
            new Exposure(View.CONDUCTING, Feature.SOURCE | Feature.LOAD, Feature.INFEED, Exposure.Extent.TERMINAL));

    private final RuleCheck rules;
    private final RecentTrips trips;
    private final Map<Phase, ExposedRegions> regionsByPhase = new EnumMap<>(Phase.class);
    private long oldestVersion = Facts.NO_TRIPS;

    RecloseCheck(RuleCheck rules) {
        this.rules = rules;
        trips = rules.facts().state().getRecentTrips();
        for (Phase phase :
                rules.movement().isOpening() ? List.of(Phase.DISPATCHED) : List.of(Phase.DISPATCHED, Phase.OVERDUE)) {
            long version = trips.getOldestDispatchVersion(phase);
            if (version < trips.getLatestTripVersion()) {
                oldestVersion = Math.min(oldestVersion, version);
                regionsByPhase.put(
                        phase,
                        new ExposedRegions(rules.movement(), rules.facts().withTripsAfter(version), rules.checker()));
            }
        }
    }

    /** Returns the view whose worlds include those of every permit that can block the movement. */
    Facts getWidestFacts() {
        return rules.facts().withTripsAfter(oldestVersion);
    }

    /** Returns a superset of the dispatched disconnectors with a later trip that have {@code exposure}. */
    IntList listDevices(Exposure exposure) {
        IntList devices = new IntArrayList();
        regionsByPhase.values().forEach(regions -> devices.addAll(regions.findDevices(exposure)));
        return devices;
    }

    /** Returns true only if {@code device} is exposed in none of {@code groups}, whichever breakers reclose. */
    boolean excludesDevice(int device, long groups) {
        return regionsByPhase.values().stream().allMatch(regions -> regions.excludesDevice(device, groups));
    }

    /**
     * Returns a claim of DISCONNECTOR_IN_TRAVEL for each dispatched disconnector that the movement may newly load after a
     * reclose. No proof of these is logged, so a verifier finds them again. Alone, such a violation depends on the unknown
     * breaker, so an override covers it only if {@code violations} has that rule on the current readings too.
     */
    List<Claim> findViolations(CommandRequest request, List<Claim> violations) {
        Facts facts = rules.facts();
        if (regionsByPhase.isEmpty()
                || !rules.movement().isConnecting()
                || Rules.getMode(request.modes(), RULE, facts.getModel(), rules.movement()) == RuleMode.DO_NOT_CHECK) {
            return List.of();
        }
        IntSet waivedDevices = violations.stream().anyMatch(claim -> claim.rule() == RULE)
                ? request.waivers().getOrDefault(RULE, IntSet.of())
                : IntSet.of();
        IntSet devices = new IntRBTreeSet();
        LOADING_EXPOSURES.forEach(exposure -> devices.addAll(
                listDevices(facts.getModel().hasFollowingSources() ? exposure.addFollowingSources() : exposure)));
        return devices.intStream()
                .filter(device -> !waivedDevices.contains(device) && facts.hasAnyFlag(device, Status.UNKNOWN))
                .mapToObj(facts.state()::getOutstanding)
                .flatMap(List::stream)
                .filter(permit -> permit.isDispatched()
                        && permit.checkVersion() < trips.getLatestTripVersion()
                        && facts.getModel().getSwitchKind(permit.command().device()) == SwitchKind.DISCONNECTOR)
                .map(this::createClaim)
                .filter(claim -> !rules.checker().isProven(claim))
                .toList();
    }

    private Claim createClaim(OutstandingCommand permit) {
        Facts facts = rules.facts();
        int device = permit.command().device();
        return new Claim(
                Claim.Kind.PASSES_AFTER_RECLOSE,
                RULE,
                permit,
                facts.withTripsAfter(permit.checkVersion()),
                DisconnectorInTravelRule.loadsDisconnector(
                        rules.movement(),
                        RuleScope.of(facts.getModel()),
                        device,
                        facts.hasAnyFlag(device, Status.IN_TRAVEL)));
    }
}
