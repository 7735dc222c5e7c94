package io.interlock.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Request;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.model.ModelDefinition;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.codec.ModelCodec;
import io.interlock.simulator.recording.FieldEvent;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Holds the tapped line by one of its nodes, while a model is proposed that gives this node's id to a live busbar. Until
 * its removal, each hold must stay on the same switches, and the line must not turn live.
 */
record SimulatedCrew(SimulatedCluster cluster, SimulatedOperators operators, Runnable onCheckedHold) {
    private static final String HELD_NODE = "A.line";
    private static final ModelDefinition RENAMED_MODEL = Json.read(
            Json.format(SimulatedCluster.MODEL)
                    .replace(HELD_NODE, "\0")
                    .replace("B.bus", HELD_NODE)
                    .replace("\0", "B.bus")
                    .getBytes(StandardCharsets.UTF_8),
            ModelDefinition.class);

    void start() {
        operators.repeatAction(5_000, this::addHold);
        operators.repeatAction(5_000, this::proposeRenamedModel);
    }

    private void addHold() {
        Request addition = new Request.AddTag(operators.createRequestId(), TagKind.HOLD, null, HELD_NODE, null, "crew");
        operators.submitRequest("carol", addition, reply -> {
            List<String> switches = listHeldSwitches();
            int firstEventIndex = cluster.fieldEvents.size();
            operators.scheduleAction(3_000, () -> {
                assertThat(listHeldSwitches()).as("the switches at %s", reply).isEqualTo(switches);
                if (switches.contains("A.Q8")) {
                    checkLineStaysDead(firstEventIndex);
                    onCheckedHold.run();
                }
                operators.submitRequest(
                        "carol", new Request.RemoveTag(operators.createRequestId(), ((Tag) reply).id()), removal -> {});
            });
        });
    }

    private void checkLineStaysDead(int firstEventIndex) {
        boolean wasLive = false;
        for (int index = 0; index < cluster.fieldEvents.size(); index++) {
            if (cluster.fieldEvents.get(index) instanceof FieldEvent.SensorChanged change
                    && change.sensor().equals("A.V")) {
                assertThat(index >= firstEventIndex && change.live() && !wasLive)
                        .as("the held line turned live")
                        .isFalse();
                wasLive = change.live();
            }
        }
    }

    private List<String> listHeldSwitches() {
        return cluster.log.getState().getModel().getDefinition().switches().stream()
                .filter(device -> HELD_NODE.equals(device.node1()) || HELD_NODE.equals(device.node2()))
                .map(ModelDefinition.Switch::id)
                .toList();
    }

    /** The approval is late, so that a hold may precede it. A proposal that is left over would block all others. */
    private void proposeRenamedModel() {
        ModelDefinition model = operators.pickElement(List.of(RENAMED_MODEL, SimulatedCluster.MODEL));
        Request proposal =
                new Request.ProposeModel(operators.createRequestId(), ModelCodec.encodeModel(model), "renaming");
        operators.submitRequest(
                "alice",
                proposal,
                reply -> operators.scheduleAction(1_500, () -> {
                    String id = ((AdminChange) reply).id();
                    operators.submitRequest(
                            "bob", new Request.ApproveChange(operators.createRequestId(), id, null), approval -> {});
                    operators.scheduleAction(
                            500,
                            () -> operators.submitRequest(
                                    "alice",
                                    new Request.RejectChange(operators.createRequestId(), id),
                                    rejection -> {}));
                }));
    }
}
