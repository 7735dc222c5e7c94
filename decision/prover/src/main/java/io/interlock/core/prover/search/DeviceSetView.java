package io.interlock.core.prover.search;

import it.unimi.dsi.fastutil.ints.AbstractIntSet;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntIterators;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The devices that satisfy a predicate. A search tests a few of them, so they need not be listed. */
final class DeviceSetView extends AbstractIntSet {
    private final int deviceCount;
    private final IntPredicate predicate;

    DeviceSetView(int deviceCount, IntPredicate predicate) {
        this.deviceCount = deviceCount;
        this.predicate = predicate;
    }

    @Override
    public boolean contains(int device) {
        return device < deviceCount && predicate.test(device);
    }

    @Override
    public IntIterator iterator() {
        return IntIterators.asIntIterator(streamDevices().iterator());
    }

    @Override
    public int size() {
        return (int) streamDevices().count();
    }

    private IntStream streamDevices() {
        return IntStream.range(0, deviceCount).filter(this::contains);
    }
}
