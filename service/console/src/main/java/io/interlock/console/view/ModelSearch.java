package io.interlock.console.view;

import static java.util.Objects.requireNonNullElse;

import io.interlock.console.diagram.Names;
import io.interlock.core.InvalidInputException;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.protocol.http.ElementIds;
import io.interlock.protocol.http.SearchHit;
import io.interlock.protocol.http.SearchHit.Kind;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds model elements by the words of their name, id and station, in any letter case. */
public final class ModelSearch {
    private static final int MAX_HITS = 30;
    private static final int MAX_TEXT_LENGTH = 200;

    private ModelSearch() {}

    /** Returns exact matches first, then stations, branches and devices in model order. */
    public static List<SearchHit> findElements(GridModel model, String text) {
        String query = text.strip();
        if (query.isEmpty() || query.length() > MAX_TEXT_LENGTH) {
            throw new InvalidInputException("The search text must have 1 to " + MAX_TEXT_LENGTH + " characters");
        }
        List<String> words = List.of(query.toLowerCase(Locale.ROOT).split("\\s+"));
        return listElements(model, EnumSet.allOf(Kind.class))
                .filter(hit -> containsAll(hit, words))
                .sorted(Comparator.comparing(
                        hit -> !hit.name().equalsIgnoreCase(query) && !hit.id().equalsIgnoreCase(query)))
                .limit(MAX_HITS)
                .toList();
    }

    /** Returns the selected elements in model order. An id of an earlier model has none. */
    public static List<SearchHit> findElements(GridModel model, ElementIds selection) {
        return listElements(model, selection.kind(), Set.copyOf(selection.ids()))
                .toList();
    }

    private static boolean containsAll(SearchHit hit, List<String> words) {
        String searchable = (hit.name() + " " + hit.id() + " " + hit.stationName()).toLowerCase(Locale.ROOT);
        return words.stream().allMatch(searchable::contains);
    }

    static Stream<SearchHit> listElements(GridModel model, Set<Kind> kinds) {
        return kinds.stream().sorted().flatMap(kind -> listElements(model, kind, null));
    }

    /** Returns the elements with {@code selectedIds}, or all if that is null. */
    private static Stream<SearchHit> listElements(GridModel model, Kind kind, @Nullable Set<String> selectedIds) {
        IdIndex nodes = model.getNodes();
        IdIndex points = model.getPoints();
        return switch (kind) {
            case STATION ->
                createHits(model, kind, model.getStations(), selectedIds, station -> true, station -> station);
            case LINE, TRANSFORMER ->
                (kind == Kind.LINE
                                ? model.getDefinition().lines()
                                : model.getDefinition().transformers())
                        .stream()
                                .filter(branch -> selectedIds == null || selectedIds.contains(branch.id()))
                                .map(branch -> createBranchHit(model, kind, branch));
            case BUSBAR, NODE ->
                createHits(
                        model,
                        kind,
                        nodes,
                        selectedIds,
                        node -> Names.isBusbarName(nodes.getName(node)) == (kind == Kind.BUSBAR),
                        model::getNodeStation);
            case SWITCH, SENSOR ->
                createHits(
                        model,
                        kind,
                        points,
                        selectedIds,
                        point -> model.isSwitch(point) == (kind == Kind.SWITCH),
                        model::getPointStation);
            case LOAD ->
                createHits(
                        model,
                        kind,
                        model.getLoads(),
                        selectedIds,
                        load -> true,
                        load -> model.getNodeStation(nodes.requireIndex(
                                model.getDefinition().loads().get(load).node())));
        };
    }

    private static Stream<SearchHit> createHits(
            GridModel model,
            Kind kind,
            IdIndex ids,
            @Nullable Set<String> selectedIds,
            IntPredicate filter,
            IntUnaryOperator stationGetter) {
        IntStream indices = selectedIds == null
                ? IntStream.range(0, ids.size())
                : selectedIds.stream()
                        .mapToInt(ids::findIndex)
                        .filter(index -> index != IdIndex.ABSENT)
                        .sorted();
        return indices.filter(filter)
                .mapToObj(index ->
                        createHit(model, kind, ids.getId(index), ids.getName(index), stationGetter.applyAsInt(index)));
    }

    private static SearchHit createBranchHit(GridModel model, Kind kind, Branch branch) {
        int station = model.getNodeStation(
                model.getNodes().requireIndex(branch.nodes().getFirst()));
        return createHit(model, kind, branch.id(), requireNonNullElse(branch.name(), branch.id()), station);
    }

    private static SearchHit createHit(GridModel model, Kind kind, String id, String name, int station) {
        return new SearchHit(
                kind,
                id,
                name,
                model.getStations().getId(station),
                model.getStations().getName(station));
    }
}
