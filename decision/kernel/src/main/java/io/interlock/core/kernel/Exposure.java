package io.interlock.core.kernel;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.logic.View.CONDUCTING;
import static io.interlock.core.kernel.logic.View.ISOLATION;
import static io.interlock.core.kernel.logic.View.SWITCHES_ONLY;
import static io.interlock.core.kernel.logic.View.SYNCHRONOUS;
import static io.interlock.core.kernel.logic.View.WITHOUT_BREAKERS;
import static io.interlock.core.kernel.network.Feature.BRANCH;
import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.FOLLOWING_SOURCE;
import static io.interlock.core.kernel.network.Feature.HOLD;
import static io.interlock.core.kernel.network.Feature.INFEED;
import static io.interlock.core.kernel.network.Feature.LIVE_SENSOR;
import static io.interlock.core.kernel.network.Feature.LOAD;
import static io.interlock.core.kernel.network.Feature.NONE;
import static io.interlock.core.kernel.network.Feature.POSSIBLE_OPENING;
import static io.interlock.core.kernel.network.Feature.RECENT_OPENING;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static io.interlock.core.kernel.network.Feature.TRAVELING_DISCONNECTOR;
import static io.interlock.core.kernel.network.Feature.UNHELD_FOLLOWING_SOURCE;
import static io.interlock.core.kernel.network.Feature.UNHELD_LOAD;
import static io.interlock.core.kernel.network.Feature.UNHELD_SOURCE;
import static io.interlock.core.kernel.network.Feature.UNKNOWN_DISCONNECTOR;
import static io.interlock.core.kernel.network.Feature.VOLTAGE;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.kernel.rules.HoldRule;
import io.interlock.core.kernel.rules.RuleScope;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.SwitchKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One way in which a command can endanger a permit. With its device open, the device has two separate sides in {@code view}.
 * One reaches none of {@code lacking}, and has the permit. The other reaches one of {@code supplied}; or, if there are
 * none, the device is part of a bypass, and the bypassed disconnector joins the sides.
 */
record Exposure(View view, int lacking, int supplied, Extent extent) {
    /** What else is known about the side that lacks the features. */
    enum Extent {
        /** It has a terminal of the permit. */
        TERMINAL(NONE),
        /** It has a terminal of the permit, and lacks the features even with every unknown point closed or live. */
        CERTAINLY_LACKING(NONE),
        /** It has a terminal of the permit, and the other side lacks the features too. */
        BOTH_LACKING(NONE),
        /** Each side has a terminal of the permit. If no features are lacking, each also has a supplied one. */
        BOTH_SIDES(NONE),
        /** It has a terminal of the permit. Nothing is known about the other side, which may even be the same. */
        ADJACENT(NONE),
        /** It has a terminal of the permit, or else a traveling disconnector whose side without a source has one. */
        TRAVELING(TRAVELING_DISCONNECTOR),
        /** It has a terminal of the permit, or else an unknown disconnector that reaches one without passing a breaker. */
        BAY(UNKNOWN_DISCONNECTOR);

        final int disconnectorFeature;

        Extent(int disconnectorFeature) {
            this.disconnectorFeature = disconnectorFeature;
        }
    }

    private Exposure(View view, int lacking, int supplied) {
        this(view, lacking, supplied, Extent.TERMINAL);
    }

    /**
     * Returns this exposure for a model with grid-following sources. In each world, one is either a source or counts like a load. So
     * a side that must have a source may have one instead, and a side that lacks both sources and loads lacks it too.
     */
    Exposure addFollowingSources() {
        int furtherLacking =
                ((lacking & LOAD) == 0 ? NONE : FOLLOWING_SOURCE) | (isZone() ? UNHELD_FOLLOWING_SOURCE : NONE);
        boolean maySupply = (supplied & SOURCE) != 0 && view != SYNCHRONOUS;
        return new Exposure(view, lacking | furtherLacking, supplied | (maySupply ? FOLLOWING_SOURCE : NONE), extent);
    }

    /** Returns whether each side has a terminal of the permit or of the bypassed disconnector. */
    boolean spansBothSides() {
        return extent == Extent.BOTH_SIDES || supplied == NONE;
    }

    /** Returns whether the side that lacks the features is the zone of an isolated hold. */
    boolean isZone() {
        return (lacking & UNHELD_LOAD) != 0;
    }

    /** Returns what this says about the two sides alone, if {@code near} lacks the features. An earthing switch has no {@code far} terminal. */
    Formula defineSides(Frame open, int near, int far, GridModel model) {
        Frame frame = open.withView(view);
        Frame lackingFrame = extent == Extent.CERTAINLY_LACKING ? frame.withMode(Mode.UNCOMMANDED_ACTIVE) : frame;
        Formula lacks = lacking == NONE ? Formula.of(true) : not(lackingFrame.reaches(near, lacking));
        Formula nearSide = isZone() ? HoldRule.reachesIsolatedHold(frame, frame, near, RuleScope.of(model)) : lacks;
        Formula farSide =
                supplied == NONE ? frame.withMode(Mode.POSSIBLE).connects(near, far) : frame.reaches(far, supplied);
        Formula farLacks = extent == Extent.BOTH_LACKING ? not(frame.reaches(far, lacking)) : Formula.of(true);
        return far == IdIndex.ABSENT ? nearSide : allOf(nearSide, farSide, not(frame.connects(near, far)), farLacks);
    }

    /** Returns all ways in which a close can make a positive literal of the formula true, or null if they are not known. */
    static @Nullable List<Exposure> listForClose(Category category) {
        View view = category.rule() == ReasonCode.EARTH_NOT_ISOLATED ? ISOLATION : CONDUCTING;
        // A side of the permit that gains an earth includes both sides of the closed device. It is not evidently
        // live, so it has no live sensor, or no possible source and therefore none in any world.
        Exposure island = new Exposure(view, SOURCE, EARTH, Extent.BOTH_LACKING);
        Exposure earth = new Exposure(view, LIVE_SENSOR, EARTH, Extent.BOTH_LACKING);
        Exposure voltage = new Exposure(CONDUCTING, VOLTAGE, VOLTAGE);
        int knownVoltage = getKnownVoltage(category);
        return switch (category.rule()) {
            case EARTH_BOUNDARY_LOAD -> List.of();
            // A side without a source has no edge to an external network.
            case EARTH_ENERGIZED, UNSYNCHRONIZED_PARALLEL -> List.of(voltage);
            case VOLTAGE_PRESENT -> List.of(new Exposure(CONDUCTING, LIVE_SENSOR, LIVE_SENSOR));
            case UNPROVEN_ISLAND ->
                List.of(
                        voltage,
                        new Exposure(
                                CONDUCTING,
                                SOURCE,
                                FOLLOWING_SOURCE | LOAD | RECENT_OPENING | POSSIBLE_OPENING,
                                Extent.BOTH_LACKING));
            case ENERGIZE_EARTHED -> List.of(voltage, earth, island, new Exposure(WITHOUT_BREAKERS, NONE, EARTH));
            case EARTH_NOT_ISOLATED ->
                category.kind() == SwitchKind.EARTHING_SWITCH
                        ? List.of(new Exposure(ISOLATION, VOLTAGE, INFEED))
                        : List.of(new Exposure(ISOLATION, INFEED, INFEED), earth, island);
            case DISCONNECTOR_UNDER_LOAD -> List.of(voltage, new Exposure(CONDUCTING, SOURCE | LOAD, INFEED));
            // A source can explain a live sensor behind a closed disconnector.
            case DISCONNECTOR_CHARGING ->
                List.of(
                        new Exposure(CONDUCTING, category.isClose() ? VOLTAGE : SOURCE, VOLTAGE),
                        new Exposure(CONDUCTING, SOURCE | LOAD | BRANCH, BRANCH));
            // A close that joins the disconnector to a permit's side without a source or load needs no row of its own.
            // Either that side has no live sensor, and so lacks voltage; or the disconnector is closed on a source.
            // Nor does one that joins two dead sides: with the permit executed, one of them supplies the other, which
            // has the disconnector.
            case DISCONNECTOR_IN_TRAVEL ->
                category.isAdjacent()
                        ? List.of(
                                new Exposure(CONDUCTING, knownVoltage, VOLTAGE, Extent.BAY),
                                new Exposure(CONDUCTING, SOURCE, SOURCE, Extent.BAY),
                                new Exposure(CONDUCTING, knownVoltage | LOAD, INFEED, Extent.BAY),
                                new Exposure(WITHOUT_BREAKERS, NONE, UNKNOWN_DISCONNECTOR))
                        : List.of(
                                new Exposure(
                                        CONDUCTING, knownVoltage, VOLTAGE | TRAVELING_DISCONNECTOR, Extent.TRAVELING),
                                new Exposure(CONDUCTING, SOURCE, SOURCE, Extent.TRAVELING),
                                new Exposure(CONDUCTING, knownVoltage | LOAD, INFEED, Extent.TRAVELING));
            case TAGGED -> List.of(new Exposure(CONDUCTING, UNHELD_SOURCE, EARTH | HOLD));
            default -> null;
        };
    }

    /** As {@link #listForClose}, for the negative literals. It omits the ways that the table of conflicts does not count. */
    static @Nullable List<Exposure> listForOpen(Category category) {
        Extent loaded = category.isAdjacent() ? Extent.BAY : Extent.TRAVELING;
        boolean isOwnBypass = category.rule() != ReasonCode.DISCONNECTOR_IN_TRAVEL;
        Exposure bypass = new Exposure(SWITCHES_ONLY, NONE, NONE, isOwnBypass ? Extent.BOTH_SIDES : loaded);
        // A side without any source also lacks an unheld one, so holds and disconnectors share this row.
        Exposure supply = new Exposure(CONDUCTING, UNHELD_SOURCE, SOURCE);
        Exposure load = new Exposure(CONDUCTING, SOURCE | LOAD, VOLTAGE);
        Exposure loop =
                new Exposure(CONDUCTING, UNHELD_SOURCE, category.isClose() ? VOLTAGE : EARTH, Extent.BOTH_SIDES);
        Exposure zone = new Exposure(ISOLATION, UNHELD_SOURCE | UNHELD_LOAD, SOURCE | LOAD);
        return switch (category.rule()) {
            case EARTH_BOUNDARY_LOAD, EARTH_ENERGIZED, VOLTAGE_PRESENT -> List.of();
            // The device is a recent opening of the island, even if a loop keeps its terminals connected.
            case UNPROVEN_ISLAND -> List.of(new Exposure(CONDUCTING, SOURCE, FOLLOWING_SOURCE, Extent.ADJACENT));
            case UNSYNCHRONIZED_PARALLEL -> List.of(new Exposure(SYNCHRONOUS, NONE, VOLTAGE, Extent.BOTH_SIDES));
            case DISCONNECTOR_UNDER_LOAD, DISCONNECTOR_CHARGING ->
                category.isClose() ? List.of(bypass) : List.of(bypass, supply, load);
            case ENERGIZE_EARTHED -> listForEarthedSide(CONDUCTING, VOLTAGE, category.isRetained());
            case EARTH_NOT_ISOLATED ->
                category.kind() == SwitchKind.EARTHING_SWITCH
                        ? List.of()
                        : listForEarthedSide(ISOLATION, INFEED, category.isRetained());
            case DISCONNECTOR_IN_TRAVEL -> {
                if (category.phase() == Phase.ISSUED) {
                    yield category.isAdjacent() ? List.of(bypass) : List.of(bypass, load);
                }
                // The command unloads the disconnector if the permit's side loses its voltage, or its last source or
                // load.
                yield List.of(
                        bypass,
                        new Exposure(CONDUCTING, getKnownVoltage(category), VOLTAGE),
                        new Exposure(CONDUCTING, SOURCE | LOAD, INFEED));
            }
            case TAGGED -> category.kind() == SwitchKind.BREAKER ? List.of(supply, loop) : List.of(supply, loop, zone);
            default -> null;
        };
    }

    /**
     * Returns the ways in which an earthed side becomes separate from a side with {@code infeed}, or stops being evidently
     * live. It then lacks a live sensor, or else every possible source. Retained readings can exclude a source that the current
     * ones, on which regions are searched, leave possible.
     */
    private static List<Exposure> listForEarthedSide(View view, int infeed, boolean isRetained) {
        Exposure sensor = new Exposure(view, LIVE_SENSOR, LIVE_SENSOR);
        Exposure loop = new Exposure(view, LIVE_SENSOR, infeed, Extent.BOTH_SIDES);
        return isRetained
                ? List.of(new Exposure(view, SOURCE, infeed), sensor, loop)
                : List.of(
                        new Exposure(view, SOURCE, infeed, Extent.CERTAINLY_LACKING),
                        new Exposure(view, VOLTAGE, VOLTAGE),
                        sensor,
                        loop);
    }

    /** Regions are searched with sensors as they read, so a sensor that {@code category} ignores must not bound one. */
    private static int getKnownVoltage(Category category) {
        return category.ignoresSensors() ? SOURCE : VOLTAGE;
    }
}
