package io.interlock.console.view;

import static java.util.stream.Collectors.joining;

import io.interlock.core.NameKeys;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.schedule.Schedule;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.protocol.http.SearchHit;
import io.interlock.protocol.http.SearchHit.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Identifies one model element by its id or by a name that the service prints, in any letter case and spacing. */
public final class ElementResolver {
    private static final int MAX_LISTED_MATCHES = 5;

    private ElementResolver() {}

    /** As {@link #findElements}, in all stations, and rejects a {@code text} without a match. */
    public static SearchHit requireElement(GridModel model, Set<Kind> kinds, String text) {
        SearchHit element = findElements(model, kinds, List.of(text), null).get(text);
        if (element == null) {
            throw RejectedException.createNotFound(
                    kinds.stream()
                            .sorted()
                            .map(kind -> kind.name().toLowerCase(Locale.ROOT))
                            .collect(joining(" or ")),
                    text.strip());
        }
        return element;
    }

    /** Replaces the device of each step by the id of the switch that it names. An unknown device stays unchanged. */
    public static Schedule resolveDevices(GridModel model, Schedule schedule) {
        List<String> names = schedule.steps().stream()
                .map(ScheduleStep::device)
                .filter(device -> model.getPoints().findIndex(device) == IdIndex.ABSENT)
                .toList();
        Map<String, SearchHit> switches =
                names.isEmpty() ? Map.of() : findElements(model, Set.of(Kind.SWITCH), names, null);
        return new Schedule(schedule.steps().stream()
                .map(step -> {
                    SearchHit hit = switches.get(step.device());
                    return hit == null
                            ? step
                            : new ScheduleStep(hit.id(), step.action(), step.synchronize(), step.note());
                })
                .toList());
    }

    /**
     * Maps each of {@code texts} that has a match to its element, in one pass over the model unless all are ids. An id takes precedence over a
     * name, and an ambiguous text is rejected.
     *
     * @param station if not null, a name matches only in this station
     */
    public static Map<String, SearchHit> findElements(
            GridModel model, Set<Kind> kinds, Collection<String> texts, @Nullable String station) {
        Map<String, List<SearchHit>> candidatesByKey = new HashMap<>();
        texts.forEach(text -> candidatesByKey.put(NameKeys.normalizeName(text), new ArrayList<>()));
        Set<String> distinctTexts = Set.copyOf(texts);
        List<SearchHit> idHits = kinds.stream()
                .sorted()
                .flatMap(kind -> ModelElements.listElements(model, kind, distinctTexts))
                .toList();
        boolean areAllIds = idHits.stream().map(SearchHit::id).distinct().count() == distinctTexts.size();
        (areAllIds ? idHits.stream() : ModelSearch.listNamedCandidates(model, kinds, distinctTexts)).forEach(hit -> {
            for (String name :
                    station == null || station.equals(hit.station()) ? listNames(model, hit) : List.of(hit.id())) {
                List<SearchHit> candidates = candidatesByKey.get(NameKeys.normalizeName(name));
                if (candidates != null) {
                    candidates.add(hit);
                }
            }
        });
        Map<String, SearchHit> elements = new HashMap<>();
        for (String text : texts) {
            elements.computeIfAbsent(
                    text,
                    key -> selectMatch(text, candidatesByKey.getOrDefault(NameKeys.normalizeName(text), List.of())));
        }
        return elements;
    }

    private static @Nullable SearchHit selectMatch(String text, List<SearchHit> candidates) {
        List<SearchHit> matches = Stream.<Predicate<SearchHit>>of(
                        hit -> hit.id().equals(text),
                        hit -> NameKeys.normalizeName(hit.id()).equals(NameKeys.normalizeName(text)),
                        hit -> true)
                .map(filter -> candidates.stream().filter(filter).distinct().toList())
                .filter(hits -> !hits.isEmpty())
                .findFirst()
                .orElse(List.of());
        if (matches.size() > 1) {
            String examples = matches.stream()
                    .limit(MAX_LISTED_MATCHES)
                    .map(hit -> "'" + hit.id() + "' at " + hit.stationName())
                    .collect(joining(", "));
            throw RejectedException.createInvalid("'%s' matches %d elements; use an id, such as %s"
                    .formatted(text.strip(), matches.size(), examples));
        }
        return matches.isEmpty() ? null : matches.getFirst();
    }

    private static List<String> listNames(GridModel model, SearchHit hit) {
        String qualifiedName = hit.name() + " at " + hit.stationName();
        return hit.kind() == Kind.SWITCH || hit.kind() == Kind.SENSOR
                ? List.of(
                        hit.id(),
                        hit.name(),
                        qualifiedName,
                        model.describePoint(model.getPoints().requireIndex(hit.id())))
                : List.of(hit.id(), hit.name(), qualifiedName);
    }
}
