package io.interlock.core.rules.condition;

import static io.interlock.core.rules.condition.Condition.allOf;
import static io.interlock.core.rules.condition.Condition.anyOf;

import io.interlock.core.model.Action;
import io.interlock.core.model.IdIndex;
import io.interlock.core.rules.condition.Formula.Fact;
import io.interlock.core.topology.Command;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.TopologyState;
import io.interlock.core.topology.View;
import io.interlock.core.topology.search.Avoidance;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Translates between conditions and {@link Formula}s. Every atom is rewritten in terms of the frame in which all forced
 * devices are open, so that atoms from before and after a movement share their facts.
 */
final class FactTable {
    /** The cost of translating an atom, relative to one step of a path search. */
    private static final int STEPS_PER_ATOM = 10;

    private final List<Frame> frames = new ArrayList<>();
    private final IntList terminalNodes = new IntArrayList();
    private final Map<Query, Integer> bounds = new HashMap<>();

    private record Query(Fact fact, int avoidedFeatures, int avoidedTerminals) {}

    int getFrameCount() {
        return frames.size();
    }

    int getTerminalCount() {
        return terminalNodes.size();
    }

    Formula translateCondition(Condition condition, boolean negated) {
        return switch (condition) {
            case Negation negation -> translateCondition(negation.operand(), !negated);
            case Junction junction ->
                Formula.createGate(
                        junction.isConjunction() != negated,
                        List.of(junction.operands()),
                        operand -> translateCondition(operand, negated));
            case Reachability atom -> translateAtom(atom, negated);
        };
    }

    /** Returns the atom of {@code fact}. {@code avoidedTerminals} is a bit set of terminal indices. */
    Reachability createAtom(Fact fact, int avoidedFeatures, int avoidedTerminals) {
        IntList avoidedNodes = new IntArrayList();
        for (int remaining = avoidedTerminals; remaining != 0; remaining &= remaining - 1) {
            avoidedNodes.add(terminalNodes.getInt(Integer.numberOfTrailingZeros(remaining)));
        }
        return new Reachability(
                frames.get(fact.frame()),
                terminalNodes.getInt(fact.terminal()),
                fact.isConnection() ? terminalNodes.getInt(fact.otherTerminal()) : IdIndex.ABSENT,
                fact.features(),
                new Avoidance(avoidedFeatures, avoidedNodes));
    }

    /** Returns the result of the path search for {@code fact} with no point assigned. */
    int getBound(Fact fact, int avoidedFeatures, int avoidedTerminals) {
        return bounds.computeIfAbsent(
                new Query(fact, avoidedFeatures, avoidedTerminals),
                query -> createAtom(fact, avoidedFeatures, avoidedTerminals).computeBound());
    }

    private Formula translateAtom(Reachability atom, boolean negated) {
        atom.frame().graph().getWhatIf().getPathSearch().countSteps(STEPS_PER_ATOM);
        TreeSet<Integer> forcedDevices = new TreeSet<>();
        Overlay base = atom.frame().overlay();
        for (; base instanceof Overlay.Forced forced; base = forced.base()) {
            forcedDevices.add(forced.device());
        }
        for (int device : forcedDevices) {
            if (atom.frame().overlay().getState(device) == PointState.ACTIVE) {
                return translateCondition(expandDevice(atom, device), negated);
            }
            base = base.withPosition(device, false);
        }
        Frame frame = new Frame(atom.frame().graph(), base);
        // A path in a local view is a conducting path too, which relates the facts of the two frames.
        List<Frame> impliedFrames = negated || frame.graph().getView().isGridWide()
                ? List.of(frame)
                : List.of(frame, frame.withView(View.CONDUCTING));
        return Formula.createGate(true, impliedFrames, implied -> createFact(implied, atom, negated));
    }

    /** A path either avoids the closed {@code device} or crosses it once. */
    private static Condition expandDevice(Reachability atom, int device) {
        TopologyState state = atom.frame().graph().getWhatIf().getState();
        Movement link = Movement.of(state.getModel(), new Command(device, Action.CLOSE, false));
        Frame open = atom.frame().withPosition(device, false);
        Condition direct = new Reachability(open, atom.start(), atom.target(), atom.features(), atom.avoidance());
        if (link.isEarthingSwitch()) {
            return (state.getShuntFeatures(device) & atom.features()) == 0
                    ? direct
                    : anyOf(direct, open.connects(atom.start(), link.node1()));
        }
        return !link.affectsView(open.graph().getView())
                ? direct
                : anyOf(
                        direct,
                        link.matchEitherSide((near, far) -> allOf(
                                open.connects(atom.start(), near),
                                new Reachability(open, far, atom.target(), atom.features(), atom.avoidance()))));
    }

    private Formula createFact(Frame frame, Reachability atom, boolean negated) {
        if (!frames.contains(frame)) {
            frames.add(frame);
        }
        int first = internTerminal(atom.start());
        int second = atom.target() == IdIndex.ABSENT ? first : internTerminal(atom.target());
        int features = atom.features() & frame.graph().getWhatIf().getState().getAvailableFeatures();
        Fact fact = new Fact(
                frames.indexOf(frame),
                Math.min(first, second),
                Math.max(first, second),
                features == 0 ? atom.features() : features,
                true);
        int bound = getBound(fact, atom.avoidance().features(), 0);
        if (bound == Condition.SATISFIED || bound == Condition.REFUTED) {
            return (bound == Condition.SATISFIED) == negated ? Formula.FALSE : Formula.TRUE;
        }
        return negated ? fact.negate() : fact;
    }

    private int internTerminal(int node) {
        if (!terminalNodes.contains(node)) {
            terminalNodes.add(node);
        }
        return terminalNodes.indexOf(node);
    }
}
