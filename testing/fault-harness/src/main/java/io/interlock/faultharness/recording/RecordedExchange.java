package io.interlock.faultharness.recording;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * One HTTP request to one replica, and its reply.
 *
 * @param status the HTTP status, or {@link #NO_REPLY}
 */
public record RecordedExchange(
        long sendNs,
        long receiveNs,
        String replica,
        String user,
        String method,
        String path,
        JsonNode request,
        int status,
        JsonNode reply)
        implements RecordedObservation {
    public static final int NO_REPLY = 0;

    /** The replica of a request of the Java client. It spans all attempts, from the time at which it was due. */
    public static final String ANY_REPLICA = "any";

    public boolean hasSucceeded() {
        return status / 100 == 2;
    }

    /** Returns whether the reply settles the request, so that a retry is pointless. */
    public boolean hasFinalReply() {
        return status != NO_REPLY && status != 429 && status < 500;
    }

    /** Returns whether the request has {@code expectedMethod} and a path that matches {@code pathPattern}. */
    public boolean matchesRoute(String expectedMethod, String pathPattern) {
        return method.equals(expectedMethod) && path.matches(pathPattern);
    }

    /** Returns the id in a path of the form {@code /v1/collection/id}. */
    public String parseResourceId() {
        return path.split("/", -1)[3];
    }

    /** Returns the idempotency key, which all attempts of one request share. */
    public String formatRequestKey() {
        return user + "/" + request.path("requestId").asText();
    }

    /** Returns whether the reply is the status of a ready replica that sees all but {@code silentStationCount} stations fresh. */
    public boolean reportsHealthyReplica(int silentStationCount) {
        return reply.path("ready").asBoolean()
                && reply.path("freshStationCount").asInt() + silentStationCount
                        >= reply.path("stationCount").asInt();
    }

    public RecordedExchange withReply(JsonNode newReply) {
        return new RecordedExchange(sendNs, receiveNs, replica, user, method, path, request, status, newReply);
    }
}
