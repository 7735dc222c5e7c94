package io.interlock.core.model;

import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.BranchEnd;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where active power can be measured: each terminal of a line, transformer, load or source. A model without a rating has no
 * such point. <b>Power is positive if it flows from the node into the equipment,</b> so that of a running source is negative.
 *
 * <p>The station of a point's node reports it. Points are sorted by station, and then in the order of the model's lists.
 * Log entries and snapshots contain these indices, so that order is part of their format.
 */
public final class PowerPoints {
    /** The deadband's share of a rating, a load's usual power or a source's capacity. */
    private static final double DEADBAND_SHARE = 0.005;

    private static final int MIN_DEADBAND_KW = 20;
    private static final int DEFAULT_DEADBAND_KW = 500;

    private final List<Point> points = new ArrayList<>();
    private final IdIndex ids;
    private final IndexGroups stationPoints;
    private final int[] layoutHashes;

    /** For each kind, the first point of each element in {@link #terminalPoints}. */
    private final int[][] firstTerminals = new int[Kind.values().length][];

    private final int[] terminalPoints;

    /** The kind of equipment at a point. */
    public enum Kind {
        LINE,
        TRANSFORMER,
        LOAD,
        SOURCE
    }

    private record Point(String id, Kind kind, int element, int node, int station, int deadbandKw, int terminal) {}

    PowerPoints(GridModel model) {
        ModelDefinition definition = model.getDefinition();
        if (hasRating(definition)) {
            addBranches(model, Kind.LINE, definition.lines());
            addBranches(model, Kind.TRANSFORMER, definition.transformers());
            addInjections(model);
        }
        points.sort(Comparator.comparingInt(Point::station));
        ids = new IdIndex("power point", points, Point::id, point -> null);
        stationPoints = new IndexGroups(model.getStations().size(), points.size(), this::getStation);
        terminalPoints = new int[points.size()];
        layoutHashes = new int[model.getStations().size()];
        for (int index = 0; index < points.size(); index++) {
            Point point = points.get(index);
            terminalPoints[point.terminal()] = index;
            int hash = HashCommon.murmurHash3(
                    layoutHashes[point.station()] + point.id().hashCode());
            layoutHashes[point.station()] = HashCommon.murmurHash3(hash + point.deadbandKw());
        }
    }

    /** Returns whether {@code definition} has power points. */
    public static boolean hasRating(ModelDefinition definition) {
        return Stream.concat(definition.lines().stream(), definition.transformers().stream())
                .anyMatch(branch -> branch.ratingMw() != null
                        || (branch.ends() != null
                                && branch.ends().stream()
                                        .map(BranchEnd::ratingMw)
                                        .anyMatch(Objects::nonNull)));
    }

    private void addBranches(GridModel model, Kind kind, List<Branch> branches) {
        int[] offsets = new int[branches.size()];
        firstTerminals[kind.ordinal()] = offsets;
        Set<String> usedIds = new HashSet<>();
        for (int element = 0; element < offsets.length; element++) {
            Branch branch = branches.get(element);
            offsets[element] = points.size();
            for (int end = 0; end < branch.nodes().size(); end++) {
                String node = branch.nodes().get(end);
                // The node, unlike the number of the end, keeps its meaning if an update reverses the branch.
                String id = (kind == Kind.LINE ? "line:" : "transformer:") + branch.id() + "@" + node;
                while (!usedIds.add(id)) {
                    id += "'";
                }
                Double ratingMw = branch.ends() == null
                        ? branch.ratingMw()
                        : branch.ends().get(end).ratingMw();
                addPoint(model, id, kind, element, node, ratingMw);
            }
        }
    }

    private void addInjections(GridModel model) {
        List<ModelDefinition.Load> loads = model.getDefinition().loads();
        firstTerminals[Kind.LOAD.ordinal()] = new int[] {points.size()};
        for (int index = 0; index < loads.size(); index++) {
            ModelDefinition.Load load = loads.get(index);
            addPoint(model, "load:" + load.id(), Kind.LOAD, index, load.node(), load.activePowerMw());
        }
        List<ModelDefinition.Source> sources = model.getDefinition().sources();
        firstTerminals[Kind.SOURCE.ordinal()] = new int[] {points.size()};
        for (int index = 0; index < sources.size(); index++) {
            ModelDefinition.Source source = sources.get(index);
            addPoint(model, "source:" + source.id(), Kind.SOURCE, index, source.node(), source.maxPowerMw());
        }
    }

    private void addPoint(GridModel model, String id, Kind kind, int element, String nodeId, @Nullable Double scaleMw) {
        int node = model.getNodes().requireIndex(nodeId);
        int deadbandKw = scaleMw == null
                ? DEFAULT_DEADBAND_KW
                : Math.max(MIN_DEADBAND_KW, (int) (Math.abs(scaleMw) * DEADBAND_SHARE * 1000));
        points.add(new Point(id, kind, element, node, model.getNodeStation(node), deadbandKw, points.size()));
    }

    public int size() {
        return points.size();
    }

    /** Returns the ids: {@code line:ID@NODE}, {@code transformer:ID@NODE}, {@code load:ID} and {@code source:ID}. */
    public IdIndex getIds() {
        return ids;
    }

    /** Returns the point at the node with index {@code end} of a line. Like the next three, it requires a model with points. */
    public int getLinePoint(int line, int end) {
        return terminalPoints[firstTerminals[Kind.LINE.ordinal()][line] + end];
    }

    public int getTransformerPoint(int transformer, int end) {
        return terminalPoints[firstTerminals[Kind.TRANSFORMER.ordinal()][transformer] + end];
    }

    public int getLoadPoint(int load) {
        return terminalPoints[firstTerminals[Kind.LOAD.ordinal()][0] + load];
    }

    public int getSourcePoint(int source) {
        return terminalPoints[firstTerminals[Kind.SOURCE.ordinal()][0] + source];
    }

    public Kind getKind(int point) {
        return points.get(point).kind();
    }

    /** Returns the index of the point's equipment in the model's list of its kind. */
    public int getElement(int point) {
        return points.get(point).element();
    }

    public int getNode(int point) {
        return points.get(point).node();
    }

    public int getStation(int point) {
        return points.get(point).station();
    }

    /** Returns the first point of {@code station}. Its points end before {@code getFirstPoint(station + 1)}. */
    public int getFirstPoint(int station) {
        return stationPoints.getOffset(station);
    }

    /** Returns by how much a reading can differ from what its station measured. */
    public int getDeadbandKw(int point) {
        return points.get(point).deadbandKw();
    }

    public double getDeadbandMw(int point) {
        return getDeadbandKw(point) / 1000.0;
    }

    /** Returns a hash of the ids and deadbands of the points of {@code station}, in their order; 0 if it has none. */
    public int getLayoutHash(int station) {
        return layoutHashes[station];
    }
}
