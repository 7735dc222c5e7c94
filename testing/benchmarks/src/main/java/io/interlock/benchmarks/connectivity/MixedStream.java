package io.interlock.benchmarks.connectivity;

import io.interlock.benchmarks.check.SkewedDevices;
import io.interlock.core.api.Certainty;
import io.interlock.core.api.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.topology.TopologyState;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * A seeded, cyclic stream of position changes and queries, skewed toward a few stations. A switch travels out of its
 * normal position and later back, so that about 100 are in travel and 100 displaced at any time.
 */
final class MixedStream {
    private static final int LENGTH = 1 << 16;
    private static final int[] PHASE_DELAYS = {0, 50, 150, 200};

    private final int[] changedDevices = new int[LENGTH];
    private final Reading[] readings = new Reading[LENGTH];
    private final int[] queriedDevices;
    private int changeIndex;
    private int queryIndex;

    MixedStream(TopologyState normalState) {
        GridModel model = normalState.getModel();
        SkewedDevices devices = new SkewedDevices(model, new Random(1));
        queriedDevices = drawDevices(model, devices, LENGTH);
        int[] movedDevices = drawDevices(model, devices, LENGTH / PHASE_DELAYS.length);
        for (int index = 0; index < LENGTH; index++) {
            int phase = index % PHASE_DELAYS.length;
            int device =
                    movedDevices[Math.floorMod(index / PHASE_DELAYS.length - PHASE_DELAYS[phase], movedDevices.length)];
            boolean isClosed = (normalState.getReading(device) == Reading.CLOSED) == (phase == 3);
            changedDevices[index] = device;
            readings[index] = phase % 2 == 0 ? Reading.INTERMEDIATE : isClosed ? Reading.CLOSED : Reading.OPEN;
        }
    }

    /** Applies {@code changeCount} changes and queries one device. Returns 2 for a certain bypass, 1 for a possible one. */
    int runStep(Connectivity connectivity, int changeCount) {
        for (int count = 0; count < changeCount; count++) {
            connectivity.setReading(changedDevices[changeIndex], readings[changeIndex]);
            changeIndex = (changeIndex + 1) % LENGTH;
        }
        int device = queriedDevices[queryIndex];
        queryIndex = (queryIndex + 1) % LENGTH;
        return connectivity.isBypassed(device, Certainty.CERTAIN)
                ? 2
                : connectivity.isBypassed(device, Certainty.POSSIBLE) ? 1 : 0;
    }

    private static int[] drawDevices(GridModel model, SkewedDevices devices, int count) {
        return IntStream.generate(devices::drawDevice)
                .filter(device -> model.getNode2(device) != IdIndex.ABSENT)
                .limit(count)
                .toArray();
    }
}
