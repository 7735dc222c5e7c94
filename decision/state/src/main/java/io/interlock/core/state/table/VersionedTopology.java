package io.interlock.core.state.table;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.RetainedReadings.RetainedReading;
import io.interlock.core.kernel.storage.PagedLongArray;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.prover.topology.TopologyVersion;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The topology that the rules read, with the network version of the last change to each section. */
public final class VersionedTopology {
    private final CompiledModel compiled;
    private final GridModel model;
    private final PagedLongArray sectionVersions;
    private final RecentMovements recentMovements;

    /** Null in a published version, which has no thread's context. */
    private final @Nullable TopologyState topology;

    /** Null unless this belongs to a published version. */
    private final @Nullable TopologyVersion publishedTopology;

    VersionedTopology(CompiledModel compiled, long[] sectionVersions) {
        this(
                compiled,
                PagedLongArray.copyOf(sectionVersions),
                new RecentMovements(compiled.getGrid()),
                new TopologyState(compiled.getGrid()),
                null);
    }

    private VersionedTopology(
            CompiledModel compiled,
            PagedLongArray sectionVersions,
            RecentMovements recentMovements,
            @Nullable TopologyState topology,
            @Nullable TopologyVersion publishedTopology) {
        this.compiled = compiled;
        this.model = compiled.getGrid();
        this.sectionVersions = sectionVersions;
        this.recentMovements = recentMovements;
        this.topology = topology;
        this.publishedTopology = publishedTopology;
    }

    /** Returns an immutable copy, which supports only {@link #openVersion}. */
    VersionedTopology publishVersion() {
        return new VersionedTopology(
                compiled,
                sectionVersions.copy(),
                recentMovements.copy(),
                null,
                getTopology().publishVersion());
    }

    /** Returns a usable copy of this published version. It takes over the context of {@code previous} if that fits. */
    VersionedTopology openVersion(@Nullable VersionedTopology previous) {
        TopologyVersion version = requireNonNull(publishedTopology);
        TopologyState context = previous == null
                ? new TopologyState(version)
                : previous.getTopology().openVersion(version);
        return new VersionedTopology(compiled, sectionVersions.copy(), recentMovements.copy(), context, null);
    }

    /** Returns a usable copy of this published version, to replace {@code predecessor}, which stays usable. */
    VersionedTopology openSuccessor(VersionedTopology predecessor) {
        TopologyState context = predecessor.getTopology().createSuccessor(requireNonNull(publishedTopology));
        return new VersionedTopology(compiled, sectionVersions.copy(), recentMovements.copy(), context, null);
    }

    /**
     * Takes the readings and section versions in which {@code current} differs from the published {@code base}. Both have the
     * previous model. New and changed sections get {@code version}.
     */
    void migrateChanges(
            VersionedTopology current, @Nullable VersionedTopology base, ModelMigration migration, long version) {
        current.sectionVersions.forEachDifference(base == null ? null : base.sectionVersions, section -> {
            if (migration.getNextSection(section) != IdIndex.ABSENT) {
                sectionVersions.set(migration.getNextSection(section), current.getSectionVersion(section));
            }
        });
        migration.getNewSections().forEach(section -> sectionVersions.set(section, version));

        int pointCount = current.model.getPoints().size();
        IntConsumer copyReadings = key -> {
            if (key < pointCount && migration.getNextPoint(key) != IdIndex.ABSENT) {
                getTopology().copyReadings(migration.getNextPoint(key), current.getTopology(), key);
            }
        };
        if (base == null) {
            IntStream.range(0, pointCount).forEach(copyReadings);
        } else {
            requireNonNull(base.publishedTopology).forEachDifferentKey(current.getTopology(), copyReadings);
        }
    }

    public CompiledModel getCompiledModel() {
        return compiled;
    }

    public GridModel getModel() {
        return model;
    }

    public TopologyState getTopology() {
        return requireNonNull(topology);
    }

    RecentMovements getRecentMovements() {
        return recentMovements;
    }

    public long getSectionVersion(int section) {
        return sectionVersions.get(section);
    }

    List<Long> getSectionVersions() {
        return LongArrayList.wrap(sectionVersions.toArray());
    }

    /** Lists the readings that any outstanding permit retains, or would with {@code minCheckVersion}, oldest first. */
    List<RetainedReading> listRetainedReadings(long minCheckVersion) {
        long oldestVersion = getTopology().listOutstanding().stream()
                .mapToLong(OutstandingCommand::checkVersion)
                .reduce(minCheckVersion, Math::min);
        return getTopology().getRetainedReadings().listEntries(oldestVersion);
    }

    /** Sets an effective reading. A change from one cause of "unknown" to another keeps the section versions. */
    void updateReading(int point, Reading reading, Transaction transaction) {
        Reading previous = getTopology().getReading(point);
        if (previous != reading) {
            getTopology().changeReading(point, reading, transaction.getVersion());
            if (previous == Reading.OPEN || reading == Reading.OPEN) {
                recentMovements.recordMovement(point, transaction.getLogTimeMs(), getTopology());
            }
            boolean isIgnored = !model.isSwitch(point) && getTopology().isOutOfService(point);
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
        sectionVersions.set(model.getNodeSection(node), transaction.getVersion());
    }
}
