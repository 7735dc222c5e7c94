package io.interlock.core.analysis.modelreview;

import static io.interlock.core.model.Position.CLOSED;
import static io.interlock.core.model.Position.OPEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.interlock.core.analysis.modelreview.ModelDiff.Change;
import io.interlock.core.analysis.modelreview.ModelDiff.FieldChange;
import io.interlock.core.analysis.modelreview.ModelDiff.Kind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelBuilder;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.TestNetworkBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;

class ModelReviewTest {
    @Test
    void findsNothingInCompleteModel() {
        ModelReview review = ModelReview.reviewModel(createConnectedNetwork().buildModel());
        assertThat(review).isEqualTo(new ModelReview(1, 3, 1, 1, 0, 1, 1, 0, 1, List.of()));
    }

    @Test
    void findsLiveEarthUnfedLoadAndMissingSynchroCheck() {
        GridModel model = createNetworkWithGap()
                .addEarthingSwitch("E", "b", CLOSED)
                .addBreaker("Q5", "b", "g", OPEN)
                .addSource("G2", "g")
                .buildModel();
        assertThat(ModelReview.reviewModel(model).findings())
                .extracting(Finding::code, Finding::element)
                .containsExactly(
                        tuple("NO_SYNCHRO_CHECK", ""),
                        tuple("NORMALLY_EARTHED_AND_LIVE", "E"),
                        tuple("LOAD_WITHOUT_SOURCE", "D"));
    }

    @Test
    void countsRoutineChangesOfLoadsAndListsLargeOnes() {
        ModelDiff diff = ModelDiff.compareModels(
                createLoads(10.0, 0.1, 10.0, null, 5.0), createLoads(12.0, 0.9, 10_000.0, 3.0, 5.0));

        assertThat(diff.changes()).extracting(ModelDiff.Change::id).containsExactly("D2", "D3");
        assertThat(diff.powerChanges().describe())
                .isEqualTo(
                        "2 further loads and sources change only their activePowerMw, the loads in total from 10.1 to 12.9 MW.");
    }

    private static GridModel createLoads(Double... powersMw) {
        ModelBuilder model = new ModelBuilder();
        model.addStation(new ModelDefinition.Station("A", null));
        model.addNode(new ModelDefinition.Node("a", null, "A", 33));
        for (int index = 0; index < powersMw.length; index++) {
            model.addLoad(new ModelDefinition.Load("D" + index, null, "a", false, powersMw[index], null));
        }
        return GridModel.compile(model.build());
    }

    @Test
    void ignoresOrderOfLineEnds() {
        assertThat(compareNetworks(
                        createConnectedNetwork(), createNetworkWithGap().addLine("L", "c", "b")))
                .isEqualTo(new ModelDiff(0, 0, List.of(), List.of(), new ModelDiff.PowerChanges(0, 0, 0)));
    }

    @Test
    void flagsRemovedLineAndItsConsequence() {
        ModelDiff diff = compareNetworks(createConnectedNetwork(), createNetworkWithGap());
        assertThat(diff.changes()).containsExactly(new Change(Kind.REMOVED, "line", "L", List.of()));
        assertThat(diff.findings())
                .extracting(Finding::code)
                .containsExactly("CONNECTION_REMOVED", "LOAD_WITHOUT_SOURCE");
        assertThat(diff.limitEntries(1))
                .isEqualTo(new ModelDiff(1, 2, diff.changes(), diff.findings().subList(0, 1), diff.powerChanges()));
    }

    @Test
    void acceptsLineThatIsSplitIntoSegments() {
        ModelDiff diff = compareNetworks(
                createConnectedNetwork(),
                createNetworkWithGap().addLine("L1", "b", "tap").addLine("L2", "tap", "c"));
        assertThat(diff.changeCount()).isEqualTo(4);
        assertThat(diff.findings()).isEmpty();
    }

    @Test
    void flagsChangedKindAndListsItsField() {
        ModelDiff diff = compareNetworks(
                createConnectedNetwork().addDisconnector("X", "b", "e", OPEN),
                createConnectedNetwork().addSynchroCheckBreaker("X", "b", "e", OPEN));
        assertThat(diff.changes())
                .containsExactly(new Change(
                        Kind.CHANGED,
                        "switch",
                        "X",
                        List.of(
                                new FieldChange("kind", "DISCONNECTOR", "BREAKER"),
                                new FieldChange("synchroCheck", "false", "true"))));
        assertThat(diff.findings())
                .extracting(Finding::code)
                .containsExactly("SWITCH_KIND_CHANGED", "SYNCHRONISM_ASSUMED");
    }

    @Test
    void flagsRemovedInfeedsAndChangedPoints() {
        ModelDiff diff = compareNetworks(
                createConnectedNetwork()
                        .addSource("G2", "d")
                        .addLoad("D2", "b")
                        .addSensor("V1", "b")
                        .addEarthingSwitch("E", "b", OPEN),
                createConnectedNetwork().addSensor("V2", "b").addEarthingSwitch("E", "d", OPEN));
        assertThat(diff.findings())
                .extracting(Finding::code, Finding::element)
                .containsExactly(
                        tuple("CONNECTION_REMOVED", "E"),
                        tuple("INFEED_REMOVED", "G2"),
                        tuple("INFEED_REMOVED", "D2"),
                        tuple("POINT_UNKNOWN_UNTIL_REPORTED", "V2"),
                        tuple("POINT_REMOVED", "V1"));
    }

    /** G - a -[Q0]- b, and c -/Q9/- d - D with the earthing switch Q8 on c. */
    private static TestNetworkBuilder createNetworkWithGap() {
        return new TestNetworkBuilder()
                .selectStation("A")
                .addSource("G", "a")
                .addBreaker("Q0", "a", "b", CLOSED)
                .addDisconnector("Q9", "c", "d", CLOSED)
                .addEarthingSwitch("Q8", "c", OPEN)
                .addLoad("D", "d");
    }

    private static TestNetworkBuilder createConnectedNetwork() {
        return createNetworkWithGap().addLine("L", "b", "c");
    }

    private static ModelDiff compareNetworks(TestNetworkBuilder before, TestNetworkBuilder after) {
        return ModelDiff.compareModels(before.buildModel(), after.buildModel());
    }
}
