package io.interlock.core.loading;

import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.BitSet;

/** The voltage angle of each terminal, in radians: that of its factorized bus, and an offset for a few. */
final class TerminalAngles {
    private final int[] terminalBuses;
    private final double[] busAngles;
    private final BitSet offsetTerminals = new BitSet();
    private final Int2DoubleOpenHashMap offsets = new Int2DoubleOpenHashMap();

    TerminalAngles(int[] terminalBuses, double[] busAngles) {
        this.terminalBuses = terminalBuses;
        this.busAngles = busAngles;
    }

    void addOffset(int terminal, double offset) {
        offsetTerminals.set(terminal);
        offsets.addTo(terminal, offset);
    }

    double getAngle(int terminal) {
        double angle = busAngles[terminalBuses[terminal]];
        return offsetTerminals.get(terminal) ? angle + offsets.get(terminal) : angle;
    }

    /** Returns the MW from the node into the edge of {@code terminal}. */
    double getEdgeFlowMw(FlowNetwork network, int terminal) {
        return network.susceptances[terminal] * (getAngle(terminal) - getAngle(network.partners[terminal]));
    }
}
