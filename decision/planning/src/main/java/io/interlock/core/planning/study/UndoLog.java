package io.interlock.core.planning.study;

import io.interlock.core.api.Reading;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Makes the changes of a study, and undoes them in reverse order. */
final class UndoLog {
    private final TopologyState topology;
    private final List<Runnable> undoActions = new ArrayList<>();
    private long readingsHash;

    UndoLog(TopologyState topology) {
        this.topology = topology;
    }

    void setReading(int point, Reading reading) {
        Reading previous = topology.getReading(point);
        replaceReading(point, previous, reading);
        undoActions.add(() -> replaceReading(point, reading, previous));
    }

    /** Returns a 64-bit hash of the readings that this log has changed, which does not depend on the order of the changes. */
    long getReadingsHash() {
        return readingsHash;
    }

    private void replaceReading(int point, Reading previous, Reading next) {
        topology.setReading(point, next);
        readingsHash ^= hashReading(point, previous) ^ hashReading(point, next);
    }

    private static long hashReading(int point, Reading reading) {
        return HashCommon.murmurHash3(((point + 1L) << Byte.SIZE) | reading.ordinal());
    }

    void flipBits(BitSet bits, IntList indexes) {
        Runnable flip = () -> indexes.forEach(bits::flip);
        flip.run();
        undoActions.add(flip);
    }

    void addAction(Runnable undoAction) {
        undoActions.add(undoAction);
    }

    int createSavepoint() {
        return undoActions.size();
    }

    void rollBack(int savepoint) {
        while (undoActions.size() > savepoint) {
            undoActions.removeLast().run();
        }
    }
}
