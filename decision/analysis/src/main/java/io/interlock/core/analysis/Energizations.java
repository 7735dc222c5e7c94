package io.interlock.core.analysis;

import io.interlock.core.api.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.prover.topology.ComponentLabels;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;

/** Tells from positions and voltage sensors whether a node is live, dead or neither for certain. A source is grid-forming unless a name says otherwise. */
final class Energizations {
    private final ComponentLabels certain;
    private final ComponentLabels possible;
    private final BitSet certainWithSource = new BitSet();
    private final Int2IntMap liveSensorByCertainLabel = new Int2IntOpenHashMap();
    private final BitSet certainWithDeadSensor = new BitSet();

    private final BitSet possibleWithSource = new BitSet();
    private final BitSet possibleWithFollowingSource = new BitSet();
    private final BitSet possibleWithPossiblyLiveSensor = new BitSet();

    Energizations(TopologyState topology) {
        GridModel model = topology.getModel();
        certain = ComponentLabels.labelCertain(topology);
        possible = ComponentLabels.labelPossible(topology);
        for (ModelDefinition.Source source : model.getDefinition().sources()) {
            int node = model.getNodes().requireIndex(source.node());
            if (source.gridFollowing()) {
                possibleWithFollowingSource.set(possible.getLabel(node));
            } else {
                certainWithSource.set(certain.getLabel(node));
                possibleWithSource.set(possible.getLabel(node));
            }
        }
        for (int sensor = model.getSwitchCount(); sensor < model.getPoints().size(); sensor++) {
            Reading reading = topology.getReading(sensor);
            if (reading != Reading.DEAD && !topology.isOutOfService(sensor)) {

                possibleWithPossiblyLiveSensor.set(possible.getLabel(model.getNode1(sensor)));
            }
            if (!reading.isUnknown() && !topology.isOutOfService(sensor)) {
                int label = certain.getLabel(model.getNode1(sensor));
                if (reading == Reading.LIVE) {
                    liveSensorByCertainLabel.putIfAbsent(label, sensor);
                } else {
                    certainWithDeadSensor.set(label);
                }
            }
        }
    }

    boolean reachesSource(int node) {
        return certainWithSource.get(certain.getLabel(node));
    }

    boolean mayReachSource(int node) {
        return possibleWithSource.get(possible.getLabel(node));
    }

    boolean mayReachFollowingSource(int node) {
        return possibleWithFollowingSource.get(possible.getLabel(node));
    }

    /** Returns whether {@code node} certainly reaches a source or a live sensor. */
    boolean isLive(int node) {
        return reachesSource(node) || reachesLiveSensor(node);
    }

    boolean reachesLiveSensor(int node) {
        return findLiveSensor(node) != IdIndex.ABSENT;
    }

    /** Returns a live sensor that {@code node} certainly reaches, or {@link IdIndex#ABSENT}. */
    int findLiveSensor(int node) {
        return liveSensorByCertainLabel.getOrDefault(certain.getLabel(node), IdIndex.ABSENT);
    }

    /** Returns whether {@code node} certainly reaches a dead sensor, and no live one. */
    boolean reachesOnlyDeadSensors(int node) {
        return certainWithDeadSensor.get(certain.getLabel(node)) && !reachesLiveSensor(node);
    }

    boolean mayReachNode(int node, int other) {
        return possible.getLabel(node) == possible.getLabel(other);
    }

    /** Returns whether all sensors that {@code node} may reach read dead, or it certainly reaches a dead one and no live one. */
    boolean readsDead(int node) {
        return !possibleWithPossiblyLiveSensor.get(possible.getLabel(node)) || reachesOnlyDeadSensors(node);
    }

    /** Returns whether no unknown reading can hide a source or a back-feed. One dead sensor proves nothing, as it may have failed. */
    boolean isProvenDead(int node) {
        return !mayReachSource(node)
                && !mayReachFollowingSource(node)
                && !possibleWithPossiblyLiveSensor.get(possible.getLabel(node));
    }

    /** Returns whether {@code node} is not live, and either cannot reach a source or certainly reaches a dead sensor. */
    boolean isDead(int node) {
        return !isLive(node) && (!mayReachSource(node) || certainWithDeadSensor.get(certain.getLabel(node)));
    }
}
