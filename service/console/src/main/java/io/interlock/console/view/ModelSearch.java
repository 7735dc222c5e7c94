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
        Set<String> ids = Set.copyOf(selection.ids());
        return listElements(model, selection.kind())
                .filter(hit -> ids.contains(hit.id()))
                .toList();
    }

    private static boolean containsAll(SearchHit hit, List<String> words) {
        String searchable = (hit.name() + " " + hit.id() + " " + hit.stationName()).toLowerCase(Locale.ROOT);
        return words.stream().allMatch(searchable::contains);
    }

    static Stream<SearchHit> listElements(GridModel model, Set<Kind> kinds) {
        return kinds.stream().sorted().flatMap(kind -> listElements(model, kind));
    }

    private static Stream<SearchHit> listElements(GridModel model, Kind kind) {
        IdIndex nodes = model.getNodes();
        IdIndex points = model.getPoints();
        return switch (kind) {
            case STATION -> createHits(model, kind, model.getStations(), station -> true, station -> station);
            case LINE -> model.getDefinition().lines().stream().map(line -> createBranchHit(model, kind, line));
            case TRANSFORMER ->
                model.getDefinition().transformers().stream().map(branch -> createBranchHit(model, kind, branch));
            case BUSBAR, NODE ->
                createHits(
                        model,
                        kind,
                        nodes,
                        node -> Names.isBusbarName(nodes.getName(node)) == (kind == Kind.BUSBAR),
                        model::getNodeStation);
            case SWITCH, SENSOR ->
                createHits(
                        model,
                        kind,
                        points,
                        point -> model.isSwitch(point) == (kind == Kind.SWITCH),
                        model::getPointStation);
            case LOAD ->
                createHits(
                        model,
                        kind,
                        model.getLoads(),
                        load -> true,
                        load -> model.getNodeStation(nodes.requireIndex(
                                model.getDefinition().loads().get(load).node())));
        };
    }

    private static Stream<SearchHit> createHits(
            GridModel model, Kind kind, IdIndex ids, IntPredicate filter, IntUnaryOperator stationGetter) {
        return IntStream.range(0, ids.size())
                .filter(filter)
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
