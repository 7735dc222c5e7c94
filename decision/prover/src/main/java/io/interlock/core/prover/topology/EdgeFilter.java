package io.interlock.core.prover.topology;

import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.model.EdgeKind;
import java.util.stream.IntStream;

/** The edges of the certain or the possible graph of one view. The masks have one bit for each {@link EdgeKind}. */
record EdgeFilter(int conductingKinds, int switchedKinds, boolean includesUncertain) {
    /** {@code mode} is CERTAIN or POSSIBLE. */
    static EdgeFilter of(View view, Mode mode) {
        return new EdgeFilter(selectKinds(view, Truth.TRUE), selectKinds(view, Truth.UNCERTAIN), mode == Mode.POSSIBLE);
    }

    private static int selectKinds(View view, Truth value) {
        return IntStream.range(0, EdgeKind.values().length)
                .map(kind -> view.getValue(kind) == value ? 1 << kind : 0)
                .sum();
    }
}
