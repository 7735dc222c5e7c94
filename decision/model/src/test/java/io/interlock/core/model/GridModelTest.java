package io.interlock.core.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.BranchEnd;
import io.interlock.core.model.ModelDefinition.Load;
import io.interlock.core.model.ModelDefinition.Node;
import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.ModelDefinition.Station;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.ModelDefinition.VoltageSensor;
import java.util.List;
import org.junit.jupiter.api.Test;

class GridModelTest {
    @Test
    void namesEachInvalidElementAndTheCause() {
        assertThatThrownBy(() -> GridModel.compile(createInvalidDefinition(1)))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll(
                        "station 'A': duplicate id",
                        "station '': id must have 1 to 1024 characters",
                        "node 'b': station 'Z' is not defined",
                        "node 'b': nominalKv must be a positive number, but is NaN",
                        "switch 'Q1': a BREAKER requires node2",
                        "switch 'Q2': an EARTHING_SWITCH must not have node2",
                        "switch 'Q3': node1 and node2 are both 'a'",
                        "switch 'Q4': node2 'x' is not defined",
                        "line 'L': nodes must list at least 2 distinct nodes",
                        "transformer 'T': node 'x' is not defined",
                        "source 'G': externalNetwork is blank",
                        "load 'D': node 'x' is not defined",
                        "voltage sensor 'Q1': duplicate id");
    }

    @Test
    void rejectsLoadingValuesInAnotherUnitOrForOtherEnds() {
        List<String> twoNodes = List.of("a", "b");
        List<String> threeNodes = List.of("a", "b", "c");
        List<BranchEnd> twoEnds = List.of(new BranchEnd(1.0, null), new BranchEnd(Double.NaN, 0.0));
        ModelDefinition definition = new ModelDefinition(
                1,
                List.of(new Station("A", null)),
                threeNodes.stream().map(id -> new Node(id, null, "A", 132)).toList(),
                List.of(),
                List.of(
                        new Branch("L1", null, twoNodes, -3.0, 200_000.0, null),
                        new Branch("L2", null, twoNodes, null, null, twoEnds),
                        new Branch("L3", null, threeNodes, 1.0, null, null)),
                List.of(new Branch("T", null, threeNodes, null, null, twoEnds)),
                List.of(new Source("G", null, "a", null, false, -1.0)),
                List.of(new Load("D", null, "a", false, 2e6, null)),
                List.of());

        assertThatThrownBy(() -> GridModel.compile(definition))
                .hasMessageContainingAll(
                        "line 'L1': ratingMw must be from 0 to 100000 megawatts, but is 200000.0",
                        "line 'L2': ends requires more than 2 nodes",
                        "line 'L3': it has 3 nodes, so give reactanceOhm and ratingMw in ends",
                        "transformer 'T': ends has 2 entries; expected one for each of the 3 nodes",
                        "transformer 'T': reactanceOhm must be a finite number",
                        "transformer 'T': ratingMw is 0",
                        "source 'G': maxPowerMw must be from 0",
                        "load 'D': activePowerMw must be from -100000")
                .hasMessageNotContaining("'L1': reactanceOhm");
    }

    @Test
    void rejectsAnUnsupportedFormat() {
        assertThatThrownBy(() -> GridModel.compile(createInvalidDefinition(2)))
                .hasMessage("model format 2 is not supported; expected 1");
    }

    @Test
    void limitsTheNumberOfReportedErrors() {
        TestNetworkBuilder builder = new TestNetworkBuilder();
        for (int count = 0; count < 101; count++) {
            builder.addLoad("D", "a");
        }
        assertThatThrownBy(builder::buildModel).hasMessageEndingWith("; and 80 more");
    }

    @Test
    void joinsNodesIntoSectionsByLinesAlone() {
        GridModel model = new TestNetworkBuilder()
                .addLine("L1", "a", "b")
                .addLine("L2", "b", "c", "d")
                .addTransformer("T", "d", "e")
                .addBreaker("B", "a", "f", Position.CLOSED)
                .buildModel();
        assertThat(model.getSectionCount()).isEqualTo(3);
        assertThat(model.getSectionNodes(0).intStream().mapToObj(model.getNodes()::getId))
                .containsExactly("a", "b", "c", "d");
        assertThat(model.describeSection(0)).isEqualTo("line L1");
        assertThat(model.describeSection(1)).isEqualTo("e (132 kV) at A");
    }

    @Test
    void groupsInterleavedElementsByStation() {
        GridModel model = new TestNetworkBuilder()
                .addSensor("V", "a1")
                .selectStation("B")
                .addEarthingSwitch("EB", "b", Position.OPEN)
                .selectStation("A")
                .addEarthingSwitch("EA", "a2", Position.OPEN)
                .buildModel();
        assertThat(model.getStationNodes(0).intStream().mapToObj(model.getNodes()::getId))
                .containsExactly("a1", "a2");
        assertThat(model.getStationPoints(0).intStream().mapToObj(model.getPoints()::getId))
                .containsExactly("EA", "V");
    }

    @Test
    void warnsOfASourceWithoutASwitchOfItsOwn() {
        GridModel model = new TestNetworkBuilder()
                .addSource("G1", "terminal")
                .addBreaker("B", "terminal", "bus", Position.CLOSED)
                .addSource("G2", "bus")
                .addEarthingSwitch("E", "bus", Position.OPEN)
                .buildModel();
        assertThat(model.findWarnings())
                .extracting(ModelWarning::message)
                .containsExactly("source 'G2' has no switch of its own, so node 'bus' always counts as energized");
    }

    private static ModelDefinition createInvalidDefinition(int format) {
        return new ModelDefinition(
                format,
                List.of(new Station("A", null), new Station("A", null), new Station("", null)),
                List.of(new Node("a", null, "A", 132), new Node("b", null, "Z", Double.NaN)),
                List.of(
                        createSwitch("Q1", SwitchKind.BREAKER, null),
                                createSwitch("Q2", SwitchKind.EARTHING_SWITCH, "b"),
                        createSwitch("Q3", SwitchKind.BREAKER, "a"), createSwitch("Q4", SwitchKind.DISCONNECTOR, "x")),
                List.of(new Branch("L", null, List.of("a", "a"))),
                List.of(new Branch("T", null, List.of("a", "x"))),
                List.of(new Source("G", null, "a", " ")),
                List.of(new Load("D", null, "x")),
                List.of(new VoltageSensor("Q1", null, "a")));
    }

    private static Switch createSwitch(String id, SwitchKind kind, String node2) {
        return new Switch(id, null, "A", kind, "a", node2, Position.OPEN, false);
    }
}
