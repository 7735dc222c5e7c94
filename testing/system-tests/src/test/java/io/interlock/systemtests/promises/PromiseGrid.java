package io.interlock.systemtests.promises;

import static io.interlock.core.model.Position.CLOSED;
import static io.interlock.core.model.Position.OPEN;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.TestNetworkBuilder;
import java.util.List;

/**
 * Small, unconnected networks, so that tests on one cluster do not affect each other.
 *
 * <pre>
 * A: source --/ A.Q9 --+-- A.Q8 (earth)      T: source --/ T.tie1 --/ T.tie2 -- source
 * B: source --/ B.Q9 --+ tapped line
 * C: source --/ C.Q9 --+                     F: source --[F.feederN]-- load
 * B, C: source --[X.Q0]-- stub               F: source --/ F.spareN -- stub with sensor F.voltageN
 * </pre>
 */
final class PromiseGrid {
    private PromiseGrid() {}

    static ModelDefinition buildModel() {
        TestNetworkBuilder builder = new TestNetworkBuilder();
        for (String name : List.of("Ashby", "Brook", "Carr")) {
            String id = name.substring(0, 1);
            builder.selectStation(id, name)
                    .addSource(id + ".source", id + ".bus")
                    .addDisconnector(id + ".Q9", id + ".bus", id + ".line", OPEN)
                    .addBreaker(id + ".Q0", id + ".bus", id + ".stub", CLOSED);
        }
        builder.selectStation("A")
                .addEarthingSwitch("A.Q8", "A.line", OPEN)
                .addLine("L17", "A.line", "B.line", "C.line");
        builder.selectStation("T")
                .addSource("T.west", "T.bus1")
                .addSource("T.east", "T.bus2")
                .addBreaker("T.tie1", "T.bus1", "T.link", OPEN)
                .addBreaker("T.tie2", "T.link", "T.bus2", OPEN);
        builder.selectStation("F");
        for (int bay = 1; bay <= 8; bay++) {
            builder.addSource("F.source" + bay, "F.bus" + bay)
                    .addBreaker("F.feeder" + bay, "F.bus" + bay, "F.town" + bay, CLOSED)
                    .addLoad("F.load" + bay, "F.town" + bay)
                    .addBreaker("F.spare" + bay, "F.bus" + bay, "F.stub" + bay, OPEN)
                    .addSensor("F.voltage" + bay, "F.stub" + bay);
        }
        return builder.buildDefinition();
    }
}
