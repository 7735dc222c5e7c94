package io.interlock.console.view;

import static java.util.Objects.requireNonNullElse;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.protocol.http.SearchHit;
import io.interlock.protocol.http.SearchHit.Kind;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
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
        return listElements(model)
                .filter(hit -> containsAll(hit, words))
                .sorted(Comparator.comparing(
                        hit -> !hit.name().equalsIgnoreCase(query) && !hit.id().equalsIgnoreCase(query)))
                .limit(MAX_HITS)
                .toList();
    }

    private static boolean containsAll(SearchHit hit, List<String> words) {
        String searchable = (hit.name() + " " + hit.id() + " " + hit.stationName()).toLowerCase(Locale.ROOT);
        return words.stream().allMatch(searchable::contains);
    }

    private static Stream<SearchHit> listElements(GridModel model) {
        IdIndex stations = model.getStations();
        IdIndex points = model.getPoints();
        return Stream.of(
                        IntStream.range(0, stations.size())
                                .mapToObj(index -> createHit(
                                        model, Kind.STATION, stations.getId(index), stations.getName(index), index)),
                        model.getDefinition().lines().stream().map(line -> createBranchHit(model, Kind.LINE, line)),
                        model.getDefinition().transformers().stream()
                                .map(branch -> createBranchHit(model, Kind.TRANSFORMER, branch)),
                        IntStream.range(0, points.size())
                                .mapToObj(point -> createHit(
                                        model,
                                        model.isSwitch(point) ? Kind.SWITCH : Kind.SENSOR,
                                        points.getId(point),
                                        points.getName(point),
                                        model.getPointStation(point))))
                .flatMap(Function.identity());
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
