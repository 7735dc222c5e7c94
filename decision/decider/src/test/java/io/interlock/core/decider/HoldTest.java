package io.interlock.core.decider;

import static io.interlock.core.decider.StateFixtures.assertAccepted;
import static io.interlock.core.decider.StateFixtures.assertRefused;
import static io.interlock.core.decider.StateFixtures.assertRejected;
import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Decision;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Rejection;
import io.interlock.core.api.Request;
import io.interlock.core.api.Role;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HoldTest {
    /** G - bus =[B1]=(B2)= near ==== far -[U]- held */
    @ParameterizedTest
    @ValueSource(strings = {"known", "silent", "permit"})
    void keepsALiveSectionSuppliedUnderADispatchedCloseWhateverIsUncertain(String remoteBreakerState) {
        TestInterlock interlock = new TestInterlock(new TestNetworkBuilder()
                .addSource("G", "bus")
                .addBreaker("B1", "bus", "near", Position.CLOSED)
                .addBreaker("B2", "bus", "near", Position.OPEN)
                .selectStation("B")
                .addBreaker("U", "far", "held", Position.CLOSED)
                .addLine("L", "near", "far")
                .buildDefinition());
        addHold(interlock, "held");
        assertAccepted(interlock.requestAndDispatch("B2", CLOSE));
        if (remoteBreakerState.equals("silent")) {
            interlock.advanceTime(3_000, "B");
        } else if (remoteBreakerState.equals("permit")) {
            assertAccepted(interlock.requestPermit("bob", "U", OPEN));
        }
        assertRefused(interlock.requestAndDispatch("B1", OPEN), ReasonCode.PERMIT_CONFLICT);
    }

    @Test
    void keepsTheHoldOfAnOwnerWhoMayNoLongerOperate() {
        TestInterlock interlock = StateFixtures.createInterlock();
        Tag hold = addHold(interlock, "b.spur");
        interlock.applyChange(new AdminAction.UpdateUser(TestInterlock.createUser("carol", Role.VIEWER)));

        assertThatThrownBy(() -> interlock.submitRequest("carol", new Request.RemoveTag(null, hold.id())))
                .hasMessageContaining("no authority");
    }

    @Test
    void protectsTheEarthsAndTheIsolationOfAnIsolatedSection() {
        TestInterlock interlock = StateFixtures.createInterlock();
        interlock.executeInField(interlock.requestAndDispatch("a.Q8", CLOSE));
        Tag hold = addHold(interlock, "b.spur");
        for (Decision decision : List.of(
                interlock.requestAndDispatch("a.Q8", OPEN),
                interlock.requestAndDispatch("a.Q9", CLOSE),
                interlock.requestAndDispatch("b.Q9", CLOSE))) {
            assertRefused(decision, ReasonCode.TAGGED);
            assertThat(decision.reasons().getFirst().message()).contains(hold.id(), "carol", "tower 4");
        }
        interlock.submitRequest("carol", new Request.RemoveTag(null, hold.id()));
        assertAccepted(interlock.requestAndDispatch("a.Q8", OPEN));
    }

    @Test
    void rejectsAHoldWhileADispatchedCommandRemovesAnEarthOrIsolation() {
        TestInterlock interlock = StateFixtures.createInterlock();
        interlock.changePoint("a.Q8", PointValue.CLOSED);
        Decision unearthing = interlock.requestAndDispatch("a.Q8", OPEN);
        assertRejected(Rejection.Kind.CONFLICT, unearthing.permitId(), () -> addHold(interlock, "b.spur"));
        interlock.executeInField(unearthing);
        Decision closing = interlock.requestAndDispatch("b.Q9", CLOSE);
        assertRejected(Rejection.Kind.CONFLICT, closing.permitId(), () -> addHold(interlock, "a.spur"));
    }

    @Test
    void keepsAnEarthBehindABreakerWhenTheRemoteStationFallsSilent() {
        TestInterlock interlock = createLineBehindBreaker(Position.CLOSED);
        addHold(interlock, "held");
        interlock.advanceTime(3_000, "B");

        assertRefused(interlock.requestAndDispatch("B", OPEN), ReasonCode.TAGGED);
    }

    @Test
    void warnsOfTheHoldIfAReadingOnThePathToItsEarthIsUnknown() {
        TestInterlock interlock = createLineBehindBreaker(Position.CLOSED);
        Tag hold = addHold(interlock, "held");
        interlock.changePoint("E", PointValue.INTERMEDIATE);

        Decision opening = interlock.requestAndDispatch("B", OPEN);

        assertAccepted(opening);
        assertThat(opening.notes()).singleElement().asString().contains("Warning", hold.id(), "carol");
    }

    @Test
    void raisesTheAlarmForAPortableEarthThatEndangersADispatchedOpening() {
        TestInterlock interlock = createLineBehindBreaker(Position.OPEN);
        addHold(interlock, "held");
        Decision opening = interlock.requestAndDispatch("B", OPEN);
        assertRefused(interlock.requestAndDispatch("E", CLOSE), ReasonCode.PERMIT_CONFLICT);
        Request.AddTag earth = new Request.AddTag(null, TagKind.PORTABLE_EARTH, null, "bay", null, "tower 4");

        assertRejected(Rejection.Kind.CONFLICT, opening.permitId(), () -> interlock.submitRequest("carol", earth));
        Tag applied = (Tag) interlock.submitRequest(
                "carol", new Request.AddTag(null, TagKind.PORTABLE_EARTH, null, "bay", null, "tower 4", true, null));

        assertThat(applied.warning()).contains(opening.permitId());
        assertThat(interlock
                        .getState()
                        .findAlarm(AlarmCode.PORTABLE_EARTH_UNSAFE, "A")
                        .elements())
                .containsExactly(applied.id());
    }

    @ParameterizedTest
    @ValueSource(strings = {"travel", "silence"})
    void rejectsAHoldWhileADispatchedOpeningWithAnUnknownPositionRemovesItsEarth(String cause) {
        TestInterlock interlock = createLineBehindBreaker(Position.CLOSED);
        Decision opening = interlock.requestAndDispatch("B", OPEN);
        if (cause.equals("travel")) {
            interlock.changePoint("B", PointValue.INTERMEDIATE);
        } else {
            interlock.advanceTime(3_000, "A");
        }

        assertRejected(Rejection.Kind.CONFLICT, opening.permitId(), () -> addHold(interlock, "held"));
    }

    @Test
    void rejectsAHoldWhileAPendingCommandWithoutAPermitMayRemoveItsEarth() {
        TestInterlock interlock = createLineBehindBreaker(Position.CLOSED);
        interlock.advanceSilently(1);
        interlock.sendReports("g1", interlock.createSnapshotReport("A", "B"));

        assertRejected(Rejection.Kind.CONFLICT, "A command pending on", () -> addHold(interlock, "held"));
    }

    @Test
    void acceptsAHoldWhileATravelingOpeningRemovesNoEarth() {
        TestInterlock interlock = createLineBehindBreaker(Position.OPEN);
        assertAccepted(interlock.requestAndDispatch("B", OPEN));
        interlock.changePoint("B", PointValue.INTERMEDIATE);

        assertThat(addHold(interlock, "held").warning()).isNull();
    }

    @Test
    void protectsATieLineThatEndsInASource() {
        TestInterlock interlock = createTieLine();
        Tag hold = addHold(interlock, "tie");

        Decision closing = interlock.requestAndDispatch("Q", CLOSE);
        assertRefused(closing, ReasonCode.TAGGED);
        assertThat(closing.reasons().getFirst().message()).contains(hold.id());
        interlock.changePoint("Q", PointValue.CLOSED);
        assertRefused(interlock.requestAndDispatch("B", CLOSE), ReasonCode.TAGGED);

        interlock.submitRequest("carol", new Request.RemoveTag(null, hold.id()));
        assertAccepted(interlock.requestAndDispatch("B", CLOSE));
    }

    @Test
    void rejectsAHoldOnATieLineWhileADispatchedCloseMayEnergizeIt() {
        TestInterlock interlock = createTieLine();
        interlock.changePoint("Q", PointValue.CLOSED);
        Decision closing = interlock.requestAndDispatch("B", CLOSE);

        assertRejected(Rejection.Kind.CONFLICT, closing.permitId(), () -> addHold(interlock, "tie"));
    }

    @Test
    void keepsTheEarthOfAHeldTieLineUnlessItsSensorIsLive() {
        TestInterlock interlock = new TestInterlock(new TestNetworkBuilder()
                .addEarthingSwitch("E", "bay", Position.CLOSED)
                .addBreaker("B", "bay", "tie", Position.CLOSED)
                .addSensor("V", "tie")
                .addLine("L", "tie", "boundary")
                .addSource("X", "boundary")
                .buildDefinition());
        addHold(interlock, "tie");
        assertRefused(interlock.requestAndDispatch("B", OPEN), ReasonCode.TAGGED);

        interlock.changePoint("V", PointValue.LIVE);
        assertAccepted(interlock.requestAndDispatch("B", OPEN));
    }

    /** G - bus -(B)- bay -(Q)- tie ==== boundary - X, with both sources in one external network. */
    private static TestInterlock createTieLine() {
        return new TestInterlock(new TestNetworkBuilder()
                .addSource("G", "bus", "north")
                .addBreaker("B", "bus", "bay", Position.OPEN)
                .addDisconnector("Q", "bay", "tie", Position.OPEN)
                .addLine("L", "tie", "boundary")
                .addSource("X", "boundary", "north")
                .buildDefinition());
    }

    /** G - bus -[B1]- held ==== far -[B2]- bay -(E), with E unknown. */
    @Test
    void opensTheSupplyOfAHeldLineDuringAnOpeningBesideAnUnknownEarth() {
        TestInterlock interlock = new TestInterlock(new TestNetworkBuilder()
                .addSource("G", "bus")
                .addBreaker("B1", "bus", "held", Position.CLOSED)
                .selectStation("B")
                .addBreaker("B2", "far", "bay", Position.CLOSED)
                .addEarthingSwitch("E", "bay", Position.OPEN)
                .addLine("L", "held", "far")
                .buildDefinition());
        addHold(interlock, "held");
        interlock.changePoint("E", PointValue.INTERMEDIATE);
        assertAccepted(interlock.requestAndDispatch("B2", OPEN));
        interlock.advanceTime(3_000, "B");

        assertAccepted(interlock.requestAndDispatch("B1", OPEN));
    }

    /** held =[B1]=[B2]= bay ==== far -[E], with E in station B. */
    @Test
    void refusesTheSecondOfTwoParallelOpeningsThatRemoveARetainedEarth() {
        TestInterlock interlock = new TestInterlock(new TestNetworkBuilder()
                .addBreaker("B1", "held", "bay", Position.CLOSED)
                .addBreaker("B2", "held", "bay", Position.CLOSED)
                .selectStation("B")
                .addEarthingSwitch("E", "far", Position.CLOSED)
                .addLine("L", "bay", "far")
                .buildDefinition());
        addHold(interlock, "held");
        assertAccepted(interlock.requestAndDispatch("B1", OPEN));
        interlock.advanceTime(3_000, "B");

        assertRefused(interlock.requestAndDispatch("B2", OPEN), ReasonCode.PERMIT_CONFLICT);
    }

    /** (E)- bay -[B]- held ==== remote -/Q/- G, with Q open in station B. */
    private static TestInterlock createLineBehindBreaker(Position earthPosition) {
        return new TestInterlock(new TestNetworkBuilder()
                .addEarthingSwitch("E", "bay", earthPosition)
                .addBreaker("B", "bay", "held", Position.CLOSED)
                .selectStation("B")
                .addDisconnector("Q", "remote", "bus", Position.OPEN)
                .addSource("G", "bus")
                .addLine("L", "held", "remote")
                .buildDefinition());
    }

    private static Tag addHold(TestInterlock interlock, String node) {
        return (Tag)
                interlock.submitRequest("carol", new Request.AddTag(null, TagKind.HOLD, null, node, null, "tower 4"));
    }
}
