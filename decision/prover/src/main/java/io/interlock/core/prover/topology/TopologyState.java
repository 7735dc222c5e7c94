package io.interlock.core.prover.topology;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.Kernel;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.search.ProofCache;
import io.interlock.core.prover.search.SearchGuide;
import io.interlock.core.prover.search.WorkMeter;
import io.interlock.core.prover.search.Workspace;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One thread's evaluation context: a {@link NetworkState} with its kernel, its indexes and the arrays of its searches.
 * Reads fill caches, so an instance is not thread-safe even for reading. Threads share {@link TopologyVersion}s.
 */
public final class TopologyState extends NetworkState {
    private final WorkMeter meter = new WorkMeter();
    private final SharedCaches caches;
    private final OverdueIndex overdueIndex = new OverdueIndex(this);
    private @Nullable Kernel kernel;
    private @Nullable Workspace workspace;
    private @Nullable LocalColoring coloring;
    private @Nullable IndexSet pointSet;

    /** Creates a state in which no point has reported. */
    public TopologyState(GridModel model) {
        super(model);
        caches = SharedCaches.createEmpty(this);
    }

    /** Creates a context with the values of {@code version}. Its indexes are built at their first use. */
    public TopologyState(TopologyVersion version) {
        super(version.network);
        caches = version.caches;
    }

    /** Returns the current values in constant time. */
    public TopologyVersion publishVersion() {
        return new TopologyVersion(publishNetwork(), caches);
    }

    /** Returns this context after it has moved to {@code version}, or its successor if that has another model or other caches. */
    public TopologyState openVersion(TopologyVersion version) {
        if (!caches.equals(version.caches)) {
            return createSuccessor(version);
        }
        moveToNetwork(version.network);
        return this;
    }

    /** Returns another context at {@code version}, to replace this one. Only one that has run a check needs a spare's indexes. */
    public TopologyState createSuccessor(TopologyVersion version) {
        return kernel == null ? new TopologyState(version) : version.takeSpareContext();
    }

    /** Builds or updates the indexes that the searches and texts of a check use. It may exceed the limit of the work meter. */
    public void updateSearchIndexes() {
        getWorkspace().updateEarthIndex();
        var unused = overdueIndex.hasDevices();
        if (getModel().getSwitchCount() > 0) {
            colorLocally(0, false);
        }
    }

    /** Returns another context at the current version, whose changes leave this one alone. */
    public TopologyState copy() {
        return new TopologyState(publishVersion());
    }

    public ProofCache getProofCache() {
        return caches.proofs();
    }

    public Kernel getKernel() {
        kernel = kernel == null ? new Kernel(this, new SweepingSupportCache(this, caches.supports()), meter) : kernel;
        return kernel;
    }

    /** Returns the meter that counts and limits all work of the checks on this state. */
    public WorkMeter getWorkMeter() {
        return meter;
    }

    public Workspace getWorkspace() {
        workspace = workspace == null
                ? new Workspace(
                        this,
                        getGuide(),
                        getProofCache(),
                        getWorkMeter(),
                        getKernel().getGraphs())
                : workspace;
        return workspace;
    }

    /** Returns the colors with {@code device} in the given position. The next call invalidates the result. */
    public LocalColoring colorLocally(int device, boolean isClosed) {
        coloring = coloring == null ? new LocalColoring(this) : coloring;
        coloring.setPosition(device, isClosed);
        return coloring;
    }

    /** Returns an empty set of points, which the next call reuses. */
    public IndexSet borrowPointSet() {
        pointSet = pointSet == null ? new IndexSet(getModel().getPoints().size()) : pointSet;
        pointSet.clear();
        return pointSet;
    }

    /** Returns the devices of {@code station} that have an overdue command, in ascending order. */
    public IntSortedSet getOverdueDevices(int station) {
        return overdueIndex.getDevices(station);
    }

    public boolean hasOverdueCommands() {
        return overdueIndex.hasDevices();
    }

    SearchGuide getGuide() {
        return caches.guide();
    }

    /** Returns the reading to show. A sensor is out of service because its value is wrong, so that value is never shown as valid. */
    public Reading getPublishedReading(int point) {
        return isOutOfService(point) ? Reading.BAD_QUALITY : getReading(point);
    }

    /** Returns whether a sensor in service at {@code node} has {@code reading}, which is LIVE or DEAD. */
    public boolean hasSensorReading(int node, Reading reading) {
        IntList points = getModel().getShuntPoints(node);
        for (int index = 0; index < points.size(); index++) {
            if (getPublishedReading(points.getInt(index)) == reading) {
                return true;
            }
        }
        return false;
    }

    /** Returns all outstanding commands, ordered by device and permit id. */
    public List<OutstandingCommand> listOutstanding() {
        return Arrays.stream(listOutstandingDevices())
                .mapToObj(this::getOutstanding)
                .flatMap(List::stream)
                .toList();
    }

    /** Lists the nodes that {@code start} possibly reaches without certainly reaching {@code barrierFeatures}. */
    public IntList listRegion(Frame frame, int start, int barrierFeatures) {
        return requireNonNull(getWorkspace()
                .traversal()
                .listRegion(new Facts(this), frame, start, new Barrier(barrierFeatures), Long.MAX_VALUE));
    }
}
