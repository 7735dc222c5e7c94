package io.interlock.console.view;

import io.interlock.console.view.SignatureFile.Signature;
import io.interlock.core.InvalidInputException;
import io.interlock.core.NameKeys;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelMemo;
import io.interlock.protocol.http.ElementIds;
import io.interlock.protocol.http.SearchHit;
import io.interlock.protocol.http.SearchHit.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds model elements by the words of their name, id and station, in any letter case. Its index
 * also serves {@link ElementResolver}. See journal/local-reads.md.
 */
public final class ModelSearch {
    private static final int MAX_HITS = 30;
    private static final int MAX_TEXT_LENGTH = 200;
    private static final int ELEMENTS_PER_BLOCK = 128;
    private static final ModelMemo<ModelSearch> CACHE = new ModelMemo<>(ModelSearch::new);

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
                    addDescriptionWords(model, block, hits, signature);
                    blocks.add(block);
                    blockSignatures.add(signature);
                }
            }
        }
        signatures = new SignatureFile(blockSignatures);
    }

    /** Adds what the names of {@link ElementResolver} have beyond the searchable texts of {@code hits}. */
    private static void addDescriptionWords(GridModel model, Block block, List<SearchHit> hits, Signature signature) {
        signature.addText("at");
        if (block.kind() == Kind.SWITCH || block.kind() == Kind.SENSOR) {
            IntStream.range(block.startIndex(), block.endIndex())
                    .mapToObj(model::describePointType)
                    .distinct()
                    .forEach(signature::addText);
        }
        // Beyond ASCII, NameKeys has other lower-case letters than String.toLowerCase.
        hits.stream()
                .flatMap(hit -> Stream.of(hit.name(), hit.id(), hit.stationName()))
                .filter(text -> text.chars().anyMatch(character -> character > Byte.MAX_VALUE))
                .forEach(text -> signature.addText(NameKeys.normalizeName(text)));
    }

    /** Builds the index of {@code model}, which otherwise delays its first search by about 1 s at 4,200 stations. */
    public static void prepareIndex(GridModel model) {
        var unused = CACHE.getValue(model);
    }

    /** Lists, in model order, a superset of the elements of {@code kinds} that one of {@code names} identifies. */
    static Stream<SearchHit> listNamedCandidates(GridModel model, Set<Kind> kinds, Collection<String> names) {
        ModelSearch index = CACHE.getValue(model);
        BitSet candidates = new BitSet();
        names.forEach(name ->
                candidates.or(index.signatures.findBlocks(new Signature().addText(NameKeys.normalizeName(name)))));
        return candidates.stream()
                .mapToObj(index.blocks::get)
                .filter(block -> kinds.contains(block.kind()))
                .flatMap(block -> block.listElements(model));
    }

    /** Returns exact matches first, then stations, branches and devices in model order. */
    public static List<SearchHit> findElements(GridModel model, String text) {
        String query = text.strip();
        if (query.isEmpty() || query.length() > MAX_TEXT_LENGTH) {
            throw new InvalidInputException("The search text must have 1 to " + MAX_TEXT_LENGTH + " characters");
        }
        List<String> words = List.of(query.toLowerCase(Locale.ROOT).split("\\s+"));
        ModelSearch index = CACHE.getValue(model);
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
