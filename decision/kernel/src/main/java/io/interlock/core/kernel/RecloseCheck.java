package io.interlock.core.kernel;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.kernel.logic.Domain;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Traversal;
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
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.SwitchKind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntCollection;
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

    /** Adds a superset of the dispatched disconnectors with a later trip that have {@code exposure}, or returns false if that needs a long search. */
    boolean addLocalDevices(Exposure exposure, IntCollection devices) {
        for (ExposedRegions regions : regionsByPhase.values()) {
            IntList points = new IntArrayList();
            if (!regions.addLocalDevices(exposure, points)) {
                return false;
            }
            devices.addAll(points);
        }
        return true;
    }

    /** Lists the dispatched disconnectors of each phase in which one has a later trip. */
    IntList listDisconnectors() {
        IntList devices = new IntArrayList();
        regionsByPhase.keySet().forEach(phase -> devices.addAll(trips.getDisconnectors(phase)));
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
        return listLoadableDevices()
                .intStream()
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

    /**
     * Returns a superset of the dispatched disconnectors that the close may load. Where a region is large, those that can carry a
     * current at all are fewer: a silent one counts only beside the close, and most traveling ones are idle.
     */
    private IntSet listLoadableDevices() {
        Facts facts = getWidestFacts();
        List<Exposure> exposures = LOADING_EXPOSURES.stream()
                .map(exposure -> facts.getModel().hasFollowingSources() ? exposure.addFollowingSources() : exposure)
                .toList();
        IntSet devices = new IntRBTreeSet();
        if (exposures.stream().allMatch(exposure -> addLocalDevices(exposure, devices))) {
            return devices;
        }
        Frame before = rules.movement().getFrameBefore();
        Traversal traversal = rules.checker().traversal();
        devices.clear();
        devices.addAll(new Domain(before, IdIndex.ABSENT, Feature.TRAVELING_DISCONNECTOR, Feature.NONE)
                .listGridWideElements(facts, traversal));
        for (int terminal : rules.movement().getTerminals()) {
            Domain bay = new Domain(
                    before.withView(View.WITHOUT_BREAKERS), terminal, Feature.UNKNOWN_DISCONNECTOR, Feature.NONE);
            devices.addAll(requireNonNull(bay.listElements(facts, traversal, Long.MAX_VALUE)));
        }
        return devices;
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
