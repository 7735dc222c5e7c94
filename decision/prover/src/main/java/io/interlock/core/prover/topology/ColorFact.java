package io.interlock.core.prover.topology;

import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.FOLLOWING_SOURCE;
import static io.interlock.core.kernel.network.Feature.LIVE_SENSOR;
import static io.interlock.core.kernel.network.Feature.REPORTED_LIVE_SENSOR;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static io.interlock.core.kernel.network.Feature.VOLTAGE;

import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.View;
import java.util.List;

/** The six reachability facts that determine the color of a node, and the one that explains a live sensor. */
enum ColorFact {
    IS_ENERGIZED(View.CONDUCTING, Mode.CERTAIN, VOLTAGE),
    MAY_BE_ENERGIZED(View.CONDUCTING, Mode.POSSIBLE, SOURCE | REPORTED_LIVE_SENSOR),
    IS_EARTHED(View.WITHOUT_TRANSFORMERS, Mode.CERTAIN, EARTH),
    MAY_BE_EARTHED(View.WITHOUT_TRANSFORMERS, Mode.POSSIBLE, EARTH),
    MAY_REACH_LIVE_SENSOR(View.CONDUCTING, Mode.POSSIBLE, LIVE_SENSOR),
    MAY_REACH_FOLLOWING_SOURCE(View.CONDUCTING, Mode.POSSIBLE, FOLLOWING_SOURCE),
    IS_SUPPLIED(View.CONDUCTING, Mode.CERTAIN, SOURCE);

    static final List<ColorFact> ALL = List.of(values());

    @SuppressWarnings("EnumOrdinal") // It is never stored.
    final int index = ordinal();

    final int features;

    @SuppressWarnings("ImmutableEnumChecker") // It is a record of primitives.
    final EdgeFilter edges;
    /** Whether an earthing switch or sensor counts that is only possibly closed or live. */
    final boolean includesUncertainPoints;

    ColorFact(View view, Mode mode, int features) {
        this.features = features;
        edges = EdgeFilter.of(view, mode);
        includesUncertainPoints = mode == Mode.POSSIBLE && (features & REPORTED_LIVE_SENSOR) == 0;
    }
}
