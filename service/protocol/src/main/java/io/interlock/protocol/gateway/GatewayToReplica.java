package io.interlock.protocol.gateway;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.telemetry.ObjectEvent;
import io.interlock.core.api.telemetry.PowerReport;
import io.interlock.core.api.telemetry.RelayedCommand;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationSetup;
import io.interlock.core.api.telemetry.StreamBatch;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.format.SinceLevel;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A message from a gateway to the leader. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = GatewayToReplica.KeepAlive.class, name = "keepAlive"),
    @JsonSubTypes.Type(value = GatewayToReplica.ContactReply.class, name = "contactReply"),
    @JsonSubTypes.Type(value = GatewayToReplica.CatalogRequest.class, name = "catalogRequest"),
    @JsonSubTypes.Type(value = GatewayToReplica.ConnectionReport.class, name = "connectionReport"),
    @JsonSubTypes.Type(value = GatewayToReplica.AddressReport.class, name = "addressReport"),
    @JsonSubTypes.Type(value = GatewayToReplica.ProxyRequest.class, name = "proxyRequest"),
    @JsonSubTypes.Type(value = GatewayToReplica.ProxyRelease.class, name = "proxyRelease"),
    @JsonSubTypes.Type(value = GatewayToReplica.AlarmReport.class, name = "alarmReport"),
    @JsonSubTypes.Type(value = GatewayToReplica.SetupReport.class, name = "setupReport"),
    @JsonSubTypes.Type(value = GatewayToReplica.RelayResponse.class, name = "relayResponse"),
    @JsonSubTypes.Type(value = GatewayToReplica.RelayReport.class, name = "relayReport"),
    @JsonSubTypes.Type(value = GatewayToReplica.RepeatedRelayReport.class, name = "repeatedRelayReport"),
    @JsonSubTypes.Type(value = GatewayToReplica.EventLogReport.class, name = "eventLogReport"),
    @JsonSubTypes.Type(value = GatewayToReplica.EventLogAcknowledgement.class, name = "eventLogAcknowledgement"),
    @JsonSubTypes.Type(value = GatewayToReplica.LinkProblemReport.class, name = "linkProblemReport"),
    @JsonSubTypes.Type(value = GatewayToReplica.UnconfirmedEventReport.class, name = "unconfirmedEventReport"),
    @JsonSubTypes.Type(value = GatewayToReplica.HandoverRequest.class, name = "handoverRequest"),
    @JsonSubTypes.Type(value = GatewayToReplica.BacklogRequest.class, name = "backlogRequest"),
    @JsonSubTypes.Type(value = GatewayToReplica.LinkTestSuccess.class, name = "linkTestSuccess"),
    @JsonSubTypes.Type(value = GatewayToReplica.StreamUpload.class, name = "streamUpload"),
    @JsonSubTypes.Type(value = GatewayToReplica.PowerBatch.class, name = "powerBatch"),
    @JsonSubTypes.Type(value = GatewayToReplica.ReportBatch.class, name = "reportBatch")
})
public sealed interface GatewayToReplica {
    /**
     * Sent to every replica, which answers it, so that both ends detect a half-open connection.
     *
     * @param roundTripMs that of the last answered keep-alive on this connection, or the age of an unanswered one if that is longer; 0 if unknown
     */
    record KeepAlive(
            @SinceLevel(value = 4, omittable = true) long roundTripMs) implements GatewayToReplica {}

    /**
     * Answers a {@link ReplicaToGateway.ContactRequest}. Copies of each {@link ProxyRequest} and {@link ProxyRelease} follow it,
     * for a second.
     */
    @SinceLevel(5)
    record ContactReply(long id) implements GatewayToReplica {}

    /**
     * Follows a {@link ReplicaToGateway.PowerDemand}, and is never repeated. The leader ignores one whose {@code term} is not its own.
     *
     * @param batchId increases in one process
     */
    @SinceLevel(PowerReport.FORMAT_LEVEL)
    record PowerBatch(long term, long batchId, List<PowerReport> reports) implements GatewayToReplica {}

    /**
     * Requests the current {@link ReplicaToGateway.Catalog}, after a heartbeat named the unknown {@code catalogId}.
     *
     * @param knownCatalogId the catalog that the gateway has, if any
     */
    record CatalogRequest(
            String catalogId,

            @SinceLevel(value = 3, omittable = true) @Nullable
            String knownCatalogId) implements GatewayToReplica {}

    /** Every alarm condition that the gateway sees now. It is sent after each change, and to each new leader. */
    @SinceLevel(2)
    record AlarmReport(long reportId, List<AlarmCondition> conditions) implements GatewayToReplica {}

    /** A cause for an alarm. With an {@code alarmId}, it was raised before and must not raise a cleared alarm again. */
    record AlarmCondition(
            AlarmCode code,
            String station,
            List<String> points,
            String message,
            @Nullable String alarmId) {}

    /**
     * A part of the gateway's IEC 60870-5-104 configuration. All parts precede its first batch to each leader, until such a
     * batch is committed.
     *
     * @param allStations in the last part, the stations of all parts
     */
    @SinceLevel(2)
    record SetupReport(List<StationSetup> setups, @Nullable List<String> allStations) implements GatewayToReplica {}

    /** Precedes the telemetry that {@code command} causes. It is sent at most once. */
    @SinceLevel(2)
    record RelayReport(RelayedCommand command) implements GatewayToReplica {}

    /** The station has responded to a relayed command. */
    @SinceLevel(4)
    record RelayResponse(RelayedCommand command) implements GatewayToReplica {}

    /** Repeats an uncommitted {@link RelayReport} or {@link RelayResponse} to a new leader, ahead of the telemetry. */
    @SinceLevel(4)
    record RepeatedRelayReport(RelayedCommand command) implements GatewayToReplica {}

    /**
     * Replicates the events that this gateway's proxies have buffered. The first one subscribes to those of the other gateways.
     * The next one follows the {@link ReplicaToGateway.EventLogConfirmation}.
     *
     * @param claimedStations the stations whose logs this gateway takes over, so that their current generation is closed
     * @param isComplete false if the gateway has further updates that did not fit
     */
    @SinceLevel(4)
    record EventLogReport(long reportId, List<String> claimedStations, List<EventLogUpdate> updates, boolean isComplete)
            implements GatewayToReplica {}

    /** Answers a {@link ReplicaToGateway.EventLogChanges}, and permits the next one. */
    @SinceLevel(4)
    record EventLogAcknowledgement() implements GatewayToReplica {}

    /**
     * Telemetry, to be applied in order: {@code reports}, then {@code links}. A gateway has a bounded number of
     * uncommitted batches. After a change of term, connection or catalog it sends them again, without watermarks. The
     * leader ignores, and does not acknowledge, a batch whose {@code term} or {@code catalogId} is not its own.
     *
     * @param batchId increases on one connection
     * @param reports may hold several of one station
     * @param hasAllLinks true in the first batch after such a change: each link that {@code links} omits is down
     * @param links the current state of each of this gateway's links that changed
     */
    record ReportBatch(
            long term,
            String catalogId,
            long batchId,
            List<StationReport> reports,
            boolean hasAllLinks,
            List<LinkState> links)
            implements GatewayToReplica {}

    /**
     * Records of the stations that the gateway owns or has owned. It sends the uncommitted ones again after a change of term,
     * connection or catalog. The leader ignores an upload whose {@code term} or {@code catalogId} is not its own.
     *
     * @param hasEarlierRecords true if the gateway can repeat records before {@code batch}. If the leader lacks them, it ignores this too
     */
    @SinceLevel(StreamRecord.FORMAT_LEVEL)
    record StreamUpload(long term, String catalogId, long uploadId, StreamBatch batch, boolean hasEarlierRecords)
            implements GatewayToReplica {}

    /** Asks for the events that each of {@code claims} inherits. The next one follows the {@link ReplicaToGateway.Backlogs}. */
    @SinceLevel(StreamRecord.FORMAT_LEVEL)
    record BacklogRequest(List<RelayClaim> claims) implements GatewayToReplica {}

    /** Names the record with a {@link StreamRecord.RelayStarted}. */
    record RelayClaim(String station, long streamId) {}

    /** Asks for a {@link ReplicaToGateway.Successor} of each outstation, by its first station, because the gateway is about to stop. */
    @SinceLevel(StreamRecord.FORMAT_LEVEL)
    record HandoverRequest(List<String> stations) implements GatewayToReplica {}

    /** Answers a {@link ReplicaToGateway.LinkTest}. */
    @SinceLevel(StreamRecord.FORMAT_LEVEL)
    record LinkTestSuccess(String station) implements GatewayToReplica {}

    /**
     * The state of the link between the sending gateway and a station.
     *
     * @param hasPrivateStream true if the gateway assigns the epoch and sequence numbers (IEC 60870-5-104), so that the
     *     two gateways of the station report different streams and the leader must follow one of them
     */
    record LinkState(String station, boolean isUp, boolean hasPrivateStream) {}

    /** The single active connections whose phase changed. A new leader gets them all. */
    @SinceLevel(2)
    record ConnectionReport(List<ConnectionState> connections) implements GatewayToReplica {}

    /** The address at which a gateway with IEC 104 stations accepts other gateways. It is sent to each new leader. */
    @SinceLevel(4)
    record AddressReport(String stationAddress) implements GatewayToReplica {}

    /** A command of the SCADA. The gateway sends it to each leader until it releases it. */
    @SinceLevel(2)
    record ProxyRequest(String user, Request.ProxyCommand command) implements GatewayToReplica {}

    /** Ends the results of a {@link ProxyRequest}, and cancels its permit if that is still ISSUED. */
    @SinceLevel(2)
    record ProxyRelease(String requestId) implements GatewayToReplica {}

    /** Every station that the gateway cannot fully read, with the cause. It is sent after changes, and to each new leader. */
    @SinceLevel(2)
    record LinkProblemReport(Map<String, String> problemsByStation) implements GatewayToReplica {}

    /**
     * All changes that {@code station} has sent as events, and that no reply has confirmed.
     *
     * @param mustBeLogged true if the commit of the next batch must include them, because the gateway then acknowledges them
     * @param activeAtLogTimeMs for a single active connection, when it sent the last request that was answered
     */
    @SinceLevel(2)
    record UnconfirmedEventReport(
            String station,
            List<ObjectEvent> events,
            @SinceLevel(value = 3, omittable = true) boolean mustBeLogged,

            @SinceLevel(value = 3, omittable = true) @Nullable
            Long activeAtLogTimeMs)
            implements GatewayToReplica {
        /** The {@code activeAtLogTimeMs} of events that another gateway has announced. It precedes that of every connection. */
        public static final long UNDATED_MS = Long.MIN_VALUE;
    }
}
