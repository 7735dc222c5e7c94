package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.anyOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.FOLLOWING_SOURCE;
import static io.interlock.core.kernel.network.Feature.KNOWN_POSSIBLE_OPENING;
import static io.interlock.core.kernel.network.Feature.LOAD;
import static io.interlock.core.kernel.network.Feature.POSSIBLE_OPENING;
import static io.interlock.core.kernel.network.Feature.RECENT_CLOSING;
import static io.interlock.core.kernel.network.Feature.RECENT_OPENING;
import static io.interlock.core.kernel.network.Feature.SENSOR;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static io.interlock.core.kernel.network.Feature.VOLTAGE;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Gain;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.model.GridModel;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * A close that no synchro-check relay supervises joins an energized side to a separate <em>island</em>, which has no grid-forming
 * source. The island has an unobserved grid-following source, which may still run because it has a load or was just separated.
 */
public record UnprovenIslandRule() implements Rule {
    private static final int ANY_CAUSE = LOAD | RECENT_OPENING | POSSIBLE_OPENING;

    /** It also holds where the violation needs an uncertain switch to be open instead, which is another of the worlds. */
    @Override
    public Formula defineViolation(SwitchMovement movement, RuleScope scope) {
        return joinsIsland(
                movement, scope, ANY_CAUSE, (near, far) -> hasCause(movement, scope, near, far, POSSIBLE_OPENING));
    }

    /** Each uncertain switch counts as an opening, also the permit's own, which a domain omits. That can only add a conflict. */
    @Override
    public Formula defineEndangerment(SwitchMovement movement, RuleScope scope) {
        return joinsIsland(movement, scope, ANY_CAUSE, (near, far) -> Formula.of(true));
    }

    @Override
    public Formula defineKnownViolation(SwitchMovement movement, RuleScope scope) {
        return joinsIsland(
                movement,
                scope,
                ANY_CAUSE,
                (near, far) -> hasCause(movement, scope, near, far, KNOWN_POSSIBLE_OPENING));
    }

    /** Returns the violations that need no uncertain switch as a recent opening. */
    public static Formula defineEvidentViolation(SwitchMovement movement, RuleScope scope) {
        return joinsIsland(movement, scope, LOAD | RECENT_OPENING, (near, far) -> Formula.of(true));
    }

    /**
     * Returns a formula, for facts in which {@code command} has a permit, that holds if that endangers {@code permit}. A movement is
     * itself a recent one, so {@link Gain} does not apply. The command must bring voltage to one side, or touch the other, which was not evidently such an island before.
     */
    public static Formula defineConflict(SwitchMovement permit, SwitchMovement command, RuleScope scope) {
        if (command.isEarthingSwitch()) {
            return Formula.of(false);
        }
        Frame open = permit.getFrameBefore().withPosition(command.device(), false);
        Frame unmoved = permit.getFrameBefore().withPosition(command.device(), !command.isClose());
        // A domain omits a fixed switch, and a closed one is a recent closing.
        Frame moved = command.isClose() ? permit.getFrameBefore() : open;
        return permit.matchEitherSide((near, far) -> {
            Formula bringsVoltage = command.matchEitherSide((fed, feeding) -> allOf(
                    Formula.of(command.isClose()),
                    open.connects(near, fed),
                    not(open.reaches(near, VOLTAGE)),
                    open.reaches(feeding, scope.addFollowingSources(VOLTAGE)),
                    not(open.connects(fed, feeding))));
            // The island has a terminal of the command, so with that closed it is the sides of both. No path then has
            // to cross the device.
            Function<IntFunction<Formula>, Formula> reachesUnmoved = path -> command.isClose()
                    ? path.apply(far)
                    : anyOf(path.apply(command.node1()), path.apply(command.node2()));
            Formula wasIsland = allOf(
                    not(reachesUnmoved.apply(node -> open.reaches(node, SOURCE))),
                    unmoved.reaches(far, LOAD | RECENT_OPENING),
                    not(reachesUnmoved.apply(node -> open.connects(near, node))),
                    hasSensors(scope.model()) ? isUnobserved(unmoved, far) : unmoved.reaches(far, FOLLOWING_SOURCE));
            Formula changesIsland = allOf(
                    anyOf(open.connects(far, command.node1()), open.connects(far, command.node2())), not(wasIsland));
            return allOf(
                    moved.reaches(far, ANY_CAUSE),
                    joinsUnobservedSource(moved, scope, near, far),
                    anyOf(bringsVoltage, changesIsland));
        });
    }

    /** The island reaches one of {@code causes}, and the terminals outside and inside it satisfy {@code condition}. */
    private static Formula joinsIsland(
            SwitchMovement close, RuleScope scope, int causes, SwitchMovement.SidedFormula condition) {
        if (!close.isConnecting() || close.isSupervised() || !scope.model().hasFollowingSources()) {
            return Formula.of(false);
        }
        Frame before = close.getFrameBefore();
        return close.matchEitherSide((near, far) -> allOf(
                before.reaches(far, causes),
                joinsUnobservedSource(before, scope, near, far),
                Formula.defer(() -> condition.createFormula(near, far))));
    }

    /** The island has a load or a recent opening, or it is still one with a switch open that has the feature {@code opening}. */
    private static Formula hasCause(SwitchMovement close, RuleScope scope, int near, int far, int opening) {
        Frame before = close.getFrameBefore();
        return anyOf(before.reaches(far, LOAD | RECENT_OPENING), before.exists(far, opening, SOURCE, device -> {
            Frame opened = before.withPosition(device, false);
            return allOf(
                    anyOf(
                            opened.connects(far, scope.model().getNode1(device)),
                            opened.connects(far, scope.model().getNode2(device))),
                    joinsUnobservedSource(opened, scope, near, far));
        }));
    }

    private static Formula joinsUnobservedSource(Frame frame, RuleScope scope, int near, int far) {
        return allOf(
                not(frame.reaches(far, SOURCE)),
                frame.reaches(far, FOLLOWING_SOURCE),
                frame.reaches(near, scope.addFollowingSources(VOLTAGE)),
                not(frame.connects(near, far)),
                Formula.defer(() -> hasUnobservedSource(frame, far, scope.model())));
    }

    /** The recent closings divide the side of {@code start} into parts, so each part has {@code start} or a terminal of one. */
    private static Formula hasUnobservedSource(Frame frame, int start, GridModel model) {
        IntFunction<Formula> hasPart = node -> allOf(isUnobserved(frame, node), frame.connects(start, node));
        return !hasSensors(model)
                ? Formula.of(true)
                : anyOf(
                        isUnobserved(frame, start),
                        frame.exists(
                                start,
                                RECENT_CLOSING,
                                SOURCE,
                                device -> anyOf(
                                        hasPart.apply(model.getNode1(device)), hasPart.apply(model.getNode2(device)))));
    }

    private static Formula isUnobserved(Frame frame, int node) {
        Frame part = frame.withView(View.OBSERVATION);
        return allOf(not(part.reaches(node, SENSOR)), part.reaches(node, FOLLOWING_SOURCE));
    }

    /** Without any sensor, a search for one would cover the whole island. */
    private static boolean hasSensors(GridModel model) {
        return model.getSwitchCount() < model.getPoints().size();
    }
}
