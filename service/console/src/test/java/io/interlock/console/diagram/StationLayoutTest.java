package io.interlock.console.diagram;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.console.diagram.StationDiagram.Symbol;
import io.interlock.console.diagram.StationDiagram.SymbolKind;
import io.interlock.console.diagram.StationDiagram.Wire;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.generator.GridGenerator;
import io.interlock.protocol.codec.Json;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A diagram must show the model's connections and no others, whatever the arrangement. */
class StationLayoutTest {
    private static final Set<SymbolKind> SERIES_SWITCHES = EnumSet.range(SymbolKind.BREAKER, SymbolKind.DISCONNECTOR);
    private static final Set<SymbolKind> POINTS = EnumSet.range(SymbolKind.BREAKER, SymbolKind.SENSOR);
    private static final GridModel GENERATED = GridModel.compile(GridGenerator.generate(100, 1));

    @Test
    void preservesConnectivityOfGeneratedStations() {
        for (int station = 0; station < GENERATED.getStations().size(); station++) {
            assertDiagramMatchesModel(GENERATED, station);
        }
    }

    @Test
    void infersExactlyTheBusbarsOfGeneratedStations() {
        String renamed = Json.format(GENERATED.getDefinition()).replace("busbar ", "");
        GridModel unnamed = GridModel.compile(Json.read(renamed.getBytes(UTF_8), ModelDefinition.class));
        Stream<String> drawn = IntStream.range(0, GENERATED.getStations().size())
                .mapToObj(station -> StationLayout.drawStation(unnamed, "", station))
                .flatMap(diagram -> diagram.wires().stream())
                .filter(Wire::busbar)
                .map(Wire::node);
        assertThat(drawn)
                .containsExactlyInAnyOrderElementsOf(GENERATED.getDefinition().nodes().stream()
                        .map(ModelDefinition.Node::id)
                        .filter(id -> id.matches(".*\\.BB\\d"))
                        .toList());
    }

    @Test
    void preservesConnectivityOfRandomGraphs() {
        for (int seed = 0; seed < 5000; seed++) {
            assertDiagramMatchesModel(createRandomStation(seed), 0);
        }
    }

    /**
     * <pre>
     * 1A ==+==+== / ==+==+== 1B
     * 2A ==+==+== / ==+==+== 2B
     * </pre>
     */
    @Test
    void drawsBusSectionsInLine() {
        TestNetworkBuilder builder = new TestNetworkBuilder()
                .addDisconnector("S1", "1A", "1B", Position.OPEN)
                .addDisconnector("S2", "2A", "2B", Position.OPEN);
        for (String bay : List.of("A1", "B1", "A2", "B2")) {
            builder.addDisconnector(bay + ".Q1", "1" + bay.charAt(0), bay, Position.OPEN)
                    .addDisconnector(bay + ".Q2", "2" + bay.charAt(0), bay, Position.OPEN)
                    .addBreaker(bay + ".Q0", bay, bay + ".end", Position.OPEN)
                    .addLoad(bay, bay + ".end");
        }
        Map<Integer, Set<String>> rows = StationLayout.drawStation(builder.buildModel(), "", 0).wires().stream()
                .filter(Wire::busbar)
                .collect(Collectors.groupingBy(Wire::y1, Collectors.mapping(Wire::node, Collectors.toSet())));
        assertThat(rows.values()).containsExactlyInAnyOrder(Set.of("1A", "1B"), Set.of("2A", "2B"));
    }

    /** Two busbars of the sections B / A / C / D, which a bay on B and D closes to a loop. Another bay is on A and C. */
    @Test
    void drawsMostSectionsOfALoopInLine() {
        TestNetworkBuilder builder = new TestNetworkBuilder();
        List<String> bays = List.of("B", "C", "AC", "A", "BD", "B", "C");
        for (String busbar : List.of("busbar 1", "busbar 2")) {
            for (String pair : List.of("AB", "CD", "AC")) {
                builder.addDisconnector(busbar + pair, busbar + pair.charAt(0), busbar + pair.charAt(1), Position.OPEN);
            }
            for (int bay = 0; bay < bays.size(); bay++) {
                for (int index = 0; index < bays.get(bay).length(); index++) {
                    String section = busbar + bays.get(bay).charAt(index);
                    builder.addDisconnector(section + bay, section, "bay" + bay, Position.OPEN);
                }
            }
        }
        for (int bay = 0; bay < bays.size(); bay++) {
            builder.addBreaker("Q" + bay, "bay" + bay, "end" + bay, Position.OPEN)
                    .addLoad("D" + bay, "end" + bay);
        }
        List<Integer> rows = StationLayout.drawStation(builder.buildModel(), "", 0).wires().stream()
                .filter(Wire::busbar)
                .map(Wire::y1)
                .toList();
        assertThat(rows).hasSize(8);
        assertThat(Set.copyOf(rows)).hasSizeLessThanOrEqualTo(5);
    }

    private static GridModel createRandomStation(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        TestNetworkBuilder builder = new TestNetworkBuilder().selectStation("seed " + seed);
        int nodeCount = random.nextInt(2, 16);
        for (int index = random.nextInt(1, 2 * nodeCount); index > 0; index--) {
            int first = random.nextInt(nodeCount);
            String second = "n" + (first + random.nextInt(1, nodeCount)) % nodeCount;
            if (random.nextBoolean()) {
                builder.addBreaker("Q" + index, "n" + first, second, Position.OPEN);
            } else {
                builder.addDisconnector("Q" + index, "n" + first, second, Position.OPEN);
            }
            switch (random.nextInt(6)) {
                case 0 -> builder.addLoad("D" + index, second);
                case 1 -> builder.addSource("G" + index, second);
                case 2 -> builder.addEarthingSwitch("E" + index, second, Position.OPEN);
                default -> {}
            }
        }
        return builder.buildModel();
    }

    private static void assertDiagramMatchesModel(GridModel model, int station) {
        StationDiagram diagram = StationLayout.drawStation(model, "", station);
        assertThat(diagram.symbols().stream()
                        .map(Symbol::equipment)
                        .filter(equipment -> POINTS.contains(equipment.kind()))
                        .map(equipment -> model.getPoints().requireIndex(equipment.id())))
                .containsExactlyInAnyOrderElementsOf(model.getStationPoints(station));
        List<Wire> conductors = new ArrayList<>(diagram.wires());
        diagram.symbols().forEach(symbol -> conductors.addAll(getConductors(symbol)));
        for (Wire wire : conductors) {
            assertThat(conductors.stream()
                            .filter(other -> !other.section().equals(wire.section()) && isTouching(wire, other))
                            .toList())
                    .as("conductors that touch %s in %s", wire, diagram.station())
                    .isEmpty();
        }
        Map<String, List<Wire>> sections = conductors.stream().collect(Collectors.groupingBy(Wire::section));
        // The ends of lines can also be joined outside the station.
        diagram.symbols().stream()
                .filter(symbol -> symbol.equipment().kind() == SymbolKind.LINE)
                .collect(Collectors.groupingBy(Symbol::section, Collectors.counting()))
                .forEach((section, lineCount) ->
                        sections.computeIfPresent(section, (key, wires) -> lineCount > 1 ? null : wires));
        sections.forEach((section, wires) -> assertThat(findDisconnected(wires))
                .as("%s in %s", section, diagram.station())
                .isEmpty());
    }

    /** Returns the two halves of a series switch, or the attachment point of another symbol. */
    private static List<Wire> getConductors(Symbol symbol) {
        int half = Canvas.SWITCH_LENGTH / 2;
        return SERIES_SWITCHES.contains(symbol.equipment().kind())
                ? List.of(
                        createWire(symbol, symbol.section(), 0, half),
                        createWire(symbol, symbol.farSection(), half + 1, Canvas.SWITCH_LENGTH))
                : List.of(createWire(symbol, symbol.section(), 0, 0));
    }

    private static Wire createWire(Symbol symbol, String section, int from, int to) {
        Direction direction = symbol.direction();
        return new Wire(
                "",
                symbol.equipment().id(),
                section,
                false,
                symbol.x() + direction.dx * from,
                symbol.y() + direction.dy * from,
                symbol.x() + direction.dx * to,
                symbol.y() + direction.dy * to);
    }

    private static List<Wire> findDisconnected(List<Wire> wires) {
        List<Wire> remaining = new ArrayList<>(wires);
        Deque<Wire> frontier = new ArrayDeque<>(List.of(remaining.removeLast()));
        while (!frontier.isEmpty()) {
            Wire wire = frontier.pop();
            remaining.removeIf(other -> isTouching(wire, other) && frontier.add(other));
        }
        return remaining;
    }

    /** A crossing is not a connection; an end on another wire is. */
    private static boolean isTouching(Wire first, Wire second) {
        return containsPoint(first, second.x1(), second.y1())
                || containsPoint(first, second.x2(), second.y2())
                || containsPoint(second, first.x1(), first.y1())
                || containsPoint(second, first.x2(), first.y2());
    }

    private static boolean containsPoint(Wire wire, int x, int y) {
        return (x - wire.x1()) * (x - wire.x2()) <= 0 && (y - wire.y1()) * (y - wire.y2()) <= 0;
    }
}
