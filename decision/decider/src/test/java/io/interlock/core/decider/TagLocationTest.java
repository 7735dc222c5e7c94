package io.interlock.core.decider;

import static io.interlock.core.api.Rejection.Kind.CONFLICT;
import static io.interlock.core.api.TagKind.DO_NOT_OPERATE;
import static io.interlock.core.api.TagKind.HOLD;
import static io.interlock.core.decider.StateFixtures.assertRefused;
import static io.interlock.core.decider.StateFixtures.assertRejected;
import static io.interlock.core.model.Position.CLOSED;
import static io.interlock.core.model.Position.OPEN;

import io.interlock.core.api.AdminChange;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.TagKind;
import io.interlock.core.model.Action;
import io.interlock.core.model.TestNetworkBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A model update keeps each tag on its physical equipment, or is rejected. */
class TagLocationTest {
    private TestInterlock interlock;

    @ParameterizedTest
    @EnumSource(names = {"HOLD", "PORTABLE_EARTH"})
    void rejectsRenumberedNodesThatMoveATagAcrossItsSwitch(TagKind kind) {
        startInterlock(createFeeder("N1", "N2", "N3"));
        AdminChange earlierProposal =
                interlock.proposeModel(createFeeder("N2", "N3", "N4").buildDefinition());
        addTag(kind, null, "N3", null, null);

        assertRejected(CONFLICT, "load 'D'", () -> interlock.approveChange(earlierProposal));
        interlock.submitRequest("admin1", new Request.RejectChange(null, earlierProposal.id()));
        assertModelRejected("load 'D'", createFeeder("N2", "N3", "N4"));

        activateModel(createFeeder("M1", "M2", "N3"));
        assertCloseRefused("Q0", kind);
    }

    @Test
    void rejectsMovingADeadEndToTheOtherSideOfItsSwitch() {
        startInterlock(createDeadEnd("Q1", "near", "far"));
        addTag(HOLD, null, "far", null, null);

        assertModelRejected("connects it to switch 'Q1'", createDeadEnd("Q1", "far", "near"));
        assertModelRejected("two sides of switch 'Q0'", createDeadEnd("renamed", "far", "near"));
    }

    @ParameterizedTest
    @EnumSource(names = {"HOLD", "PORTABLE_EARTH"})
    void rejectsASwitchBetweenATagAndItsTransformer(TagKind kind) {
        startInterlock(createTransformerBay().addTransformer("T1", "high", "low"));
        addTag(kind, null, "high", null, "T1");

        assertModelRejected(
                "transformer 'T1'",
                createTransformerBay()
                        .addDisconnector("new", "high", "winding", OPEN)
                        .addTransformer("T1", "winding", "low"));
        assertModelRejected(
                "switch 'low.Q9'",
                createTransformerBay()
                        .addDisconnector("new", "low", "winding", OPEN)
                        .addTransformer("T1", "high", "winding"));
        assertModelRejected("transformer 'T1'", createTransformerBay().addTransformer("T2", "high", "low"));

        activateModel(createTransformerBay().addTransformer("T1", "high", "low").addEarthingSwitch("new", "low", OPEN));
        assertCloseRefused("high.Q9", kind);
    }

    @ParameterizedTest
    @EnumSource(names = {"HOLD", "PORTABLE_EARTH"})
    void rejectsASplitLineAndAcceptsATap(TagKind kind) {
        startInterlock(createCircuits("near", "other").addLine("L", "near", "far"));
        addTag(kind, null, "near", null, null);

        assertModelRejected("node 'far'", createCircuits("near", "other").addDisconnector("new", "near", "far", OPEN));
        assertModelRejected("switch 'Q1'", createCircuits("other", "near").addLine("L", "near", "far"));
        assertModelRejected(
                "line 'L'",
                createCircuits("near", "other")
                        .addDisconnector("new", "near", "x", OPEN)
                        .addLine("L", "x", "y"));

        activateModel(createCircuits("near", "other").addLine("L", "near", "far", "tap"));
        assertCloseRefused("Q1", kind);
    }

    @Test
    void rejectsSwappedLineIdsAndFollowsARenumberedLine() {
        startInterlock(createCircuits("a", "b").addLine("L1", "a", "a.far").addLine("L2", "b", "b.far"));
        addTag(HOLD, null, null, "L1", null);

        assertModelRejected(
                "node 'a'", createCircuits("a", "b").addLine("L2", "a", "a.far").addLine("L1", "b", "b.far"));

        activateModel(createCircuits("1", "2").addLine("L1", "1", "3").addLine("L2", "2", "4"));
        assertCloseRefused("Q1", HOLD);
    }

    @Test
    void rejectsATaggedSwitchIdThatPassesToAnotherSwitch() {
        startInterlock(createCircuits("a", "b").addLoad("D1", "a").addLoad("D2", "b"));
        addTag(DO_NOT_OPERATE, "Q1", null, null, null);

        assertModelRejected(
                "away from load 'D1'",
                createCircuits("b", "a").addLoad("D1", "a").addLoad("D2", "b"));
        assertModelRejected(
                "kind or station",
                new TestNetworkBuilder().addSource("G", "bus").addBreaker("Q1", "bus", "a", OPEN));

        activateModel(createCircuits("1", "2").addLoad("D1", "1").addLoad("D2", "2"));
        assertCloseRefused("Q1", DO_NOT_OPERATE);
    }

    /** G - first -[Q1]- second -(Q0)- third - D */
    private static TestNetworkBuilder createFeeder(String first, String second, String third) {
        return new TestNetworkBuilder()
                .addSource("G", first)
                .addDisconnector("Q1", first, second, CLOSED)
                .addBreaker("Q0", second, third, OPEN)
                .addLoad("D", third);
    }

    /** G - bus -[feedingSwitch]- first -(Q0)- second */
    private static TestNetworkBuilder createDeadEnd(String feedingSwitch, String first, String second) {
        return new TestNetworkBuilder()
                .addSource("G", "bus")
                .addDisconnector(feedingSwitch, "bus", first, CLOSED)
                .addBreaker("Q0", first, second, OPEN);
    }

    /** G1 - bus1 -(high.Q9)- high ... low -(low.Q9)- bus2 - G2 */
    private static TestNetworkBuilder createTransformerBay() {
        return new TestNetworkBuilder()
                .addSource("G1", "bus1")
                .addSource("G2", "bus2")
                .addDisconnector("high.Q9", "bus1", "high", OPEN)
                .addDisconnector("low.Q9", "bus2", "low", OPEN);
    }

    /** first -(Q1)- bus, G -(Q2)- second */
    private static TestNetworkBuilder createCircuits(String first, String second) {
        return new TestNetworkBuilder()
                .addSource("G", "bus")
                .addDisconnector("Q1", "bus", first, OPEN)
                .addDisconnector("Q2", "bus", second, OPEN);
    }

    private void startInterlock(TestNetworkBuilder network) {
        interlock = new TestInterlock(network.buildDefinition());
    }

    private void addTag(TagKind kind, String device, String node, String line, String transformer) {
        boolean isApplied = kind == TagKind.PORTABLE_EARTH;
        interlock.submitRequest(
                "alice", new Request.AddTag(null, kind, device, node, line, "crew on site", isApplied, transformer));
    }

    private void activateModel(TestNetworkBuilder network) {
        interlock.approveChange(interlock.proposeModel(network.buildDefinition()));
    }

    private void assertModelRejected(String messagePart, TestNetworkBuilder network) {
        assertRejected(CONFLICT, messagePart, () -> interlock.proposeModel(network.buildDefinition()));
    }

    private void assertCloseRefused(String device, TagKind kind) {
        assertRefused(
                interlock.requestPermit("bob", device, Action.CLOSE),
                kind == TagKind.PORTABLE_EARTH ? ReasonCode.ENERGIZE_EARTHED : ReasonCode.TAGGED);
    }
}
