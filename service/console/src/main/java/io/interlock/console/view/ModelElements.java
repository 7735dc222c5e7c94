package io.interlock.console.view;

import static java.util.Objects.requireNonNullElse;

import io.interlock.console.diagram.Names;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.protocol.http.SearchHit;
import io.interlock.protocol.http.SearchHit.Kind;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lists the elements of a model in its order. Busbars share their indices with nodes, and switches with sensors. */
final class ModelElements {
    private ModelElements() {}

    /** Omits the {@code ids} that the model lacks. */
    static Stream<SearchHit> listElements(GridModel model, Kind kind, Set<String> ids) {
        IntStream indices = isBranch(kind)
                ? IntStream.range(0, countIndices(model, kind))
                        .filter(index ->
                                ids.contains(getBranches(model, kind).get(index).id()))
                : ids.stream()
                        .mapToInt(getIds(model, kind)::findIndex)
                        .filter(index -> index != IdIndex.ABSENT)
                        .sorted();
        return listElements(model, kind, indices);
    }

    /** Omits the {@code indices} that belong to another kind. */
    static Stream<SearchHit> listElements(GridModel model, Kind kind, IntStream indices) {
        return indices.filter(index -> hasKind(model, kind, index)).mapToObj(index -> createHit(model, kind, index));
    }

    static int countIndices(GridModel model, Kind kind) {
        return isBranch(kind)
                ? getBranches(model, kind).size()
                : getIds(model, kind).size();
    }

    private static boolean hasKind(GridModel model, Kind kind, int index) {
        return switch (kind) {
            case BUSBAR, NODE -> Names.isBusbarName(model.getNodes().getName(index)) == (kind == Kind.BUSBAR);
            case SWITCH, SENSOR -> model.isSwitch(index) == (kind == Kind.SWITCH);
            case STATION, LINE, TRANSFORMER, LOAD -> true;
        };
    }

    private static SearchHit createHit(GridModel model, Kind kind, int index) {
        int station = getStation(model, kind, index);
        String stationId = model.getStations().getId(station);
        String stationName = model.getStations().getName(station);
        if (isBranch(kind)) {
            Branch branch = getBranches(model, kind).get(index);
            return new SearchHit(
                    kind, branch.id(), requireNonNullElse(branch.name(), branch.id()), stationId, stationName);
        }
        IdIndex ids = getIds(model, kind);
        return new SearchHit(kind, ids.getId(index), ids.getName(index), stationId, stationName);
    }

    private static int getStation(GridModel model, Kind kind, int index) {
        return switch (kind) {
            case STATION -> index;
            case BUSBAR, NODE -> model.getNodeStation(index);
            case SWITCH, SENSOR -> model.getPointStation(index);
            case LINE, TRANSFORMER ->
                getNodeStation(
                        model, getBranches(model, kind).get(index).nodes().getFirst());
            case LOAD ->
                getNodeStation(model, model.getDefinition().loads().get(index).node());
        };
    }

    private static int getNodeStation(GridModel model, String nodeId) {
        return model.getNodeStation(model.getNodes().requireIndex(nodeId));
    }

    private static boolean isBranch(Kind kind) {
        return kind == Kind.LINE || kind == Kind.TRANSFORMER;
    }

    private static List<Branch> getBranches(GridModel model, Kind kind) {
        return kind == Kind.LINE
                ? model.getDefinition().lines()
                : model.getDefinition().transformers();
    }

    private static IdIndex getIds(GridModel model, Kind kind) {
        return switch (kind) {
            case STATION -> model.getStations();
            case BUSBAR, NODE -> model.getNodes();
            case SWITCH, SENSOR -> model.getPoints();
            case LOAD -> model.getLoads();
            case LINE, TRANSFORMER -> throw new IllegalArgumentException("kind " + kind + " has no index of ids");
        };
    }
}
