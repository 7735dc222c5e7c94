package io.interlock.console.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.generator.GridGenerator;
import io.interlock.protocol.http.SearchHit;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ModelSearchTest {
    @Test
    void indexFindsWhatAScanFinds() {
        GridModel model = GridModel.compile(GridGenerator.generate(30, 1));
        List<SearchHit> elements = listElements(model);
        Random random = new Random(1);
        for (int round = 0; round < 100; round++) {
            SearchHit element = elements.get(random.nextInt(elements.size()));
            String fragment = element.id().substring(random.nextInt(element.id().length()));
            for (String text : List.of(
                    element.name().toUpperCase(Locale.ROOT), fragment, element.stationName() + "\t " + fragment)) {
                assertThat(ModelSearch.findElements(model, text))
                        .as(text)
                        .isNotEmpty()
                        .isEqualTo(scanElements(elements, text));
            }
        }
    }

    @Test
    void indexHasEveryNameThatIdentifiesAnElement() {
        GridModel model = GridModel.compile(GridGenerator.generate(30, 1));
        List<SearchHit> elements = listElements(model);
        Random random = new Random(1);
        for (int round = 0; round < 300; round++) {
            SearchHit element = elements.get(random.nextInt(elements.size()));
            int point = model.getPoints().findIndex(element.id());
            String name = element.kind() == SearchHit.Kind.SWITCH || element.kind() == SearchHit.Kind.SENSOR
                    ? model.describePoint(point)
                    : element.name() + " at " + element.stationName();
            List<SearchHit> candidates = ModelSearch.listNamedCandidates(
                            model,
                            EnumSet.of(element.kind()),
                            List.of(name.toUpperCase(Locale.ROOT).replace(" ", " \u00a0")))
                    .toList();
            assertThat(candidates).as(name).contains(element).hasSizeLessThan(elements.size() / 4);
        }
    }

    /** String.toLowerCase gives the last letter another form than Character.toLowerCase. */
    @Test
    void resolvesANameWithAFinalSigma() {
        GridModel model = GridModel.compile(new TestNetworkBuilder()
                .addBreaker("ΒΟΛΟΣ", "a", "b", Position.OPEN)
                .buildDefinition());

        assertThat(ElementResolver.requireElement(model, EnumSet.of(SearchHit.Kind.SWITCH), "Βολοσ")
                        .id())
                .isEqualTo("ΒΟΛΟΣ");
    }

    @Test
    void exactMatchInAnotherLetterCaseComesFirst() {
        GridModel model = GridModel.compile(new TestNetworkBuilder()
                .addBreaker("Überwerk-2", "a", "b", Position.OPEN)
                .addBreaker("Überwerk", "b", "c", Position.OPEN)
                .buildDefinition());

        assertThat(ModelSearch.findElements(model, "üBERWERK"))
                .extracting(SearchHit::id)
                .containsExactly("Überwerk", "Überwerk-2");
        assertThat(ModelSearch.findElements(model, "uberwerk")).isEmpty();
    }

    private static List<SearchHit> listElements(GridModel model) {
        return Stream.of(SearchHit.Kind.values())
                .flatMap(kind -> ModelElements.listElements(
                        model, kind, IntStream.range(0, ModelElements.countIndices(model, kind))))
                .toList();
    }

    private static List<SearchHit> scanElements(List<SearchHit> elements, String text) {
        String[] words = text.toLowerCase(Locale.ROOT).split("\\s+");
        return elements.stream()
                .filter(
                        hit -> Stream.of(words)
                                .allMatch((hit.name() + " " + hit.id() + " " + hit.stationName())
                                        .toLowerCase(Locale.ROOT)::contains))
                .sorted(Comparator.comparing(
                        hit -> !hit.name().equalsIgnoreCase(text) && !hit.id().equalsIgnoreCase(text)))
                .limit(30)
                .toList();
    }
}
