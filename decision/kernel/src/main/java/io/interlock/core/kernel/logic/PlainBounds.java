package io.interlock.core.kernel.logic;

import static java.util.Objects.requireNonNull;

import io.interlock.core.kernel.logic.Formula.Deferred;
import io.interlock.core.kernel.logic.Formula.Junction;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Formula.Quantifier;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Evaluates a formula on the certain and the possible graph, without a proof and without case analysis. */
public final class PlainBounds {
    private final Facts facts;
    private final WorldSet worlds;
    private final Traversal traversal;
    private final Map<Atom, Truth> valueByAtom = new HashMap<>();

    public PlainBounds(WorldSet worlds, Traversal traversal) {
        this.worlds = worlds;
        this.traversal = traversal;
        facts = worlds.getFacts();
    }

    /** Returns true only if {@code formula} holds in all of the worlds. */
    public boolean provesFormula(Formula formula) {
        if (formula instanceof Literal(Atom atom, boolean isPositive)) {
            return getValue(atom) == Truth.of(isPositive);
        }
        boolean isDisjunction = (formula instanceof Junction junction && !junction.isAll())
                || (formula instanceof Quantifier quantifier && !quantifier.isAll());
        Stream<Formula> operands = streamOperands(formula);
        return isDisjunction ? operands.anyMatch(this::provesFormula) : operands.allMatch(this::provesFormula);
    }

    /** Returns whether an atom of {@code formula} differs between worlds, and has an unknown point before its certain paths. */
    public boolean involvesUnknownReading(Formula formula) {
        if (formula instanceof Literal(Atom atom, boolean unused)) {
            Atom inWorld = atom.withStart(atom.frame().withMode(Mode.WORLD), atom.start());
            return getValue(inWorld) == Truth.UNCERTAIN
                    && !traversal.visitRegion(
                            worlds,
                            inWorld.frame(),
                            IntList.of(inWorld.start()),
                            Barrier.ofTargets(inWorld),
                            Long.MAX_VALUE,
                            node -> !hasUnknownPoint(node));
        }
        return streamOperands(formula).anyMatch(this::involvesUnknownReading);
    }

    private Stream<Formula> streamOperands(Formula formula) {
        return switch (formula) {
            case Literal unused -> Stream.empty();
            case Junction junction -> junction.operands().stream();
            case Deferred deferred -> deferred.isRedundant ? Stream.empty() : Stream.of(deferred.getFormula());
            case Quantifier quantifier ->
                requireNonNull(quantifier.domain().listElements(facts, traversal, Long.MAX_VALUE))
                        .intStream()
                        .mapToObj(quantifier::createBody);
        };
    }

    private Truth getValue(Atom atom) {
        return valueByAtom.computeIfAbsent(atom, this::computeValue);
    }

    private Truth computeValue(Atom atom) {
        if (ProofChecker.checkComponent(worlds, atom, traversal, Long.MAX_VALUE)) {
            return Truth.TRUE;
        }
        return ProofChecker.checkCut(worlds, List.of(), new Step.Cut(atom, false), traversal, Long.MAX_VALUE)
                ? Truth.FALSE
                : Truth.UNCERTAIN;
    }

    /** Earthing switches do not count, because no opening rule reads them. */
    private boolean hasUnknownPoint(int node) {
        return IntStream.range(0, facts.getFeatureIndex().getPointCount(node))
                .map(index -> facts.getFeatureIndex().getPoint(node, index))
                .filter(point ->
                        !facts.getModel().isSwitch(point) || facts.getModel().getNode2(point) != IdIndex.ABSENT)
                .anyMatch(point -> facts.hasAnyFlag(point, Status.UNKNOWN));
    }
}
