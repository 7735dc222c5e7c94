package io.interlock.protocol.gateway;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.interlock.core.api.Alarm;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.api.telemetry.ObjectEvent;
import io.interlock.core.api.telemetry.OperatingTimes;
import io.interlock.core.api.telemetry.PowerReport;
import io.interlock.core.api.telemetry.RelayedEvent;
import io.interlock.core.api.telemetry.StreamBatch;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.SwitchKind;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A message from a replica to a gateway. A follower sends only {@link KeepAliveReply} and {@link ContactRequest}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = ReplicaToGateway.KeepAliveReply.class, name = "keepAliveReply"),
    @JsonSubTypes.Type(value = ReplicaToGateway.ContactRequest.class, name = "contactRequest"),
    @JsonSubTypes.Type(value = ReplicaToGateway.LeaderHeartbeat.class, name = "leaderHeartbeat"),
    @JsonSubTypes.Type(value = ReplicaToGateway.Activation.class, name = "activation"),
    @JsonSubTypes.Type(value = ReplicaToGateway.DialControl.class, name = "dialControl"),
    @JsonSubTypes.Type(value = ReplicaToGateway.PeerAddresses.class, name = "peerAddresses"),
    @JsonSubTypes.Type(value = ReplicaToGateway.ProxyResult.class, name = "proxyResult"),
    @JsonSubTypes.Type(value = ReplicaToGateway.EventLogConfirmation.class, name = "eventLogConfirmation"),
    @JsonSubTypes.Type(value = ReplicaToGateway.EventLogChanges.class, name = "eventLogChanges"),
    @JsonSubTypes.Type(value = ReplicaToGateway.UnconfirmedEvents.class, name = "unconfirmedEvents"),
    @JsonSubTypes.Type(value = ReplicaToGateway.LastRestore.class, name = "lastRestore"),
    @JsonSubTypes.Type(value = ReplicaToGateway.CatalogChanges.class, name = "catalogChanges"),
    @JsonSubTypes.Type(value = ReplicaToGateway.Catalog.class, name = "catalog"),
    @JsonSubTypes.Type(value = ReplicaToGateway.BatchCommitted.class, name = "batchCommitted"),
    @JsonSubTypes.Type(value = ReplicaToGateway.Grants.class, name = "grants"),
    @JsonSubTypes.Type(value = ReplicaToGateway.Backlogs.class, name = "backlogs"),
    @JsonSubTypes.Type(value = ReplicaToGateway.Successor.class, name = "successor"),
    @JsonSubTypes.Type(value = ReplicaToGateway.LinkTest.class, name = "linkTest"),
    @JsonSubTypes.Type(value = ReplicaToGateway.StreamCommitted.class, name = "streamCommitted"),
    @JsonSubTypes.Type(value = ReplicaToGateway.PowerDemand.class, name = "powerDemand"),
    @JsonSubTypes.Type(value = ReplicaToGateway.PowerCommitted.class, name = "powerCommitted"),
    @JsonSubTypes.Type(value = ReplicaToGateway.SnapshotRequest.class, name = "snapshotRequest"),
    @JsonSubTypes.Type(value = ReplicaToGateway.ActiveAlarms.class, name = "activeAlarms"),
    @JsonSubTypes.Type(value = ReplicaToGateway.DeliverCommand.class, name = "deliverCommand")
})
public sealed interface ReplicaToGateway {
    /** The frame limit in both directions. */
    int MAX_FRAME_BYTES = 64 << 20;

    /** Answers a {@link GatewayToReplica.KeepAlive}. */
    record KeepAliveReply() implements ReplicaToGateway {}

    /** The sender has lost its leader, and may be the next one. The gateway answers with a {@link GatewayToReplica.ContactReply}. */
    @SinceLevel(5)
    record ContactRequest(long id) implements ReplicaToGateway {}

    /** The leader has stored the updates of a {@link GatewayToReplica.EventLogReport}, except those of {@code rejectedStations}. */
    @SinceLevel(4)
    record EventLogConfirmation(long reportId, List<String> rejectedStations) implements ReplicaToGateway {}

    /**
     * Updates the gateway's copies of the event logs that other gateways write.
     *
     * @param grantedStations the stations that the gateway has claimed, and whose logs it now has in full
     */
    @SinceLevel(4)
    record EventLogChanges(List<EventLogUpdate> updates, List<String> grantedStations) implements ReplicaToGateway {}

    /**
     * Announces the leader and its log time. The leader sends it as soon as it has committed an entry in {@code term},
     * on each new connection, and then about every 100 ms.
     *
     * @param logTimeMs the log time at or before sending
     * @param catalogId changes whenever the content of the {@link Catalog} does, and is equal on all replicas
     */
    record LeaderHeartbeat(long term, long incarnation, long logTimeMs, String catalogId) implements ReplicaToGateway {}

    /**
     * Precedes the first {@link Catalog} of a gateway, which cannot know the commands of the previous incarnation.
     *
     * @param ageMs the time since a restore or forced recovery started the current one
     */
    @SinceLevel(4)
    record LastRestore(long ageMs) implements ReplicaToGateway {}

    /** The part of the model that a gateway needs. It answers a {@link GatewayToReplica.CatalogRequest}. */
    record Catalog(String catalogId, List<StationPoints> stations) implements ReplicaToGateway {}

    /** Replaces a {@link Catalog} for a gateway whose request named {@code baseCatalogId} as known. */
    @SinceLevel(3)
    record CatalogChanges(
            String catalogId, String baseCatalogId, List<StationPoints> changedStations, List<String> removedStations)
            implements ReplicaToGateway {}

    /**
     * Acknowledges all batches up to {@code batchId} on this connection. For a batch that needed no log entry of its
     * own, such as a duplicate, the leader waits until the entries that it had appended before are committed.
     *
     * @param unloggedDevices the switches with a movement that the leader has read, but not logged. The gateway sends their
     *     reports again to a new leader
     */
    record BatchCommitted(
            long batchId,
            @SinceLevel(value = 4, omittable = true) List<String> unloggedDevices) implements ReplicaToGateway {
        public BatchCommitted(long batchId) {
            this(batchId, List.of());
        }
    }

    /**
     * Committed grants, for every gateway. A session gets each before the {@link Activation} that starts its connection, and before
     * the {@link StreamCommitted} of any later entry.
     */
    @SinceLevel(StreamRecord.FORMAT_LEVEL)
    record Grants(long incarnation, List<Grant> grants) implements ReplicaToGateway {}

    /**
     * The owner of {@code station} from the network version {@code epoch} on, and the values that it must not believe.
     *
     * @param unreportedMs for how long no owner had reported the station when this was created
     */
    record Grant(
            String station,
            String gateway,
            long epoch,
            long unreportedMs,
            List<StreamRecord.Contradiction> contradictions,
            StreamRecord.@Nullable Handover handover) {
        public Grant withContradictions(List<StreamRecord.Contradiction> newContradictions) {
            return new Grant(station, gateway, epoch, unreportedMs, newContradictions, handover);
        }
    }

    /** Names a gateway whose connection to the outstation of {@code station} was open, and not activated, before {@code logTimeMs}. */
    @SinceLevel(StreamRecord.FORMAT_LEVEL)
    record Successor(String station, String gateway, long connectionEpoch, long logTimeMs)
            implements ReplicaToGateway {}

    /** Asks a standby for a {@link GatewayToReplica.LinkTestSuccess}, if the outstation of {@code station} answers it promptly. */
    @SinceLevel(StreamRecord.FORMAT_LEVEL)
    record LinkTest(String station) implements ReplicaToGateway {}

    /**
     * Acknowledges a {@link GatewayToReplica.StreamUpload}.
     *
     * @param incompleteStations those that need full readings
     * @param replacedStreams the marks whose stream can never change a reading, so that its connection must close
     */
    @SinceLevel(StreamRecord.FORMAT_LEVEL)
    record StreamCommitted(long uploadId, List<String> incompleteStations, List<StreamBatch.Mark> replacedStreams)
            implements ReplicaToGateway {}

    /** Answers a {@link GatewayToReplica.BacklogRequest}. It omits the claims that are not committed, or that did not fit. */
    @SinceLevel(StreamRecord.FORMAT_LEVEL)
    record Backlogs(List<Backlog> backlogs) implements ReplicaToGateway {}

    /**
     * The events that earlier connections have left for the SCADA, oldest first.
     *
     * @param hasBroadcastFailed true if the previous one wrote a {@link StreamRecord.BroadcastFailure}
     */
    record Backlog(GatewayToReplica.RelayClaim claim, List<RelayedEvent> events, boolean hasBroadcastFailed) {}

    /** Requests a report with a snapshot of each station. The gateway answers from memory, if its link is up. */
    record SnapshotRequest(List<String> stations) implements ReplicaToGateway {}

    /**
     * Carries a committed dispatch. The leader may send it to every gateway, any number of times: only the owner of the
     * command's epoch executes it, and only once.
     *
     * @param isFromApi true if no SCADA proxy requested it; false if one did, or the leader does not say
     */
    record DeliverCommand(
            FieldCommand command,

            @SinceLevel(value = 2, omittable = true) @Nullable
            Long operatingTimeMs,

            @SinceLevel(value = 4, omittable = true) boolean isFromApi)
            implements ReplicaToGateway {
        /** Creates a delivery whose origin is unknown. */
        public DeliverCommand(FieldCommand command, @Nullable Long operatingTimeMs) {
            this(command, operatingTimeMs, false);
        }

        /** Returns the device's longest operating time or, if the leader's format lacks it, that of the slowest kind. */
        public long getOperatingTimeBoundMs() {
            return requireNonNullElse(
                    operatingTimeMs,
                    OperatingTimes.computeOperatingTimeMs(SwitchKind.DISCONNECTOR, command.synchronize()));
        }
    }

    /**
     * The committed alarms that this gateway raised. It answers an {@link GatewayToReplica.AlarmReport}, and follows a clearing.
     * From {@link #CLEARED_ALARM_LEVEL}, every gateway then gets another, whose {@code alarms} ends with the cleared one.
     */
    @SinceLevel(2)
    record ActiveAlarms(long reportId, List<Alarm> alarms) implements ReplicaToGateway {
        public static final int CLEARED_ALARM_LEVEL = 4;
    }

    /** The points that a station may report. They are sorted, because a gateway restarts a stream whose entry differs. */
    record StationPoints(String station, List<String> switches, List<SensorThreshold> sensors) {
        public StationPoints {
            switches = switches.stream().sorted().toList();
            sensors = sensors.stream()
                    .sorted(Comparator.comparing(SensorThreshold::sensor))
                    .toList();
        }
    }

    /** Follows each {@link LeaderHeartbeat} while the model has power points. */
    @SinceLevel(PowerReport.FORMAT_LEVEL)
    record PowerDemand() implements ReplicaToGateway {}

    /** Acknowledges a {@link GatewayToReplica.PowerBatch}, with the layout of each station whose report had another one. */
    @SinceLevel(PowerReport.FORMAT_LEVEL)
    record PowerCommitted(long batchId, List<PowerLayout> layouts) implements ReplicaToGateway {}

    /** The ids and deadbands of a station's power points, in the order of a {@link PowerReport} with {@code hash}. */
    record PowerLayout(String station, int hash, List<String> points, List<Integer> deadbandsKw) {}

    /** A sensor is live at {@code liveThresholdKv} or more. */
    record SensorThreshold(String sensor, double liveThresholdKv) {}

    /**
     * Makes the gateway start its standby connections to outstations, or tells it that another gateway is active.
     *
     * @param stations the first of each outstation's {@link ConnectionState#stations}
     */
    @SinceLevel(2)
    record Activation(List<String> stations, boolean isActive) implements ReplicaToGateway {}

    /**
     * Suspends or resumes the dialing of an outstation that keeps only its newest TCP connection. An open connection stays open.
     *
     * @param station the first of the outstation's {@link ConnectionState#stations}
     */
    @SinceLevel(DialControl.FORMAT_LEVEL)
    record DialControl(String station, boolean isSuspended) implements ReplicaToGateway {
        public static final int FORMAT_LEVEL = 4;
    }

    /** The latest {@link GatewayToReplica.AddressReport} of each gateway, including those that have disconnected since. */
    @SinceLevel(4)
    record PeerAddresses(Map<String, String> addressesByGateway) implements ReplicaToGateway {}

    /**
     * The committed decision on a {@link GatewayToReplica.ProxyRequest}, or a later state of its permit.
     *
     * @param permitState null if the command was refused or rejected
     * @param rejection why the command was not decided, such as an account without authority
     */
    @SinceLevel(2)
    record ProxyResult(
            String requestId,
            @Nullable String permitId,
            @Nullable PermitState permitState,
            @Nullable String rejection) implements ReplicaToGateway {}

    /**
     * The latest {@link GatewayToReplica.UnconfirmedEventReport} of a station.
     *
     * @param isReplay false if another gateway has just sent it; true if it has any age, and may be the receiver's own
     */
    @SinceLevel(2)
    record UnconfirmedEvents(
            String station,
            List<ObjectEvent> events,
            @SinceLevel(value = 3, omittable = true) boolean isReplay) implements ReplicaToGateway {}
}
