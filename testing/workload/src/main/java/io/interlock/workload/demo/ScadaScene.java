package io.interlock.workload.demo;

import static io.interlock.workload.demo.DemoFailedException.requireOutcome;
import static java.util.Objects.requireNonNull;

import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Request;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.workload.operator.ScadaChannel;

/** The scene in which an operator switches from a SCADA. Line L1 must be earthed at S1, which has a proxy. */
record ScadaScene(
        ClusterFile cluster,
        InterlockClient client,
        ModelDefinition model,
        OperatorActions actions,
        Narrator narrator) {
    void showProxy() {
        narrator.startScene("Switching from the existing SCADA");
        narrator.printText("An IEC 104 master dials a gateway instead of the RTU of " + actions.getStationName("S1")
                + ". Its operator selects the disconnector of the earthed line.");
        try (ScadaChannel scada = new ScadaChannel(cluster, client, model)) {
            Decision refusal = sendRequest(scada, createSelect("S1.132.L1.Q9", Action.CLOSE), false);
            narrator.printText("Nothing reached the RTU. The console and the event stream show the reason.");
            narrator.printReasons(
                    refusal.reasons(), refusal.reasons().getFirst().code());
            Decision permit = sendRequest(scada, createSelect("S1.132.L1.Q8", Action.OPEN), true);
            String permitId = requireNonNull(permit.permitId());
            sendRequest(scada, new Request.Dispatch("", permitId), true);
            actions.waitUntilCompleted(permitId);
        }
    }

    private static Request createSelect(String device, Action action) {
        return new Request.Command("", device, action, false, null, false);
    }

    private Decision sendRequest(ScadaChannel scada, Request request, boolean isPositiveExpected) {
        String step = request instanceof Request.Dispatch ? "execute" : "select";
        String expected = (isPositiveExpected ? "positive" : "negative") + " confirmation of the " + step;
        ScadaChannel.Confirmation confirmation =
                requireNonNull(scada.trySendRequest(request)).join();
        requireOutcome(
                confirmation.isPositive() == isPositiveExpected && confirmation.reply() != null, "a " + expected);
        Decision decision = (Decision) requireNonNull(confirmation.reply());
        actions.printAnswer(new OperatorActions.Answer(decision, expected));
        return decision;
    }
}
