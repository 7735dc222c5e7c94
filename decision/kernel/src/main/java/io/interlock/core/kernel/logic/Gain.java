package io.interlock.core.kernel.logic;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.anyOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.REPORTED_EARTH;

import io.interlock.core.kernel.logic.Formula.Deferred;
import io.interlock.core.kernel.logic.Formula.Junction;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Formula.Quantifier;
import io.interlock.core.model.IdIndex;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Derives, from any formula, the formula "it is true with a device moved, and false with that device unmoved". This
 * turns each rule into its conflict condition, so no rule has conflict code of its own.
 */
public record Gain(SwitchMovement movement) {
    public Formula deriveFormula(Formula formula) {
        return switch (formula) {
            case Literal literal -> deriveLiteral(literal);
            case Deferred deferred -> deferred.isRedundant ? Formula.of(false) : deriveFormula(deferred.getFormula());
            case Junction(boolean isAll, List<Formula> operands) ->
                constrainJunction(Formula.mapOperands(false, operands, this::deriveFormula), formula, isAll);
            case Quantifier quantifier
            when quantifier.isAll() -> constrainJunction(losesElement(quantifier.domain()), formula, true);
            case Quantifier quantifier -> mapBody(quantifier, this::deriveBody);
        };
    }

    /** If an operand becomes true, a conjunction does if it is true afterwards, and a disjunction if it was false. */
    private Formula constrainJunction(Formula operandGain, Formula junction, boolean isAll) {
        return allOf(
                operandGain,
                Formula.defer(() -> isAll ? fixFormula(junction, true) : not(fixFormula(junction, false))));
    }

    /** An opening separates an element of {@code domain} from its start. */
    private Formula losesElement(Domain domain) {
        Atom atom = new Atom(domain.frame(), domain.start(), domain.feature(), IdIndex.ABSENT, null);
        return movement.isClose() ? Formula.of(false) : crossesDevice(atom, (near, far) -> Formula.of(true));
    }

    /** The domain of the result is the one with the device moved. */
    private Formula mapBody(Quantifier quantifier, UnaryOperator<Formula> function) {

        Domain domain = quantifier.domain();
        Frame frame = domain.frame().withPosition(movement.device(), movement.isClose());
        return new Quantifier(
                quantifier.isAll(),
                new Domain(frame, domain.start(), domain.feature(), domain.barrierFeatures()),
                element -> Formula.defer(() -> function.apply(quantifier.createBody(element))));
    }

    /** Most bodies are false with the device moved, which is cheaper to show than the lack of a gain. */
    private Formula deriveBody(Formula body) {
        return allOf(fixFormula(body, true), Formula.defer(() -> deriveFormula(body)));
    }

    /** Atoms are monotone, so a close can only make them true, and an opening only false. */
    private Formula deriveLiteral(Literal literal) {
        Mode mode = literal.atom().frame().mode();
        if (mode != Mode.WORLD && mode != Mode.UNCOMMANDED_ACTIVE) {
            throw new IllegalArgumentException("in mode " + mode + ", a frame does not follow the moved device");
        }
        Literal open = avoidsDevice(literal.atom(), literal.atom().start());
        return literal.isPositive() == movement.isClose()
                ? allOf(usesDevice(open.atom()), not(open))
                : Formula.of(false);
    }

    /** With the device closed, {@code atom} holds if {@link #avoidsDevice} or this formula does. */
    private Formula usesDevice(Atom atom) {
        return crossesDevice(atom, (near, far) -> not(avoidsDevice(atom, near)));
    }

    /** The start of {@code atom} reaches a target through the device, whose terminals satisfy {@code condition}. */
    private Formula crossesDevice(Atom atom, SwitchMovement.SidedFormula condition) {
        Frame open = atom.frame().withPosition(movement.device(), false);
        SwitchMovement.SidedFormula entersDevice =
                (near, far) -> allOf(condition.createFormula(near, far), open.connects(atom.start(), near));
        if (movement.isEarthingSwitch()) {
            boolean isTarget = (atom.features() & (movement.isClose() ? EARTH : EARTH | REPORTED_EARTH)) != 0;
            return isTarget ? entersDevice.createFormula(movement.node1(), IdIndex.ABSENT) : Formula.of(false);
        }
        return !movement.changesView(open.view())
                ? Formula.of(false)
                : movement.matchEitherSide((near, far) -> allOf(
                        avoidsDevice(atom, far), not(open.connects(near, far)), entersDevice.createFormula(near, far)));
    }

    /** {@code start} reaches a target of {@code atom} with the device open. */
    private Literal avoidsDevice(Atom atom, int start) {
        return Formula.ofAtom(atom.withStart(atom.frame().withPosition(movement.device(), false), start), true);
    }

    /** Both results use the same atoms, those with the device open, so that a proof can relate them. */
    private Formula fixFormula(Formula formula, boolean isMoved) {
        return switch (formula) {
            case Literal(Atom atom, boolean isPositive) -> {
                Literal open = avoidsDevice(atom, atom.start());
                Formula path = isMoved == movement.isClose() ? anyOf(open, usesDevice(open.atom())) : open;
                yield isPositive ? path : not(path);
            }

            case Deferred deferred ->
                new Deferred(() -> fixFormula(deferred.getFormula(), isMoved), deferred.isRedundant);
            case Junction(boolean isAll, List<Formula> operands) ->
                Formula.mapOperands(isAll, operands, operand -> fixFormula(operand, isMoved));
            // That no other element is violated without the movement is not asked, which can only add conflicts.
            case Quantifier quantifier ->
                isMoved ? mapBody(quantifier, body -> fixFormula(body, true)) : Formula.of(false);
        };
    }
}
