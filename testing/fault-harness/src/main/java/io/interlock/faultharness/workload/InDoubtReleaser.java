package io.interlock.faultharness.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import java.util.HashSet;
import java.util.Set;

/** Releases commands that station restarts left in doubt, which would otherwise block the contended circuits. */
final class InDoubtReleaser {
    private final WorkloadContext context;
    private Set<String> previousIds = Set.of();

    InDoubtReleaser(WorkloadContext context) {
        this.context = context;
    }

    /** Two users release each permit that was in doubt at the previous call too, if its drive is at rest. */
    void releasePermits() {
        Set<String> ids = new HashSet<>();
        for (JsonNode permit : context.client().getResource("/v1/permits").orElse(NullNode.getInstance())) {
            String id = permit.path("id").asText();
            if (permit.path("state").asText().equals("IN_DOUBT")) {
                ids.add(id);
                if (previousIds.contains(id)
                        && !context.field().isOperating(permit.path("device").asText())) {
                    signRelease("supervisor1", id);
                    signRelease("supervisor2", id);
                }
            }
        }
        previousIds = ids;
    }

    private void signRelease(String user, String permitId) {
        context.client()
                .sendRequest(
                        user,
                        "POST",
                        "/v1/permits/" + permitId + "/release",
                        context.client()
                                .createBody()
                                .put("justification", "fault check")
                                .put("driveDisabled", true));
    }
}
