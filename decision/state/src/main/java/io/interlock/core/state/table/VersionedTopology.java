package io.interlock.core.state.table;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.RetainedReadings.RetainedReading;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/** The topology that the rules read, with the network version of the last change to each section. */
public final class VersionedTopology {
    private final CompiledModel compiled;
    private final GridModel model;
    private final TopologyState topology;
    private final long[] sectionVersions;

    VersionedTopology(CompiledModel compiled, long[] sectionVersions) {
        this(compiled, new TopologyState(compiled.getGrid()), sectionVersions);
    }

    private VersionedTopology(CompiledModel compiled, TopologyState topology, long[] sectionVersions) {
        this.compiled = compiled;
        this.model = compiled.getGrid();
        this.topology = topology;
        this.sectionVersions = sectionVersions;
    }

    VersionedTopology copy() {
        return new VersionedTopology(compiled, topology.copy(), sectionVersions.clone());
    }

    /** Returns a topology of {@code next}, with readings yet to be set, in which only new and changed sections have {@code version}. */
    VersionedTopology migrateVersions(CompiledModel next, ModelMigration migration, long version) {
        long[] versions = new long[next.getGrid().getSectionCount()];
        for (int section = 0; section < versions.length; section++) {
            int previous = migration.getPreviousSection(section);
            versions[section] = previous == IdIndex.ABSENT ? version : sectionVersions[previous];
        }
        TopologyState nextTopology = migration.createTopology();
        for (RetainedReading retained : listRetainedReadings()) {
            int point = migration.getNextPoint(retained.point());
            if (point != IdIndex.ABSENT) {
                nextTopology
                        .getRetainedReadings()
                        .addEntry(new RetainedReading(point, retained.reading(), retained.lossVersion()));
            }
        }
        return new VersionedTopology(next, nextTopology, versions);
    }

    public CompiledModel getCompiledModel() {
        return compiled;
    }

    public GridModel getModel() {
        return model;
    }

    public TopologyState getTopology() {
        return topology;
    }

    public long getSectionVersion(int section) {
        return sectionVersions[section];
    }

    List<Long> getSectionVersions() {
        return new LongArrayList(sectionVersions);
    }

    /** Lists the readings that any outstanding permit retains, oldest first. */
    List<RetainedReading> listRetainedReadings() {
        long oldestVersion = topology.listOutstanding().stream()
                .mapToLong(OutstandingCommand::checkVersion)
                .min()
                .orElse(OutstandingCommand.NO_RETENTION);
        return topology.getRetainedReadings().listEntries(oldestVersion);
    }

    /** Sets an effective reading. A change from one cause of "unknown" to another keeps the section versions. */
    void updateReading(int point, Reading reading, Transaction transaction) {
        Reading previous = topology.getReading(point);
        if (previous != reading) {
            topology.setReading(point, reading);
            topology.getRetainedReadings().recordChange(point, previous, reading, transaction.getVersion());
            boolean isIgnored = !model.isSwitch(point) && topology.isOutOfService(point);
            if (!(previous.isUnknown() && reading.isUnknown()) && !isIgnored) {
                markPointChanged(point, transaction);
            }
        }
    }

    void markPointChanged(int point, Transaction transaction) {
        markNodeChanged(model.getNode1(point), transaction);
        if (model.getNode2(point) != IdIndex.ABSENT) {
            markNodeChanged(model.getNode2(point), transaction);
        }
    }

    void markNodeChanged(int node, Transaction transaction) {
        sectionVersions[model.getNodeSection(node)] = transaction.getVersion();
    }
}
