package io.interlock.simulator.control;

import static io.interlock.protocol.http.PathSegments.encodeSegment;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.testing.MutationFuzzer;
import io.interlock.simulator.grid.Field;
import io.interlock.simulator.grid.PointCatalog;
import io.interlock.simulator.link.SimulatorEnvironment;
import io.interlock.transport.simulation.SimulatedProcess;
import io.interlock.transport.simulation.SimulatedWorld;
import java.nio.IntBuffer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.NotEmpty;
import org.junit.jupiter.api.Test;

class ControlRoutesTest {
    private static final byte[] BODY = "{\"position\":\"OPEN\",\"chatterPeriodMs\":0}".getBytes(UTF_8);

    @Property(seed = "1", tries = 300)
    void routesAnyDeviceId(@ForAll @NotEmpty String id) {
        Field field = createField(id);
        String path = "/devices/" + encodeSegment(id);
        assertThat(new ControlRoutes(field).handleRequest("PUT", path, BODY)).isDone();
        assertThat(field.getDeviceState(id).closed()).isFalse();
    }

    @Test
    void survivesMutatedPathsAndBodies() {
        ControlRoutes routes = new ControlRoutes(createField("a/b"));
        String path = "/devices/a%2Fb";
        MutationFuzzer.fuzzDecoder(
                path.getBytes(UTF_8),
                mutated -> assertThat(routes.handleRequest("PUT", new String(mutated, UTF_8), BODY))
                        .isDone());
        MutationFuzzer.fuzzDecoder(
                BODY,
                mutated ->
                        assertThat(routes.handleRequest("PUT", path, mutated)).isDone());
    }

    private static Field createField(String deviceId) {
        SimulatedWorld world = new SimulatedWorld(1);
        SimulatedProcess process = world.startProcess("grid");
        var environment = new SimulatorEnvironment(
                process,
                process.createNetwork(SimulatorEnvironment.IDENTITY),
                "grid:1",
                world.createRandom(),
                event -> {});
        var model = new TestNetworkBuilder()
                .addBreaker(deviceId, "a", "b", Position.CLOSED)
                .buildDefinition();
        return new Field(environment, new PointCatalog(model), IntBuffer.allocate(1), false);
    }
}
