package io.interlock.core.state.table;

import io.interlock.core.kernel.network.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.Position;
import io.interlock.core.topology.TopologyState;
import java.util.Arrays;

/**
 * The part of a model's activation that depends on the two models alone, so that a worker can compute it while the
 * proposal awaits approval. Immutable.
 */
final class ModelMigration {
    private final String previousModelHash;
    private final int[] previousPoints;
    private final int[] previousSections;
    private final TopologyState initialTopology;

    ModelMigration(CompiledModel previous, CompiledModel next) {
        previousModelHash = previous.getEncoded().hash();
        previousPoints = new int[next.getGrid().getPoints().size()];
        Arrays.setAll(previousPoints, point -> next.findEqualPoint(point, previous));
        previousSections = new int[next.getGrid().getSectionCount()];
        Arrays.setAll(previousSections, section -> next.findEqualSection(section, previous));
        initialTopology = createNormalTopology(next.getGrid());
    }

    boolean startsFrom(CompiledModel model) {
        return previousModelHash.equals(model.getEncoded().hash());
    }

    /** Returns the equal point of the previous model, or {@link IdIndex#ABSENT}. */
    int getPreviousPoint(int point) {
        return previousPoints[point];
    }

    /** Returns the equal section of the previous model, or {@link IdIndex#ABSENT}. */
    int getPreviousSection(int section) {
        return previousSections[section];
    }

    /** Returns a topology of the next model. The caller must set the reading of every point. */
    TopologyState createTopology() {
        return initialTopology.copy();
    }

    /** Setting a reading is cheapest if it does not change, and most switches are in their normal position. */
    private static TopologyState createNormalTopology(GridModel model) {
        TopologyState topology = new TopologyState(model);
        for (int point = 0; point < model.getPoints().size(); point++) {
            if (model.isSwitch(point)) {
                topology.setReading(
                        point,
                        model.getSwitch(point).normalPosition() == Position.CLOSED ? Reading.CLOSED : Reading.OPEN);
            } else {
                topology.setReading(point, Reading.LIVE);
            }
        }
        return topology;
    }
}
