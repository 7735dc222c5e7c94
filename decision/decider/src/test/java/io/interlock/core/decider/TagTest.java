package io.interlock.core.decider;

import static io.interlock.core.api.Rejection.Kind.CONFLICT;
import static io.interlock.core.api.Rejection.Kind.FORBIDDEN;
import static io.interlock.core.api.Rejection.Kind.INVALID;
import static io.interlock.core.api.Rejection.Kind.NOT_FOUND;
import static io.interlock.core.decider.StateFixtures.assertAccepted;
import static io.interlock.core.decider.StateFixtures.assertRefused;
import static io.interlock.core.decider.StateFixtures.assertRejected;
import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Decision;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Rejection;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TagTest {
    private final TestInterlock interlock = new TestInterlock(StateFixtures.createNetwork()
            .addBreaker("c.parallel", "c.bus", "c.end", Position.OPEN)
            .buildDefinition());

    @Test
    void blocksADeviceUntilTheLastOwnerRemovesTheTag() {
        Tag tag = tagDevice("tie1");
        interlock.submitRequest("bob", new Request.JoinTag(null, tag.id()));
        assertRejected(
                FORBIDDEN,
                "not an owner",
                () -> interlock.submitRequest("chief", new Request.RemoveTag(null, tag.id())));
        interlock.submitRequest("alice", new Request.RemoveTag(null, tag.id()));
        interlock.startTerm(100_000_000);
        interlock.connectStations();
        assertRefused(interlock.requestPermit("alice", "tie1", CLOSE), ReasonCode.TAGGED);
        interlock.applyChange(new AdminAction.RemoveTagOwner(tag.id(), "bob"));
        assertAccepted(interlock.requestPermit("alice", "tie1", CLOSE));
    }

    @Test
    void refusesTheDispatchOfAPermitIssuedBeforeTheTag() {
        Decision onDevice = interlock.requestPermit("bob", "c.Q0", CLOSE);
        Decision onLine = interlock.requestPermit("bob", "tie1", CLOSE);
        tagDevice("c.Q0");
        tagLine(TagKind.HOLD, "TIE");
        assertRefused(interlock.dispatchPermit(onDevice), ReasonCode.TAGGED);
        assertRefused(interlock.dispatchPermit(onLine), ReasonCode.TAGGED);
    }

    @Test
    void rejectsATagThatADispatchedCommandCouldViolate() {
        Decision tie = interlock.requestAndDispatch("tie1", CLOSE);
        assertAccepted(interlock.requestAndDispatch("b.Q9", CLOSE));
        assertRejected(CONFLICT, tie.permitId(), () -> tagDevice("tie1"));
        assertRejected(CONFLICT, tie.permitId(), () -> tagLine(TagKind.HOLD, "TIE"));
        assertRejected(CONFLICT, "b.Q9", () -> tagLine(TagKind.PORTABLE_EARTH, "SPUR"));
    }

    @Test
    void forbidsEnergizingAHeldLineFromAnyEnd() {
        tagLine(TagKind.HOLD, "TIE");
        tagLine(TagKind.HOLD, "SPUR");
        assertRefused(interlock.requestPermit("bob", "tie1", CLOSE), ReasonCode.TAGGED);
        assertRefused(interlock.requestPermit("bob", "tie2", CLOSE), ReasonCode.TAGGED);
        assertRefused(interlock.requestPermit("bob", "a.Q9", CLOSE), ReasonCode.TAGGED);
        interlock.changePoint("a.Q9", PointValue.CLOSED);
        assertRefused(interlock.requestPermit("bob", "a.Q0", CLOSE), ReasonCode.TAGGED);
        assertAccepted(interlock.requestPermit("bob", "b.Q0", CLOSE));
    }

    @Test
    void refusesAnOpeningThatWouldLetADispatchedCloseReenergizeAHeldSection() {
        interlock.changePoint("c.Q0", PointValue.CLOSED);
        interlock.submitRequest("alice", new Request.AddTag(null, TagKind.HOLD, null, "c.end", null, "live-line work"));
        Decision closing = interlock.requestAndDispatch("c.parallel", CLOSE);
        assertRefused(interlock.requestPermit("bob", "c.Q0", OPEN), ReasonCode.PERMIT_CONFLICT);
        interlock.executeInField(closing);
        assertAccepted(interlock.requestPermit("bob", "c.Q0", OPEN));
    }

    @Test
    void treatsAPortableEarthAsAClosedEarthingSwitch() {
        Tag earth = tagLine(TagKind.PORTABLE_EARTH, "SPUR");
        assertRefused(interlock.requestPermit("bob", "b.Q9", CLOSE), ReasonCode.EARTH_NOT_ISOLATED);
        interlock.submitRequest("alice", new Request.RemoveTag(null, earth.id()));
        assertAccepted(interlock.requestPermit("bob", "b.Q9", CLOSE));
    }

    @Test
    void recordsAnAppliedPortableEarthWithAnAlarmWhileARemoteStationIsSilent() {
        interlock.advanceTime(3_000, "B");
        assertRejected(CONFLICT, "alreadyApplied", () -> tagLine(TagKind.PORTABLE_EARTH, "SPUR"));
        Tag earth = recordAppliedTag(TagKind.PORTABLE_EARTH);
        interlock.submitRequest("bob", new Request.JoinTag(null, earth.id()));
        interlock.reloadFollower();
        assertThat(earth.warning()).contains("b.Q9");
        assertThat(interlock
                        .getState()
                        .findAlarm(AlarmCode.PORTABLE_EARTH_UNSAFE, "A")
                        .elements())
                .containsExactly(earth.id());
        assertRefused(interlock.requestPermit("bob", "a.Q9", CLOSE), ReasonCode.EARTH_NOT_ISOLATED);
        List.of("alice", "bob")
                .forEach(owner -> interlock.submitRequest(owner, new Request.RemoveTag(null, earth.id())));
        assertThat(interlock.getState().findAlarm(AlarmCode.PORTABLE_EARTH_UNSAFE, "A"))
                .isNull();
    }

    @Test
    void raisesNoAlarmForASafelyAppliedPortableEarth() {
        assertThat(recordAppliedTag(TagKind.PORTABLE_EARTH).warning()).isNull();
        assertThat(interlock.getState().findAlarm(AlarmCode.PORTABLE_EARTH_UNSAFE, "A"))
                .isNull();
        assertRejected(INVALID, "expected PORTABLE_EARTH", () -> recordAppliedTag(TagKind.HOLD));
    }

    @Test
    void rejectsAWrongTargetOrArea() {
        assertRejected(INVALID, "must name a device", () -> tagLine(TagKind.DO_NOT_OPERATE, "TIE"));
        assertRejected(NOT_FOUND, "line 'missing'", () -> tagLine(TagKind.HOLD, "missing"));
        assertRejected(NOT_FOUND, "switch 'a.VT'", () -> tagDevice("a.VT"));
        assertRejected(
                FORBIDDEN,
                "station 'C'",
                () -> interlock.submitRequest(
                        "local", new Request.AddTag(null, TagKind.HOLD, null, "c.end", null, "test")));
    }

    private Tag tagDevice(String device) {
        return (Tag) interlock.submitRequest(
                "alice", new Request.AddTag(null, TagKind.DO_NOT_OPERATE, device, null, null, "gas leak"));
    }

    private Tag tagLine(TagKind kind, String line) {
        return (Tag) interlock.submitRequest("alice", new Request.AddTag(null, kind, null, null, line, "crew on site"));
    }

    private Tag recordAppliedTag(TagKind kind) {
        return (Tag) interlock.submitRequest(
                "alice", new Request.AddTag(null, kind, null, null, "SPUR", "crew on site", true, null));
    }

    /** a ==== b -(B)- bus - G. Only the open breaker separates the line from the source. */
    @Test
    void judgesAPortableEarthByTheStrictestModeOfItsSection() {
        Map<ReasonCode, RuleMode> unchecked = Map.of(ReasonCode.EARTH_NOT_ISOLATED, RuleMode.DO_NOT_CHECK);
        Map<ReasonCode, RuleMode> locked = Map.of(ReasonCode.EARTH_NOT_ISOLATED, RuleMode.LOCKED);
        for (RuleModes modes : List.of(
                new RuleModes(Map.of(), Map.of("A", unchecked), Map.of()),
                new RuleModes(Map.of(), Map.of("B", unchecked), Map.of()),
                new RuleModes(unchecked, Map.of(), Map.of("E", locked)))) {
            assertRejected(Rejection.Kind.CONFLICT, "cannot be added", () -> earthLineBehindBreaker(modes));
        }

        assertThat(earthLineBehindBreaker(RuleModes.of(unchecked)).warning()).isNull();
    }

    private static Tag earthLineBehindBreaker(RuleModes modes) {
        TestInterlock cluster = new TestInterlock(
                new TestNetworkBuilder()
                        .addSensor("V", "a")
                        .selectStation("B")
                        .addEarthingSwitch("E", "b", Position.OPEN)
                        .addBreaker("B", "b", "bus", Position.OPEN)
                        .addSource("G", "bus")
                        .addLine("L", "a", "b")
                        .buildDefinition(),
                modes);
        cluster.connectStations();
        return (Tag) cluster.submitRequest(
                "carol", new Request.AddTag(null, TagKind.PORTABLE_EARTH, null, null, "L", "tower 4"));
    }

    @Test
    void namesASuspendedSensorThatAloneForbadeAPortableEarth() {
        TestInterlock cluster = StateFixtures.createInterlock();
        cluster.changePoint("a.VT", PointValue.LIVE);
        cluster.applyChange(new AdminAction.SuspendSensor("a.VT", 60_000));

        Tag earth = (Tag) cluster.submitRequest(
                "carol", new Request.AddTag(null, TagKind.PORTABLE_EARTH, null, null, "SPUR", "tower 4"));

        assertThat(earth.warning()).isNull();
        assertThat(earth.liveWarning()).contains("a.VT", "out of service");
    }
}
