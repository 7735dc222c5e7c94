package io.interlock.core.loading;

import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.BitSet;

/** The voltage angle of each terminal, in radians: that of its factorized bus, and an offset for a few. */
final class TerminalAngles {
    private final Factorization base;
    private final double[] busAngles;
    private final BitSet offsetTerminals = new BitSet();
    private final Int2DoubleOpenHashMap offsets = new Int2DoubleOpenHashMap();

    TerminalAngles(Factorization base, double[] busAngles) {
        this.base = base;
        this.busAngles = busAngles;
    }

    void addOffset(int terminal, double offset) {
        offsetTerminals.set(terminal);
        offsets.addTo(terminal, offset);
    }

    double getAngle(int terminal) {
        double angle = busAngles[base.terminalBuses[terminal]];
        return offsetTerminals.get(terminal) ? angle + offsets.get(terminal) : angle;
    }

    /** Returns {@link #getEdgeFlowMw} for each element of {@link FlowNetwork#edges}. */
    float[] computeEdgeFlowsMw(FlowNetwork network) {
        float[] flowsMw = new float[network.edges.length];
        for (int index = 0; index < flowsMw.length; index++) {
            flowsMw[index] = (float) (network.edgeSusceptances[index]
                    * (busAngles[base.edgeBuses[2 * index]] - busAngles[base.edgeBuses[2 * index + 1]]));
        }
        offsets.keySet().forEach(terminal -> {
            int index = network.edgeIndices[terminal];
            if (index != IdIndex.ABSENT) {
                flowsMw[index] = (float) getEdgeFlowMw(network, network.edges[index]);
            }
        });
        return flowsMw;
    }

    /** Returns the MW from the node into the edge of {@code terminal}. */
    double getEdgeFlowMw(FlowNetwork network, int terminal) {
        return network.susceptances[terminal] * (getAngle(terminal) - getAngle(network.partners[terminal]));
    }
}
