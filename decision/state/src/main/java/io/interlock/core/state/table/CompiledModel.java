package io.interlock.core.state.table;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A model with a 64-bit fingerprint of each point and section, by which an activation matches two models. They are
 * computed on first use, off the state thread, because a restart does not need them.
 */
public final class CompiledModel {
    private final String hash;
    private final GridModel grid;
    private final EquipmentIndex equipment;

    private volatile @Nullable ModelFingerprints fingerprints;
    private @Nullable ModelMigration migration;

    private record ModelFingerprints(Fingerprints points, Fingerprints sections) {}

    public CompiledModel(String hash, GridModel grid) {
        this.hash = hash;
        this.grid = grid;
        equipment = new EquipmentIndex(grid);
    }

    public String getHash() {
        return hash;
    }

    public GridModel getGrid() {
        return grid;
    }

    public EquipmentIndex getEquipment() {
        return equipment;
    }

    /** Returns the first node of the line {@code lineId}, or {@link IdIndex#ABSENT}. */
    public int findLineNode(String lineId) {
        ModelDefinition.Branch line = equipment.findBranch(EquipmentIndex.Type.LINE, lineId);
        return line == null
                ? IdIndex.ABSENT
                : grid.getNodes().findIndex(line.nodes().getFirst());
    }

    /** Returns the point of {@code other} with the id, station and kind of {@code point}, or {@link IdIndex#ABSENT}. */
    public int findEqualPoint(int point, CompiledModel other) {
        return other.getFingerprints().points.indices.get(getFingerprints().points.values[point]);
    }

    /** Returns the section of {@code other} with the nodes and equipment of {@code section}, or {@link IdIndex#ABSENT}. */
    public int findEqualSection(int section, CompiledModel other) {
        return other.getFingerprints().sections.indices.get(getFingerprints().sections.values[section]);
    }

    /** Computes what replacing {@code previous} needs, unless it is cached. A second thread waits for the first one's result. */
    public synchronized ModelMigration getMigration(CompiledModel previous) {
        if (migration == null || !migration.startsFrom(previous)) {
            migration = new ModelMigration(previous, this);
        }
        return migration;
    }

    private ModelFingerprints getFingerprints() {
        ModelFingerprints cached = fingerprints;
        if (cached == null) {
            cached = new ModelFingerprints(
                    new Fingerprints(grid.getPoints().size(), point -> hashPoint(grid, point)),
                    new Fingerprints(
                            grid.getSectionCount(),
                            section -> grid.getSectionNodes(section)
                                    .intStream()
                                    .mapToLong(node -> hashNode(grid, node))
                                    .sum()));
            fingerprints = cached;
        }
        return cached;
    }

    private static long hashPoint(GridModel grid, int point) {
        // The nominal voltage determines a sensor's threshold, and so the meaning of its reading.
        String kind = grid.isSwitch(point)
                ? grid.getSwitchKind(point).name()
                : Double.toString(grid.getSensorNominalKv(point));
        return hashTexts(kind, grid.getPoints().getId(point), grid.getStations().getId(grid.getPointStation(point)));
    }

    /** Sums the hashes of the attached equipment, so that the order of the model's lists does not matter. */
    private static long hashNode(GridModel grid, int node) {
        ModelDefinition.Node definition = grid.getNode(node);
        long sum = hashTexts(definition.id(), definition.station(), Double.toString(definition.nominalKv()));
        Adjacency adjacency = grid.getAdjacency();
        for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
            long edgeHash =
                    hashTexts(adjacency.getKind(edge).name(), grid.getNodes().getId(adjacency.getTarget(edge)));
            if (adjacency.getKind(edge).isSwitch()) {
                int device = adjacency.getElement(edge);
                edgeHash += hashPoint(grid, device)
                        + Boolean.hashCode(grid.getSwitch(device).synchroCheck());
            }
            sum += HashCommon.murmurHash3(edgeHash);
        }
        for (int point : grid.getShuntPoints(node)) {
            sum += hashPoint(grid, point);
        }
        for (int load : grid.getNodeLoads(node)) {
            sum += hashTexts(
                    grid.isCustomer(load) ? "load" : "shunt", grid.getLoads().getId(load));
        }
        for (int index : grid.getNodeSources(node)) {
            ModelDefinition.Source source = grid.getDefinition().sources().get(index);
            sum += hashTexts(
                    source.gridFollowing() ? "grid-following source" : "source",
                    source.id(),
                    Objects.toString(source.externalNetwork(), ""));
        }
        return HashCommon.murmurHash3(sum);
    }

    private static long hashTexts(String... texts) {
        long hash = 1;
        for (String text : texts) {
            for (int index = 0; index < text.length(); index++) {
                hash = HashCommon.mix(hash + text.charAt(index));
            }
            hash = HashCommon.murmurHash3(hash + text.length());
        }
        return hash;
    }

    private static final class Fingerprints {
        private final long[] values;
        private final Long2IntOpenHashMap indices;

        Fingerprints(int count, IntToLongFunction hashFunction) {
            values = new long[count];
            indices = new Long2IntOpenHashMap(count);
            indices.defaultReturnValue(IdIndex.ABSENT);
            for (int index = 0; index < count; index++) {
                values[index] = hashFunction.applyAsLong(index);
                indices.put(values[index], index);
            }
        }
    }
}
