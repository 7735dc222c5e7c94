package io.interlock.core.rules.condition;

import io.interlock.core.model.IdIndex;
import io.interlock.core.rules.sat.Circuit;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The meaning of each input of a circuit: an uncertain point is active, or an {@link ExteriorPath} exists. */
final class Inputs {
    private final Circuit circuit;
    private final Int2IntOpenHashMap literalsByPoint = new Int2IntOpenHashMap();
    private final Int2IntOpenHashMap pointsByLiteral = new Int2IntOpenHashMap();
    private final Object2IntOpenHashMap<ExteriorPath> literalsByPath = new Object2IntOpenHashMap<>();
    private final Int2ObjectOpenHashMap<ExteriorPath> pathsByLiteral = new Int2ObjectOpenHashMap<>();

    Inputs(Circuit circuit) {
        this.circuit = circuit;
    }

    int encodePoint(int point) {
        int literal = literalsByPoint.get(point);
        if (literal == Circuit.FALSE) {
            literal = circuit.createInput();
            literalsByPoint.put(point, literal);
            pointsByLiteral.put(literal, point);
        }
        return literal;
    }

    int encodePath(ExteriorPath path) {
        int literal = literalsByPath.getInt(path);
        if (literal == Circuit.FALSE) {
            literal = circuit.createInput();
            literalsByPath.put(path, literal);
            pathsByLiteral.put(literal, path);
        }
        return literal;
    }

    /** Returns the point that {@code literal} says is active, or {@link IdIndex#ABSENT}. */
    int findPoint(int literal) {
        return pointsByLiteral.getOrDefault(literal, IdIndex.ABSENT);
    }

    /** Returns the path that {@code literal} says exists, or null. */
    @Nullable
    ExteriorPath findPath(int literal) {
        return pathsByLiteral.get(literal);
    }

    /** Returns whether one of {@code literals} says that {@code path} does not exist. */
    boolean isExcluded(ExteriorPath path, IntSet literals) {
        return literalsByPath.containsKey(path) && literals.contains(Circuit.negate(literalsByPath.getInt(path)));
    }
}
