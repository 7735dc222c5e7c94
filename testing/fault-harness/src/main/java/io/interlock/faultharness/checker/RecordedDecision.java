package io.interlock.faultharness.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.recording.ScadaCommand;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A decision, from a reply or from an export.
 *
 * @param version the network version before its log entry, which orders the decisions
 * @param checkVersion the network version that it names, on which its rules were checked
 * @param permitId the permit that it issued or that a dispatch named, or empty
 * @param overrideId the override that its permit consumed, or empty
 * @param uncertainReasonCodes the codes of the reasons that say they depend on an unknown reading
 * @param blockingPermitIds the permits that PERMIT_CONFLICT and DEVICE_RESERVED name
 * @param contentHash covers every field that must be equal in all copies of the decision
 */
record RecordedDecision(
        String id,
        long version,
        long checkVersion,
        String requestKey,
        String outcome,
        Grid.Point device,
        boolean isClose,
        boolean isSynchronized,
        String permitId,
        String overrideId,
        List<String> reasonCodes,
        List<String> uncertainReasonCodes,
        List<String> blockingPermitIds,
        boolean citesDeliveryDeadline,
        int contentHash) {
    private static final List<String> CONTENT_FIELDS = List.of("permit", "reasons", "notes", "wallTimeMs", "station");
    private static final Set<String> BLOCKING_CODES = Set.of("PERMIT_CONFLICT", "DEVICE_RESERVED");

    static RecordedDecision parseJson(JsonNode json, Grid grid) {
        String id = json.path("decisionId").asText();
        return new RecordedDecision(
                id,
                Long.parseLong(id.replaceFirst(".*\\D", "")) - 1,
                json.path("networkVersion").asLong(),
                formatRequestKey(
                        json.path("user").asText(), json.path("requestId").asText()),
                json.path("outcome").asText(),
                grid.getPoint(json.path("device").asText()),
                json.path("action").asText().equals("CLOSE"),
                json.path("synchronize").asBoolean(),
                json.path("permitId").asText(""),
                json.path("permit").path("overrideId").asText(""),
                listReasonCodes(json, reason -> true),
                listReasonCodes(json, reason -> reason.path("dependsOnUnknown").asBoolean()),
                json.path("reasons")
                        .valueStream()
                        .filter(reason ->
                                BLOCKING_CODES.contains(reason.path("code").asText()))
                        .map(reason -> reason.path("conflict").path("permitId").asText())
                        .toList(),
                json.path("reasons")
                        .valueStream()
                        .anyMatch(reason -> reason.path("message").asText().contains("delivery deadline")),
                CONTENT_FIELDS.stream().map(json::path).toList().hashCode());
    }

    /** A SCADA knows only the part of a proxy's {@code requestId} that repeats its ASDU. */
    private static String formatRequestKey(String user, String requestId) {
        return user + "/" + requestId.substring(user.equals(ScadaCommand.USER) ? requestId.lastIndexOf('-') + 1 : 0);
    }

    private static List<String> listReasonCodes(JsonNode json, Predicate<JsonNode> filter) {
        return json.path("reasons")
                .valueStream()
                .filter(filter)
                .map(reason -> reason.path("code").asText())
                .toList();
    }

    boolean isAccepted() {
        return !outcome.equals("REFUSED");
    }

    boolean isDispatched() {
        return outcome.equals("DISPATCHED");
    }

    /** Returns whether the command is the one exception to the freshness rule. */
    boolean isLoadBreakingOpening() {
        return !isClose && device.isLoadBreaking();
    }

    @Override
    public String toString() {
        return "%s (%s %s %s)".formatted(id, outcome, isClose ? "CLOSE" : "OPEN", device.id());
    }
}
