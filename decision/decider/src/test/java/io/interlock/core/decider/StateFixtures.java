package io.interlock.core.decider;

import static io.interlock.core.model.Position.CLOSED;
import static io.interlock.core.model.Position.OPEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Event;
import io.interlock.core.api.Movement;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Rejection;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.model.Action;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.InterlockState;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** The network and the assertions that the state machine's tests share. */
public final class StateFixtures {
    private StateFixtures() {}

    /**
     * Two islands with a tie, a feeder, an isolated line, and an unconnected station. (x) is open, [x] is closed.
     *
     * <pre>
     * GA - a.bus -(tie1)------------- a.t1 ==== TIE ==== b.t1 -------------(tie2)- b.bus - GB
     *        |---(a.Q0)--(a.Q9)--- a.spur ==== SPUR ==== b.spur ---(b.Q9)--(b.Q0)---'
     *        |                  earth (a.Q8), a.VT
     *        '---[feeder]- load D1 -(extension)- load D2          GC - c.bus -(c.Q0)- c.end
     * </pre>
     */
    public static TestNetworkBuilder createNetwork() {
        return createCoreNetwork()
                .selectStation("C")
                .addSource("GC", "c.bus")
                .addBreaker("c.Q0", "c.bus", "c.end", OPEN);
    }

    /** Returns stations A and B of {@link #createNetwork}. */
    public static TestNetworkBuilder createCoreNetwork() {
        return new TestNetworkBuilder()
                .addSource("GA", "a.bus")
                .addSynchroCheckBreaker("tie1", "a.bus", "a.t1", OPEN)
                .addBreaker("feeder", "a.bus", "a.load", CLOSED)
                .addLoad("D1", "a.load")
                .addBreaker("extension", "a.load", "a.load2", OPEN)
                .addLoad("D2", "a.load2")
                .addBreaker("a.Q0", "a.bus", "a.n1", OPEN)
                .addDisconnector("a.Q9", "a.n1", "a.spur", OPEN)
                .addEarthingSwitch("a.Q8", "a.spur", OPEN)
                .addSensor("a.VT", "a.spur")
                .selectStation("B")
                .addSource("GB", "b.bus")
                .addBreaker("tie2", "b.bus", "b.t1", OPEN)
                .addBreaker("b.Q0", "b.bus", "b.n1", OPEN)
                .addDisconnector("b.Q9", "b.n1", "b.spur", OPEN)
                .addLine("TIE", "a.t1", "b.t1")
                .addLine("SPUR", "a.spur", "b.spur");
    }

    /**
     * A double busbar, a ring of three stations and a spur. (x) is open, [x] is closed.
     *
     * <pre>
     * GA - bus1 -[coupler]- bus2 -[a.ab]- ==== AB ==== -[b.ab]- b.bus - GB
     *      | '-[Q1]- bay -(Q2)-'                                  '-[b.bc]- ==== BC ==== -[c.bc]- c.bus - D2
     *      |          '-[feeder]- D1                                                              |  |
     *      '-[a.ac]-[a.Q9]- ==== AC, earth (a.Q8) ==== -[c.Q9]-(c.ac)-----------------------------'  '-[B1]=(B2)- held
     * </pre>
     */
    public static TestInterlock createRing(int formatLevel) {
        TestInterlock interlock = new TestInterlock(
                new TestNetworkBuilder()
                        .addSource("GA", "bus1")
                        .addBreaker("coupler", "bus1", "bus2", CLOSED)
                        .addDisconnector("Q1", "bus1", "bay", CLOSED)
                        .addDisconnector("Q2", "bus2", "bay", OPEN)
                        .addBreaker("feeder", "bay", "a.load", CLOSED)
                        .addLoad("D1", "a.load")
                        .addBreaker("a.ab", "bus2", "ab1", CLOSED)
                        .addBreaker("a.ac", "bus1", "a.n", CLOSED)
                        .addDisconnector("a.Q9", "a.n", "ac1", CLOSED)
                        .addEarthingSwitch("a.Q8", "ac1", OPEN)
                        .selectStation("B")
                        .addSource("GB", "b.bus")
                        .addSynchroCheckBreaker("b.ab", "ab2", "b.bus", CLOSED)
                        .addBreaker("b.bc", "b.bus", "bc1", CLOSED)
                        .selectStation("C")
                        .addBreaker("c.bc", "bc2", "c.bus", CLOSED)
                        .addLoad("D2", "c.bus")
                        .addDisconnector("c.Q9", "ac2", "c.n", CLOSED)
                        .addBreaker("c.ac", "c.n", "c.bus", OPEN)
                        .addBreaker("B1", "c.bus", "held", CLOSED)
                        .addBreaker("B2", "c.bus", "held", OPEN)
                        .addSensor("c.VT", "ac2")
                        .addLine("AB", "ab1", "ab2")
                        .addLine("BC", "bc1", "bc2")
                        .addLine("AC", "ac1", "ac2")
                        .buildDefinition(),
                RuleModes.of(Map.of(
                        ReasonCode.LOAD_INTERRUPTION,
                        RuleMode.DO_NOT_CHECK,
                        ReasonCode.NETWORK_SPLIT,
                        RuleMode.DO_NOT_CHECK)),
                formatLevel);
        interlock.connectStations();
        FieldPositions.updateSensors(interlock);
        return interlock;
    }

    /**
     * A load with two paths. LOAD_INTERRUPTION is locked for P, and not checked for the others.
     *
     * <pre>
     * G - bus -[P]------------ load - C
     *      '---[X]- m -[Y]-----'
     * </pre>
     */
    public static TestInterlock createParallelPaths() {
        TestInterlock interlock = new TestInterlock(
                new TestNetworkBuilder()
                        .addSource("G", "bus")
                        .addLoad("C", "load")
                        .addBreaker("P", "bus", "load", CLOSED)
                        .addBreaker("X", "bus", "m", CLOSED)
                        .addBreaker("Y", "m", "load", CLOSED)
                        .buildDefinition(),
                new RuleModes(
                        Map.of(ReasonCode.LOAD_INTERRUPTION, RuleMode.DO_NOT_CHECK),
                        Map.of(),
                        Map.of("P", Map.of(ReasonCode.LOAD_INTERRUPTION, RuleMode.LOCKED))));
        interlock.connectStations();
        return interlock;
    }

    public static TestInterlock createInterlock() {
        return new TestInterlock(createNetwork().buildDefinition());
    }

    /** Returns the actions of all movements that the log records. */
    public static List<Action> listMovements(TestInterlock interlock) {
        return listEvents(interlock, Movement.class).stream()
                .map(Movement::action)
                .toList();
    }

    /** Returns the resources of {@code type} in all events of the log. */
    public static <T> List<T> listEvents(TestInterlock interlock, Class<T> type) {
        InterlockState replica = new InterlockState(interlock.getModels());
        return interlock.getEntries().stream()
                .flatMap(entry -> replica.applyEntry(entry, entry.term()).events().stream())
                .map(Event::resource)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    public static void assertRefused(Decision decision, ReasonCode code) {
        assertThat(decision.outcome()).isEqualTo(Outcome.REFUSED);
        assertThat(decision.permit()).isNull();
        assertThat(decision.reasons()).extracting(Reason::code).contains(code);
    }

    public static void assertAccepted(Decision decision) {
        assertThat(decision.reasons()).isEmpty();
        assertThat(decision.outcome()).isNotEqualTo(Outcome.REFUSED);
    }

    public static void assertRejected(Rejection.Kind kind, String messagePart, ThrowingCallable request) {
        assertThatThrownBy(request)
                .hasMessageContaining(messagePart)
                .isInstanceOfSatisfying(
                        RejectedException.class,
                        exception -> assertThat(exception.getRejection().kind()).isEqualTo(kind));
    }
}
