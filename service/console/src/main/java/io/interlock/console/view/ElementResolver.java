package io.interlock.console.view;

import static java.util.stream.Collectors.joining;

import io.interlock.core.api.RejectedException;
import io.interlock.core.model.GridModel;
import io.interlock.protocol.http.SearchHit;
import io.interlock.protocol.http.SearchHit.Kind;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Identifies one model element by its id or by a name that the service prints, in any letter case and spacing. */
public final class ElementResolver {
    private static final Pattern WHITESPACE = Pattern.compile("(?U)\\s+");
    private static final int MAX_LISTED_MATCHES = 5;

    private ElementResolver() {}

    /** As {@link #findElement}, in all stations, and rejects a {@code text} without a match. */
    public static SearchHit requireElement(GridModel model, Set<Kind> kinds, String text) {
        SearchHit element = findElement(model, kinds, text, null);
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

    /**
     * Returns null without a match, and rejects an ambiguous {@code text}. An id takes precedence over a name.
     *
     * @param station if not null, a name matches only in this station
     */
    public static @Nullable SearchHit findElement(
            GridModel model, Set<Kind> kinds, String text, @Nullable String station) {
        Predicate<String> matcher = createMatcher(text);
        List<SearchHit> matches = Stream.<Predicate<SearchHit>>of(
                        hit -> hit.id().equals(text),
                        hit -> matcher.test(hit.id()),
                        hit -> (station == null || station.equals(hit.station()))
                                && listNames(model, hit).anyMatch(matcher))
                .map(filter ->
                        ModelSearch.listElements(model, kinds).filter(filter).toList())
                .filter(hits -> !hits.isEmpty())
                .findFirst()
                .orElse(List.of());
        if (matches.size() > 1) {
            throw RejectedException.createInvalid("'%s' matches %d elements; use an id, such as %s"
                    .formatted(
                            text.strip(),
                            matches.size(),
                            matches.stream()
                                    .limit(MAX_LISTED_MATCHES)
                                    .map(hit -> "'" + hit.id() + "' at " + hit.stationName())
                                    .collect(joining(", "))));
        }
        return matches.isEmpty() ? null : matches.getFirst();
    }

    /** Returns a test for equality with {@code text} that ignores letter case and the length of whitespace. */
    public static Predicate<String> createMatcher(String text) {
        String words = WHITESPACE
                .splitAsStream(text)
                .filter(word -> !word.isEmpty())
                .map(Pattern::quote)
                .collect(joining("\\s++"));
        return Pattern.compile("(?iU)\\s*+" + words + "\\s*+").asMatchPredicate();
    }

    private static Stream<String> listNames(GridModel model, SearchHit hit) {
        String qualifiedName = hit.name() + " at " + hit.stationName();
        return hit.kind() == Kind.SWITCH || hit.kind() == Kind.SENSOR
                ? Stream.of(
                        hit.name(),
                        qualifiedName,
                        model.describePoint(model.getPoints().requireIndex(hit.id())))
                : Stream.of(hit.name(), qualifiedName);
    }
}
