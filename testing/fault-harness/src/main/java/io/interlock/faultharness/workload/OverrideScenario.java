package io.interlock.faultharness.workload;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.faultharness.client.ServiceClient;
import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.recording.Timing;
import java.util.List;
import java.util.function.Consumer;

/** Attempts to override a locked rule, and to use an override alone, for another device, and more than once. */
record OverrideScenario(WorkloadContext context) {
    void misuseOverride() {
        Operator operator = context.pickOperator();
        Targets targets = context.targets();
        Grid.Point device =
                context.pickElement(context.random().nextInt(4) == 0 ? targets.switches : targets.loadBreakingSwitches);
        operator.submitCommand(operator.createCommand(device, false)).ifPresent(decision -> {
            Operator.findPermitId(decision).ifPresent(operator::cancelPermit);
            ObjectNode request = context.client()
                    .createBody()
                    .put("decisionId", decision.path("decisionId").asText())
                    .put("justification", "fault check");
            operator.createResource("/v1/overrides", request)
                    .ifPresent(overrideId -> useOverride(operator, device, overrideId));
        });
    }

    private void useOverride(Operator requester, Grid.Point device, String overrideId) {
        Consumer<Grid.Point> openDevice = target -> requester.submitCommand(requester
                .createCommand(target, false)
                .put("overrideId", overrideId)
                .put("dispatch", true));
        String approvalPath = "/v1/overrides/" + overrideId + "/approve";
        requester.postRequest(approvalPath, context.client().createBody());
        openDevice.accept(device);
        new Operator(context.client(), ServiceClient.SUPERVISOR)
                .postRequest(approvalPath, context.client().createBody());
        openDevice.accept(context.pickElement(context.targets().loadBreakingSwitches));
        WorkloadContext.runConcurrently(List.of(device, device), openDevice);
        Timing.sleepMs(1_000);
        requester.operateDevice(device, true);
        Timing.sleepMs(2_500);
        openDevice.accept(device);
    }
}
