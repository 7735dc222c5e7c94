package io.interlock.core.kernel.logic;

import static io.interlock.core.kernel.network.Feature.LIVE_SENSOR;
import static io.interlock.core.kernel.network.Feature.REPORTED_LIVE_SENSOR;

import io.interlock.core.kernel.contraction.Contraction;
import io.interlock.core.kernel.contraction.Contraction.Level;
import io.interlock.core.kernel.contraction.VertexRecord;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/** The vertices of a {@link Contraction} at one level, for one view. It is valid as long as the generation of that stays the same. */
final class ContractedGraph implements Graph {
    private static final int POINTS_PER_STEP = 16;

    private final Contraction contraction;
    private final Level level;
    private final boolean followsOpenBreakers;
    private final GridModel model;
    private final StepCounter meter;
    private final VertexRecord record = new VertexRecord();

    ContractedGraph(Contraction contraction, Level level, View view, StepCounter meter) {
        followsOpenBreakers = view.includesView(View.ISOLATION);
        this.contraction = contraction;
        this.level = level;
        this.meter = meter;
        model = contraction.getState().getModel();
    }

    @Override
    public int findVertex(int node) {
        return contraction.findVertex(level, node);
    }

    @Override
    public void selectExits(int vertex, EdgeRange range) {
        contraction.selectRecord(level, vertex, followsOpenBreakers, range.record);
        range.selectRecordEdges(followsOpenBreakers);
    }

    @Override
    public boolean isExact(int vertex) {
        return !contraction.isCoarse(level, vertex);
    }

    @Override
    public boolean hasFeature(WorldSet worlds, Frame frame, int vertex, int features, Truth bound) {
        long vertexFeatures = contraction.getFeatures(level, vertex, record);
        int plainFeatures = (int) vertexFeatures & features;
        if (!isExact(vertex)) {
            return plainFeatures != 0 && bound != Truth.TRUE;
        }
        boolean hidesSensors = worlds.getFacts().substitution() == Facts.Substitution.LIVE_SENSORS_UNKNOWN;
        return (plainFeatures & (hidesSensors ? ~(LIVE_SENSOR | REPORTED_LIVE_SENSOR) : -1)) != 0
                || ((plainFeatures & LIVE_SENSOR) != 0 && hasHiddenSensor(worlds, frame, vertex, bound))
                || (((vertexFeatures >>> Integer.SIZE) & features) != 0
                        && hasPointFeature(worlds, frame, vertex, features, bound));
    }

    @Override
    public void forEachPoint(int vertex, IntConsumer action) {
        VertexRecord cursor = new VertexRecord();
        contraction.selectRecord(level, vertex, followsOpenBreakers, cursor);
        meter.addSteps((cursor.getEndIndex() - cursor.getFirstPointIndex()) / POINTS_PER_STEP);
        for (int index = cursor.getFirstPointIndex(); index < cursor.getEndIndex(); index++) {
            action.accept(cursor.getElement(index));
        }
    }

    @Override
    public int findNode(int vertex, IntPredicate predicate) {
        Adjacency adjacency = model.getAdjacency();
        IntList queue = IntArrayList.of(vertex);
        IntSet reachedNodes = IntOpenHashSet.of(vertex);
        for (int index = 0; index < queue.size(); index++) {
            meter.addSteps(1);
            int node = queue.getInt(index);
            if (predicate.test(node)) {
                return node;
            }
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                if (findVertex(adjacency.getTarget(edge)) == vertex && reachedNodes.add(adjacency.getTarget(edge))) {
                    queue.add(adjacency.getTarget(edge));
                }
            }
        }
        return IdIndex.ABSENT;
    }

    @Override
    public boolean isTarget(WorldSet worlds, Atom atom, int vertex, Truth bound) {
        if (atom.isConnection()) {
            return vertex == findVertex(atom.target()) && (bound != Truth.TRUE || isExact(vertex));
        }
        IntSet ignoredNodes = atom.ignoredNodes();
        return hasFeature(worlds, atom.frame(), vertex, atom.features(), bound)
                && (ignoredNodes == null
                        || !isExact(vertex)
                        || ignoredNodes.intStream().noneMatch(node -> findVertex(node) == vertex)
                        || findNode(vertex, node -> worlds.isTarget(atom, node, bound)) != IdIndex.ABSENT);
    }

    private boolean hasPointFeature(WorldSet worlds, Frame frame, int vertex, int features, Truth bound) {
        contraction.selectRecord(level, vertex, followsOpenBreakers, record);
        int index = record.getFirstPointIndex();
        while (index < record.getEndIndex() && !worlds.givesFeature(frame, record.getElement(index), features, bound)) {
            index++;
        }
        meter.addSteps((index - record.getFirstPointIndex()) / POINTS_PER_STEP);
        return index < record.getEndIndex();
    }

    /** {@code vertex} has a plain live sensor, which {@code worlds} take as unknown unless they assume its value. */
    private boolean hasHiddenSensor(WorldSet worlds, Frame frame, int vertex, Truth bound) {
        if (frame.mode().getValue(Status.UNKNOWN).isAtLeast(bound)) {
            return !worlds.hasAssumptions()
                    || findNode(vertex, node -> worlds.hasFeature(frame, node, LIVE_SENSOR, bound)) != IdIndex.ABSENT;
        }
        return worlds.hasAssumptions()
                && worlds.hasAssumedPoint(point -> point >= model.getSwitchCount()
                        && findVertex(model.getNode1(point)) == vertex
                        && worlds.givesFeature(frame, point, LIVE_SENSOR, bound));
    }
}
