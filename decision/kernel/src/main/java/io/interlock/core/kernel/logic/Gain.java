package io.interlock.core.kernel.logic;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.REPORTED_EARTH;

import io.interlock.core.kernel.logic.Formula.Junction;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Formula.Quantifier;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.SwitchKind;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Derives, from any formula, the formula "it is true with a device moved, and false with that device unmoved". This
 * turns each rule into its conflict condition, so no rule has conflict code of its own.
 *
 * @param readsOpen whether the possible graph lacks the device while it has no permit
 */
public record Gain(Movement movement, boolean readsOpen) {
    public Formula deriveFormula(Formula formula) {
        return switch (formula) {
            case Literal literal -> deriveLiteral(literal);
            case Junction(boolean isAll, List<Formula> operands) ->
                allOf(Formula.mapOperands(false, operands, this::deriveFormula), constrainJunction(formula, isAll));
            case Quantifier(boolean isAll, Domain domain, IntFunction<Formula> body) ->
                allOf(
                        new Quantifier(
                                false,
                                domain.withFrame(fixFrame(domain.frame(), !isAll)),
                                element -> deriveFormula(body.apply(element))),
                        constrainJunction(formula, isAll));
        };
    }

    /** If an operand becomes true, a conjunction does if it is true afterwards, and a disjunction if it was false. */
    private Formula constrainJunction(Formula junction, boolean isAll) {
        return isAll ? fixFormula(junction, true) : not(fixFormula(junction, false));
    }

    /** Returns false if the movement can make {@code literal} true in no network. Atoms are monotone. */
    static boolean canSatisfy(Movement movement, Literal literal) {
        Atom atom = literal.atom();
        return literal.isPositive() == movement.isClose()
                && (movement.isEarthingSwitch()
                        ? (atom.features() & (movement.isClose() ? EARTH : EARTH | REPORTED_EARTH)) != 0
                        : atom.frame()
                                        .view()
                                        .getValue(
                                                movement.kind() == SwitchKind.BREAKER
                                                        ? EdgeKind.BREAKER
                                                        : EdgeKind.ISOLATOR)
                                == Truth.UNCERTAIN);
    }

    /** An atom changes only if each of its paths needs the device. */
    private Formula deriveLiteral(Literal literal) {
        Atom atom = literal.atom();
        if (!canSatisfy(movement, literal) || fixFrame(atom.frame(), true).equals(fixFrame(atom.frame(), false))) {
            return Formula.of(false);
        }
        Frame open = atom.frame().withPosition(movement.device(), false);
        Formula needsDevice = movement.isEarthingSwitch()
                ? reachesOnlyTerminal(atom, open, movement.node1())
                : movement.matchEitherSide((near, far) -> allOf(
                        new Literal(atom.withStart(open, far), true),
                        not(open.connects(near, far)),
                        reachesOnlyTerminal(atom, open, near)));
        return atom.frame().mode() == Mode.WORLD ? needsDevice : allOf(needsDevice, not(fixFormula(literal, false)));
    }

    /** The start of {@code atom} reaches {@code terminal}, and neither reaches a target. */
    private static Formula reachesOnlyTerminal(Atom atom, Frame open, int terminal) {
        return allOf(
                new Literal(atom.withStart(open, terminal), false),
                new Literal(atom.withStart(open, atom.start()), false),
                open.connects(atom.start(), terminal));
    }

    private Formula fixFormula(Formula formula, boolean isMoved) {
        return switch (formula) {
            case Literal(Atom atom, boolean isPositive) ->
                new Literal(atom.withStart(fixFrame(atom.frame(), isMoved), atom.start()), isPositive);
            case Junction(boolean isAll, List<Formula> operands) ->
                Formula.mapOperands(isAll, operands, operand -> fixFormula(operand, isMoved));
            case Quantifier(boolean isAll, Domain domain, IntFunction<Formula> body) ->
                new Quantifier(
                        isAll,
                        domain.withFrame(fixFrame(domain.frame(), isMoved)),
                        element -> fixFormula(body.apply(element), isMoved));
        };
    }

    /** The possible graph keeps a device that is about to open, and the certain one lacks one that is about to close. */
    private Frame fixFrame(Frame frame, boolean isMoved) {
        boolean isFixed = switch (frame.mode()) {
            case WORLD -> true;
            case POSSIBLE -> readsOpen;
            case CERTAIN -> isMoved && !movement.isClose();
            default -> throw new IllegalArgumentException("mode " + frame.mode() + " is not defined on one world");
        };
        return isFixed ? frame.withPosition(movement.device(), isMoved == movement.isClose()) : frame;
    }
}
