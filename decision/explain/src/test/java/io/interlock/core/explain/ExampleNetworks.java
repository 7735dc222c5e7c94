package io.interlock.core.explain;

import static io.interlock.core.model.Position.CLOSED;
import static io.interlock.core.model.Position.OPEN;

import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.model.TestNetworkBuilder;

/** Networks that several rule tests share. {@link AbstractRuleTest} explains the symbols. */
final class ExampleNetworks {
    private ExampleNetworks() {}

    //        Ashby                       Brent
    // G1 --[B1]--/Q1/--+=====+=====--/Q2/--[B2]-- D      All switches are open.
    //               V (E)    +=====--/Q3/--[B3]-- G3
    //                                    Crewe
    static Scenario createTappedLine() {
        return new Scenario(new TestNetworkBuilder()
                .selectStation("A", "Ashby")
                .addSource("G1", "A.bus")
                .addBreaker("B1", "A.bus", "A.bay", OPEN)
                .addDisconnector("Q1", "A.bay", "A.end", OPEN)
                .addEarthingSwitch("E", "A.end", OPEN)
                .addSensor("V", "A.end")
                .selectStation("B", "Brent")
                .addLoad("D", "B.bus")
                .addBreaker("B2", "B.bus", "B.bay", OPEN)
                .addDisconnector("Q2", "B.bay", "B.end", OPEN)
                .selectStation("C", "Crewe")
                .addSource("G3", "C.bus")
                .addBreaker("B3", "C.bus", "C.bay", OPEN)
                .addDisconnector("Q3", "C.bay", "C.end", OPEN)
                .addLine("L17", "A.end", "B.end", "C.end")
                .buildDefinition());
    }

    // G1 --[B1]-- a === b --[B2]-- G2      Both breakers are open, and B2 has a synchro-check.
    static Scenario createTie(String externalNetwork) {
        return new Scenario(new TestNetworkBuilder()
                .addSource("G1", "g1", externalNetwork)
                .addBreaker("B1", "g1", "a", OPEN)
                .selectStation("B")
                .addSource("G2", "g2", externalNetwork)
                .addSynchroCheckBreaker("B2", "g2", "b", OPEN)
                .addLine("L", "a", "b")
                .buildDefinition());
    }

    // G -- bus1 --[BC]-- bus2 -- D2      Only Q2 is open.
    //      /Q1/          /Q2/
    //       +---- bay ----+
    //             [B]-- D1
    static Scenario createDoubleBusbar() {
        return new Scenario(new TestNetworkBuilder()
                .addSource("G", "bus1")
                .addBreaker("BC", "bus1", "bus2", CLOSED)
                .addDisconnector("Q1", "bus1", "bay", CLOSED)
                .addDisconnector("Q2", "bus2", "bay", OPEN)
                .addBreaker("B", "bay", "feeder", CLOSED)
                .addLoad("D1", "feeder")
                .addLoad("D2", "bus2")
                .buildDefinition());
    }
}
