package io.interlock.core.decider.request;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmList;
import io.interlock.core.api.Permit;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Role;
import io.interlock.core.api.User;
import io.interlock.core.decider.check.DecisionContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides the acknowledgement of alarms by one operator, and their clearing by two. */
final class AlarmDecider {
    private final DecisionContext context;

    AlarmDecider(DecisionContext context) {
        this.context = context;
    }

    Alarm acknowledgeAlarm(User user, Request.AcknowledgeAlarm request) {
        Alarm alarm = requireAlarm(
                user,
                request.alarmId(),
                request.networkVersion(),
                context.state().getListedAlarms());
        return alarm.acknowledgedBy() == null ? markAcknowledged(alarm, user) : alarm;
    }

    AlarmList acknowledgeAlarms(User user, Request.AcknowledgeAlarms request) {
        requireOperator(user);
        if (request.station() != null) {
            context.state().requireStation(request.station());
            DecisionContext.requireAuthority(user, List.of(request.station()));
        }
        return new AlarmList(context.state().getListedAlarms().stream()
                .filter(alarm -> alarm.acknowledgedBy() == null
                        && (alarm.station().equals(Alarm.NO_STATION) || user.hasAuthority(alarm.station()))
                        && (request.code() == null
                                ? request.includeSystem() || !alarm.code().isSystem()
                                : alarm.code() == request.code())
                        && (request.station() == null || alarm.station().equals(request.station()))
                        && isUnchangedSince(alarm, request.networkVersion()))
                .limit(Request.AcknowledgeAlarms.MAX_ALARM_COUNT)
                .map(alarm -> markAcknowledged(alarm, user))
                .toList());
    }

    Alarm clearAlarm(User user, Request.ClearAlarm request) {
        Alarm alarm = requireAlarm(
                user,
                request.alarmId(),
                request.networkVersion(),
                context.state().getAlarms());
        List<Permit.Attestation> attestations = context.addAttestation(
                alarm.attestations(),
                user,
                alarm.station(),
                request.justification(),
                "the clearing of alarm " + alarm.id());
        return attestations.size() == 1
                ? alarm.withState(Alarm.State.ACTIVE, attestations, null)
                : alarm.withState(Alarm.State.CLEARED, attestations, context.wallTimeMs());
    }

    private Alarm requireAlarm(User user, String alarmId, @Nullable Long networkVersion, List<Alarm> candidates) {
        Alarm alarm = candidates.stream()
                .filter(candidate -> candidate.id().equals(alarmId))
                .findFirst()
                .orElseThrow(() -> RejectedException.createNotFound("active alarm", alarmId));
        if (alarm.station().equals(Alarm.NO_STATION)) {
            requireOperator(user);
        } else {
            DecisionContext.requireAuthority(user, List.of(alarm.station()));
        }
        if (!isUnchangedSince(alarm, networkVersion)) {
            throw RejectedException.createConflict(
                    "Alarm %s has a new occurrence at version %d, after networkVersion %d"
                            .formatted(alarmId, alarm.networkVersion(), networkVersion));
        }
        return alarm;
    }

    private static boolean isUnchangedSince(Alarm alarm, @Nullable Long networkVersion) {
        return networkVersion == null || alarm.networkVersion() <= networkVersion;
    }

    private static void requireOperator(User user) {
        if (!user.hasRole(Role.OPERATOR) && !user.hasRole(Role.SUPERVISOR)) {
            throw RejectedException.createForbidden("User '" + user.name() + "' is not an operator");
        }
    }

    private Alarm markAcknowledged(Alarm alarm, User user) {
        return alarm.withAcknowledgement(
                alarm.code().hasCondition() ? alarm.state() : Alarm.State.ACKNOWLEDGED,
                user.name(),
                context.wallTimeMs());
    }
}
