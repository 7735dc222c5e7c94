package io.interlock.console.view;

import io.interlock.console.view.SignatureFile.Signature;
import io.interlock.core.InvalidInputException;
import io.interlock.core.model.GridModel;
import io.interlock.protocol.http.ElementIds;
import io.interlock.protocol.http.SearchHit;
import io.interlock.protocol.http.SearchHit.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds model elements by the words of their name, id and station, in any letter case. The first search of a model builds
 * its index. See journal/local-reads.md.
 */
public final class ModelSearch {
    private static final int MAX_HITS = 30;
    private static final int MAX_TEXT_LENGTH = 200;
    private static final int ELEMENTS_PER_BLOCK = 128;
    private static final Map<GridModel, ModelSearch> CACHE = Collections.synchronizedMap(new WeakHashMap<>());

    /** In the order of the results. */
    private final List<Block> blocks = new ArrayList<>();

    private final SignatureFile signatures;

    /** The elements of one kind from {@code startIndex} to before {@code endIndex}. */
    private record Block(Kind kind, int startIndex, int endIndex) {
        Stream<SearchHit> listElements(GridModel model) {
            return ModelElements.listElements(model, kind, IntStream.range(startIndex, endIndex));
        }
    }

    private ModelSearch(GridModel model) {
        List<Signature> blockSignatures = new ArrayList<>();
        for (Kind kind : Kind.values()) {
            int count = ModelElements.countIndices(model, kind);
            for (int start = 0; start < count; start += ELEMENTS_PER_BLOCK) {
                Block block = new Block(kind, start, Math.min(start + ELEMENTS_PER_BLOCK, count));
                List<SearchHit> hits = block.listElements(model).toList();
                if (!hits.isEmpty()) {
                    Signature signature = new Signature();
                    hits.forEach(hit -> signature
                            .addText(getSearchableText(hit))
                            .addName(hit.name())
                            .addName(hit.id()));
                    blocks.add(block);
                    blockSignatures.add(signature);
                }
            }
        }
        signatures = new SignatureFile(blockSignatures);
    }

    /** Returns exact matches first, then stations, branches and devices in model order. */
    public static List<SearchHit> findElements(GridModel model, String text) {
        String query = text.strip();
        if (query.isEmpty() || query.length() > MAX_TEXT_LENGTH) {
            throw new InvalidInputException("The search text must have 1 to " + MAX_TEXT_LENGTH + " characters");
        }
        List<String> words = List.of(query.toLowerCase(Locale.ROOT).split("\\s+"));
        ModelSearch index = CACHE.computeIfAbsent(model, ModelSearch::new);
        Stream<SearchHit> exactHits = index.listCandidates(
                        model, createSignature(words).addName(query))
                .filter(hit -> isExact(hit, query));
        Stream<SearchHit> otherHits =
                index.listCandidates(model, createSignature(words)).filter(hit -> !isExact(hit, query));
        return Stream.concat(exactHits, otherHits)
                .filter(hit -> words.stream().allMatch(getSearchableText(hit)::contains))
                .limit(MAX_HITS)
                .toList();
    }

    /** Returns the selected elements in model order. An id of an earlier model has none. */
    public static List<SearchHit> findElements(GridModel model, ElementIds selection) {
        return ModelElements.listElements(model, selection.kind(), Set.copyOf(selection.ids()))
                .toList();
    }

    private Stream<SearchHit> listCandidates(GridModel model, Signature query) {
        return signatures.findBlocks(query).stream().mapToObj(blocks::get).flatMap(block -> block.listElements(model));
    }

    private static Signature createSignature(List<String> words) {
        return new Signature().addText(String.join(" ", words));
    }

    private static boolean isExact(SearchHit hit, String query) {
        return hit.name().equalsIgnoreCase(query) || hit.id().equalsIgnoreCase(query);
    }

    private static String getSearchableText(SearchHit hit) {
        return (hit.name() + " " + hit.id() + " " + hit.stationName()).toLowerCase(Locale.ROOT);
    }
}
