package io.interlock.replica.supervision;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.AlarmChange;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.StationFindings;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.peer.PeerLevels;
import io.interlock.replica.sequencer.Sequencer;
import io.interlock.replication.ReplicationStatus;
import io.interlock.transport.Cancellable;
import java.time.Duration;
import java.util.List;

/** Keeps the alarm REPLICA_LOST equal to the members from which the leader has not heard for 5 s, and enables their demotion. Also raises REPLICA_DISK_LOW. */
public final class MemberMonitor {
    private static final long SILENCE_TIMEOUT_NS = SECONDS.toNanos(5);
    private static final Duration DEMOTION_DELAY = Duration.ofMinutes(1);
    private static final int DEMOTION_FORMAT_LEVEL = 5;
    private static final int DISK_ALARM_FORMAT_LEVEL = 5;
    private static final long CHECK_INTERVAL_NS = SECONDS.toNanos(1);

    private final ReplicaContext context;
    private final Sequencer sequencer;
    private final PeerLevels peers;
    private final long termStartNs;

    private MemberMonitor(ReplicaContext context, Sequencer sequencer, PeerLevels peers) {
        this.context = context;
        this.sequencer = sequencer;
        this.peers = peers;
        termStartNs = context.getLoop().getMonotonicTimeNs();
    }

    /** Cancel the result on the state thread when the term of {@code sequencer} ends. */
    public static Cancellable start(ReplicaContext context, Sequencer sequencer, PeerLevels peers) {
        return context.getLoop()
                .schedulePeriodically(CHECK_INTERVAL_NS, new MemberMonitor(context, sequencer, peers)::checkMembers);
    }

    /** Raises or withdraws the alarm for the log-only voter {@code replicaId}. */
    public static void handleDiskReport(Sequencer sequencer, String replicaId, boolean isLow) {
        InterlockState state = sequencer.getSpeculativeState();
        if (state.getFormatLevel() < DISK_ALARM_FORMAT_LEVEL
                || isLow == listLowDisks(state).contains(replicaId)) {
            return;
        }
        sequencer.submitAlarmChange(
                isLow
                        ? AlarmChange.createRaise(
                                AlarmCode.REPLICA_DISK_LOW,
                                Alarm.NO_STATION,
                                List.of(),
                                List.of(replicaId),
                                "The disk of the log-only voter %s is almost full. Once it is, that voter counts for no commit. Bring the absent replicas back, or enlarge the disk."
                                        .formatted(replicaId))
                        : AlarmChange.createWithdrawal(
                                AlarmCode.REPLICA_DISK_LOW, Alarm.NO_STATION, List.of(), List.of(replicaId)));
    }

    private static List<String> listLowDisks(InterlockState state) {
        Alarm alarm = state.findAlarm(AlarmCode.REPLICA_DISK_LOW, Alarm.NO_STATION);
        return alarm == null ? List.of() : alarm.elements();
    }

    private void checkMembers() {
        InterlockState state = sequencer.getSpeculativeState();
        if (context.committed().getPublishedFormatLevel() >= DEMOTION_FORMAT_LEVEL) {
            context.environment().log().enableDemotion(DEMOTION_DELAY);
        }
        long sinceNs = context.getLoop().getMonotonicTimeNs() - SILENCE_TIMEOUT_NS;
        ReplicationStatus status = context.environment().log().getStatus();
        for (String id : listLowDisks(state)) {
            if (status.members().stream().noneMatch(member -> member.replicaId().equals(id))) {
                handleDiskReport(sequencer, id, /* isLow= */ false);
            }
        }
        List<String> silentIds = status.members().stream()
                .map(ReplicationStatus.Member::replicaId)
                .filter(id -> !id.equals(status.replicaId()) && !peers.hasMessageSince(id, sinceNs))
                .toList();
        Alarm alarm = state.findAlarm(AlarmCode.REPLICA_LOST, Alarm.NO_STATION);
        List<String> raisedIds = alarm == null ? List.of() : alarm.elements();
        List<String> returnedIds =
                raisedIds.stream().filter(id -> !silentIds.contains(id)).toList();
        if (!returnedIds.isEmpty()) {
            sequencer.submitAlarmChange(
                    AlarmChange.createWithdrawal(AlarmCode.REPLICA_LOST, Alarm.NO_STATION, List.of(), returnedIds));
        }
        // The stored ids keep an alarm that operators have cleared from returning.
        StationFindings stored = state.getSupervision().getFindings(Alarm.NO_STATION);
        List<String> lostIds = silentIds.stream()
                .filter(id -> raisedIds.contains(id) || stored.lostIds().contains(id))
                .toList();
        // Followers send messages only to the leader, so silence before this term proves nothing.
        if (sinceNs - termStartNs >= 0 && !lostIds.equals(silentIds)) {
            lostIds = silentIds;
            sequencer.submitAlarmChange(AlarmChange.createRaise(
                    AlarmCode.REPLICA_LOST,
                    Alarm.NO_STATION,
                    List.of(),
                    silentIds,
                    "%d of %d replicas do not respond. Without a majority, the service refuses every command."
                            .formatted(silentIds.size(), status.members().size())));
        }
        if (!lostIds.equals(stored.lostIds())) {
            sequencer.submitReport(
                    new EntryContent.Findings(List.of(stored.withLostIds(lostIds)), List.of(), List.of()));
        }
    }
}
