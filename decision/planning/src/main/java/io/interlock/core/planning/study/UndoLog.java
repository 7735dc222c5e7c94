package io.interlock.core.planning.study;

import io.interlock.core.api.Reading;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Makes the changes of a study, and undoes them in reverse order. */
final class UndoLog {
    private final TopologyState topology;
    private final List<Runnable> undoActions = new ArrayList<>();

    UndoLog(TopologyState topology) {
        this.topology = topology;
    }

    void setReading(int point, Reading reading) {
        Reading previous = topology.getReading(point);
        topology.setReading(point, reading);
        undoActions.add(() -> topology.setReading(point, previous));
    }

    void flipBits(BitSet bits, IntList indexes) {
        Runnable flip = () -> indexes.forEach(bits::flip);
        flip.run();
        undoActions.add(flip);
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
