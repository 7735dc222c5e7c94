package io.interlock.protocol.gateway;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.interlock.core.api.telemetry.ObjectEvent;
import java.util.List;
import java.util.Map;

/** A message between two gateways. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = PeerStatus.class, name = "status"),
    @JsonSubTypes.Type(value = GatewayToGateway.Announcement.class, name = "announcement"),
    @JsonSubTypes.Type(value = GatewayToGateway.EventLogCopies.class, name = "eventLogCopies"),
    @JsonSubTypes.Type(value = GatewayToGateway.EventLogReceipt.class, name = "eventLogReceipt")
})
public sealed interface GatewayToGateway
        permits PeerStatus,
                GatewayToGateway.Announcement,
                GatewayToGateway.EventLogCopies,
                GatewayToGateway.EventLogReceipt {
    /**
     * Sent periodically on each connection.
     *
     * @param instanceId changes when the sender restarts
     * @param sequence increases within one {@code instanceId}
     * @param eventsByStation the changes that the sender has received as events, and that no reply has confirmed
     */
    record Announcement(
            long instanceId, long sequence, boolean isLeaderless, Map<String, List<ObjectEvent>> eventsByStation)
            implements GatewayToGateway {}

    /** Updates the event logs of the instance {@code receiverInstanceId}. The next one follows the receipt or a timeout. */
    record EventLogCopies(long receiverInstanceId, long reportId, List<EventLogUpdate> updates)
            implements GatewayToGateway {}

    /** The sender has stored the updates of an {@link EventLogCopies}, except those of {@code rejectedStations}. */
    record EventLogReceipt(long reportId, List<String> rejectedStations) implements GatewayToGateway {}
}
