package io.interlock.archive;

import static java.util.Objects.requireNonNullElse;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Event;
import io.interlock.core.api.ExpiryCause;
import io.interlock.core.api.MembershipChange;
import io.interlock.core.api.MissedEvents;
import io.interlock.core.api.Movement;
import io.interlock.core.api.MovementSource;
import io.interlock.core.api.Observation;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.PointVerification;
import io.interlock.core.api.Reason;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.SourceMark;
import io.interlock.core.api.StationCommissioning;
import io.interlock.core.api.Submission;
import io.interlock.core.api.SuspensionExpiry;
import io.interlock.core.api.SwitchRelease;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.Tag;
import io.interlock.core.api.Token;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.state.supervision.Circuits;
import io.interlock.protocol.codec.AdminActionTexts;
import io.interlock.protocol.http.JournalRecord;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns an archive entry into journal records. They are derived on reading, so every release's archive has a journal.
 *
 * @param model supplies names, and the stations of records that name only devices; null leaves those out
 */
record JournalRecords(ArchiveEntry entry, @Nullable GridModel model) {
    /** The kinds of which a record has stations only with a model. */
    static final Set<JournalRecord.Kind> KINDS_WITH_DERIVED_STATIONS =
            Set.of(JournalRecord.Kind.RELEASE, JournalRecord.Kind.ORDER, JournalRecord.Kind.ADMINISTRATION);

    /**
     * The rate limit can delay the entry of a movement by 10 s. Up to this delay, its record has the time of the movement, and a
     * search by time looks that far beyond its end.
     */
    static final long MAX_MOVEMENT_DELAY_MS = 30_000;

    private static final int MAX_NAMED_IDS = 10;

    /** Returns the records of the resources that {@code filter} accepts: first the reply, then its consequences. */
    List<JournalRecord> listRecords(Predicate<Resource> filter) {
        List<JournalRecord> records = new ArrayList<>();
        if (entry.restore() != null) {
            records.add(createRecord(
                    JournalRecord.Kind.ADMINISTRATION,
                    JournalEvent.RESTORED,
                    null,
                    List.of(),
                    List.of(),
                    null,
                    "The cluster was restored, so earlier records may be missing: "
                            + entry.restore().description()));
        }
        Stream.concat(
                        Stream.ofNullable(entry.receipt()).map(Receipt::reply),
                        entry.events().stream().map(Event::resource).filter(resource -> !repeatsReply(resource)))
                .filter(filter)
                .map(this::describeResource)
                .filter(Objects::nonNull)
                .forEach(records::add);
        if (entry.receipt() != null
                && entry.receipt().reply() instanceof SwitchingOrder order
                && order.state() == SwitchingOrder.State.COMPLETED
                && filter.test(order)) {
            // The record of the reply names the request that completed the order.
            records.add(describeOrder(order, null, null));
        }
        return records;
    }

    /** The event of an order may differ from the reply in its steps alone. */
    private boolean repeatsReply(Resource resource) {
        return resource instanceof SwitchingOrder order
                && entry.receipt() != null
                && entry.receipt().reply() instanceof SwitchingOrder reply
                && order.id().equals(reply.id())
                && order.state() == reply.state();
    }

    private @Nullable JournalRecord describeResource(Resource resource) {
        Receipt receipt = entry.receipt();
        Submission submission = receipt != null && receipt.reply().equals(resource) ? receipt.submission() : null;
        Request request = submission == null ? null : submission.request();
        String requester = submission == null ? null : submission.user();
        return switch (resource) {
            case Decision decision -> describeDecision(decision, request);
            case Permit permit -> describePermit(permit, requester, request);
            case RuleOverride override -> describeOverride(override, requester);
            case Movement movement -> describeMovement(movement);
            case Observation observation -> describeObservation(observation);
            case Tag tag -> describeTag(tag, request);
            case SwitchRelease release -> describeRelease(release, request);
            case SourceMark mark -> describeSourceMark(mark);
            case SwitchingOrder order -> describeOrder(order, requester, request);
            case Alarm alarm -> describeAlarm(alarm);
            case MissedEvents missed ->
                createRecord(
                        JournalRecord.Kind.ALARM,
                        JournalEvent.EVENTS_MISSED,
                        null,
                        List.of(missed.station()),
                        List.of(),
                        null,
                        "The SCADA may have missed these frames of status events, oldest first: "
                                + String.join(", ", missed.frames()) + ".");
            case AdminChange change -> describeChange(change, requester);
            case SuspensionExpiry expiry ->
                createAdministration(
                        JournalEvent.SUSPENSION_ENDED,
                        null,
                        List.of(),
                        List.of(expiry.sensor()),
                        expiry.changeId(),
                        "The suspension of " + describePoint(expiry.sensor()) + " ended, because "
                                + describeExpiry(expiry.cause()) + ".");
            case MembershipChange change ->
                createAdministration(
                        change.isCompleted() ? JournalEvent.APPLIED : JournalEvent.REQUESTED,
                        change.user(),
                        List.of(),
                        List.of(),
                        null,
                        change.address() == null
                                ? "Removal of replica " + change.replicaId() + "."
                                : "Membership of replica " + change.replicaId() + " at " + change.address() + ".");
            case Token token ->
                createAdministration(
                        token.revoked() ? JournalEvent.TOKEN_REVOKED : JournalEvent.TOKEN_ISSUED,
                        findRequester(),
                        List.of(),
                        List.of(),
                        token.id(),
                        "Token '%s' of %s.".formatted(token.label(), token.user()));
            case PointVerification point
            when request instanceof Request.VerifyPoint verification ->
                createAdministration(
                        point.verified() ? JournalEvent.VERIFIED : JournalEvent.ATTESTED,
                        requester,
                        List.of(),
                        List.of(point.id()),
                        null,
                        joinSentences(
                                "The addresses of " + describePoint(point.id()) + ".",
                                describeVoidSignatures(List.of(point)),
                                formatJustification(verification.justification())));
            case StationCommissioning station
            when request instanceof Request.VerifyStation verification ->
                createAdministration(
                        JournalEvent.ATTESTED,
                        requester,
                        List.of(station.station()),
                        station.points().stream()
                                .map(PointVerification::id)
                                .filter(id -> !station.unlistedPoints().contains(id))
                                .toList(),
                        null,
                        joinSentences(
                                "The addresses of the whole station: %d of %d points are verified."
                                        .formatted(station.verifiedCount(), station.pointCount()),
                                describeVoidSignatures(station.points()),
                                formatJustification(verification.justification())));
            default -> null;
        };
    }

    private JournalRecord describeDecision(Decision decision, @Nullable Request request) {
        String origin = switch (request) {
            case Request.Dispatch dispatch -> " with permit " + dispatch.permitId();
            case Request.ProxyCommand ignored -> " from the SCADA";
            case Request.Command command when command.orderId() != null -> " in order " + command.orderId();
            case null, default -> "";
        };
        return createRecord(
                JournalRecord.Kind.DECISION,
                decision.outcome(),
                decision.user(),
                List.of(decision.station()),
                List.of(decision.device()),
                decision.decisionId(),
                joinSentences(
                        describeCommand(decision.action(), decision.synchronize(), decision.device()) + origin + ".",
                        joinReasons(decision.reasons()),
                        decision.basis() == null ? "" : decision.basis().summary(),
                        String.join(" ", decision.notes())));
    }

    /** Returns null for the issue and the dispatch, which the record of their decision states. */
    private @Nullable JournalRecord describePermit(
            Permit permit, @Nullable String requester, @Nullable Request request) {
        if (permit.state() == PermitState.ISSUED || permit.state() == PermitState.DISPATCHED) {
            return null;
        }
        boolean isSignature = request instanceof Request.ReleasePermit && permit.state() == PermitState.IN_DOUBT;
        return createRecord(
                JournalRecord.Kind.PERMIT,
                isSignature ? JournalEvent.RELEASE_SIGNED : permit.state(),
                requireNonNullElse(requester, permit.holder()),
                List.of(permit.station()),
                List.of(permit.device()),
                permit.id(),
                joinSentences(
                        "Permit of %s to %s."
                                .formatted(
                                        permit.holder(),
                                        describeCommand(permit.action(), permit.synchronize(), permit.device())),
                        permit.detail(),
                        joinAttestations(permit.attestations())));
    }

    private JournalRecord describeOverride(RuleOverride override, @Nullable String requester) {
        RuleOverride.Cancellation cancellation = override.cancellation();
        return createRecord(
                JournalRecord.Kind.OVERRIDE,
                override.state(),
                requireNonNullElse(requester, override.requestedBy()),
                List.of(override.station()),
                List.of(override.device()),
                override.id(),
                joinSentences(
                        "Override of %s to %s, requested by %s%s."
                                .formatted(
                                        override.reasons().stream()
                                                .map(reason -> reason.code().name())
                                                .distinct()
                                                .collect(Collectors.joining(", ")),
                                        describeCommand(override.action(), override.synchronize(), override.device()),
                                        override.requestedBy(),
                                        override.approvedBy() == null
                                                ? ""
                                                : " and approved by " + override.approvedBy()),
                        formatJustification(override.justification()),
                        cancellation == null || cancellation.reason() == null
                                ? ""
                                : "Reason of " + cancellation.user() + ": " + cancellation.reason()));
    }

    private JournalRecord describeMovement(Movement movement) {
        String cause = switch (movement.cause()) {
            case PERMIT -> "under permit " + movement.permitId();
            case RELAYED_COMMAND -> "on an unchecked command of the SCADA";
            case UNCOMMANDED -> {
                if (movement.commandInDoubt() != null) {
                    yield movement.commandInDoubt().describeCircumstance();
                }
                yield movement.foundAfterRestore() ? "for an unknown reason before a restore" : "without a command";
            }
        };
        boolean isOpening = movement.action() == Action.OPEN;
        long untimedCount =
                movement.omittedCount() - movement.omittedWallTimesMs().size();
        long delayMs = entry.wallTimeMs() - movement.wallTimeMs();
        long wallTimeMs = delayMs >= 0 && delayMs <= MAX_MOVEMENT_DELAY_MS ? movement.wallTimeMs() : entry.wallTimeMs();
        return new JournalRecord(
                entry.networkVersion(),
                wallTimeMs,
                JournalRecord.Kind.MOVEMENT,
                (isOpening ? JournalEvent.OPENED : JournalEvent.CLOSED).name(),
                movement.user(),
                List.of(movement.station()),
                List.of(movement.device()),
                movement.permitId(),
                joinSentences(
                        "The " + describePoint(movement.device()) + describeCircuit(movement.device())
                                + (isOpening ? " opened " : " closed ") + cause + ".",
                        movement.networkVersion() == entry.networkVersion() || movement.wallTimeMs() == wallTimeMs
                                ? ""
                                : "That was at " + Instant.ofEpochMilli(movement.wallTimeMs()) + ".",
                        describeSource(movement),
                        describeOmittedMovements(movement),
                        untimedCount == 0
                                ? ""
                                : untimedCount
                                        + " earlier movements exceeded the rate limit, and only a replay shows them."));
    }

    private static String describeSource(Movement movement) {
        MovementSource source = movement.source();
        if (source == null) {
            return "";
        }
        String evidence = switch (source.certainty()) {
            case EVENT -> "An event reported it";
            case INFERRED -> "Only a poll showed it";
            case POSSIBLE -> "An event reported it, which may repeat an earlier movement";
        };
        return source.timeTagMs() == null
                ? evidence + "."
                : "%s. The station dated it %s, and it arrived at %s."
                        .formatted(
                                evidence,
                                Instant.ofEpochMilli(source.timeTagMs()),
                                Instant.ofEpochMilli(movement.wallTimeMs()));
    }

    private static String describeOmittedMovements(Movement movement) {
        List<Long> timesMs = movement.omittedWallTimesMs();
        StringJoiner text = new StringJoiner(", ", "Before that, without a command, it ", ".").setEmptyValue("");
        for (int index = 0; index < timesMs.size(); index++) {
            boolean hasSameAction = (timesMs.size() - index) % 2 == 0;
            text.add((hasSameAction == (movement.action() == Action.OPEN) ? "opened at " : "closed at ")
                    + Instant.ofEpochMilli(timesMs.get(index)));
        }
        return text.toString();
    }

    private JournalRecord describeObservation(Observation observation) {
        return createRecord(
                JournalRecord.Kind.OBSERVATION,
                observation.outcome(),
                null,
                List.of(observation.station()),
                List.of(observation.device()),
                null,
                joinSentences(
                        "Shadow verdict on " + describeCommand(observation.action(), false, observation.device()) + ".",
                        joinReasons(observation.reasons())));
    }

    private JournalRecord describeTag(Tag tag, @Nullable Request request) {
        Enum<?> event = switch (request) {
            case Request.AddTag ignored -> JournalEvent.ADDED;
            case Request.JoinTag ignored -> JournalEvent.JOINED;
            case null, default -> {
                if (tag.owners().isEmpty()) {
                    yield JournalEvent.REMOVED;
                }
                yield request != null || isOwnerRemoval() ? JournalEvent.OWNER_REMOVED : JournalEvent.EXTENDED;
            }
        };
        String target = Stream.of(tag.device(), tag.line(), tag.transformer(), tag.node())
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
        return createRecord(
                JournalRecord.Kind.TAG,
                event,
                findRequester(),
                tag.stations(),
                List.of(target),
                tag.id(),
                joinSentences(
                        tag.kind() + " on " + describeTagTarget(tag, target)
                                + (tag.owners().isEmpty() ? "" : ", owned by " + String.join(", ", tag.owners())) + ".",
                        requireNonNullElse(tag.warning(), ""),
                        requireNonNullElse(tag.liveWarning(), ""),
                        "Note: " + tag.note()));
    }

    private boolean isOwnerRemoval() {
        return entry.receipt() != null
                && entry.receipt().reply() instanceof AdminChange change
                && change.action() instanceof AdminAction.RemoveTagOwner;
    }

    private String describeTagTarget(Tag tag, String id) {
        if (tag.device() != null) {
            return describePoint(id);
        }
        if (model != null && tag.line() != null) {
            return model.getDefinition().lines().stream()
                    .filter(line -> line.id().equals(id) && line.name() != null)
                    .map(line -> "line " + line.name())
                    .findFirst()
                    .orElse("line " + id);
        }
        int node = model == null || tag.node() == null
                ? IdIndex.ABSENT
                : model.getNodes().findIndex(tag.node());
        return model == null || node == IdIndex.ABSENT ? id : model.describeSection(model.getNodeSection(node));
    }

    private JournalRecord describeRelease(SwitchRelease release, @Nullable Request request) {
        return createRecord(
                JournalRecord.Kind.RELEASE,
                release.withdrawn() ? JournalEvent.WITHDRAWN : JournalEvent.RELEASED,
                release.user(),
                listStations(release.devices()),
                release.devices(),
                null,
                joinSentences(
                        (release.withdrawn() ? "No longer released for closing: " : "Released for closing: ")
                                + joinIds(release.devices(), device -> describePoint(device) + describeCircuit(device))
                                + ".",
                        release.skipped().isEmpty()
                                ? ""
                                : "Skipped, because closed or moved since: " + joinIds(release.skipped()) + ".",
                        request instanceof Request.ReleaseSwitches given
                                ? formatJustification(given.justification())
                                : ""));
    }

    private JournalRecord describeSourceMark(SourceMark mark) {
        int source = model == null ? IdIndex.ABSENT : model.getSources().findIndex(mark.source());
        return createRecord(
                JournalRecord.Kind.RELEASE,
                mark.unavailable() ? JournalEvent.WITHDRAWN : JournalEvent.RELEASED,
                mark.user(),
                List.of(mark.station()),
                List.of(mark.source()),
                null,
                joinSentences(
                        "Source %s is %s as unavailable to supply plans."
                                .formatted(
                                        model == null || source == IdIndex.ABSENT
                                                ? mark.source()
                                                : model.getSources().getName(source),
                                        mark.unavailable() ? "marked" : "no longer marked"),
                        formatJustification(mark.justification())));
    }

    private JournalRecord describeOrder(SwitchingOrder order, @Nullable String requester, @Nullable Request request) {
        Enum<?> event = switch (request) {
            case Request.OrderRequest.CreateOrder ignored -> JournalEvent.CREATED;
            case Request.OrderRequest.ApproveOrder ignored -> JournalEvent.APPROVED;
            case Request.OrderRequest.StartOrder ignored -> JournalEvent.STARTED;
            case Request.OrderRequest.HandOverOrder ignored -> JournalEvent.HANDED_OVER;
            case Request.OrderRequest.ResumeOrder ignored -> JournalEvent.RESUMED;
            case null, default ->
                order.state().isActive() && order.stopReason() != null ? JournalEvent.STOPPED : order.state();
        };
        List<String> devices =
                order.steps().stream().map(OrderStep::device).distinct().toList();
        return createRecord(
                JournalRecord.Kind.ORDER,
                event,
                requester != null ? requester : order.cancelledBy() != null ? order.cancelledBy() : order.operator(),
                listStations(devices),
                devices,
                order.id(),
                joinSentences(
                        "Order '%s'%s: %d of %d steps are completed."
                                .formatted(
                                        order.title(),
                                        order.operator() == null ? "" : " of " + order.operator(),
                                        order.completedStepCount(),
                                        order.stepCount()),
                        requireNonNullElse(order.stopReason(), ""),
                        request instanceof Request.OrderRequest.ResumeOrder resumption
                                ? formatJustification(resumption.justification())
                                : ""));
    }

    private JournalRecord describeAlarm(Alarm alarm) {
        Request request =
                entry.receipt() == null ? null : entry.receipt().submission().request();
        String user = null;
        Enum<?> event;
        if (request instanceof Request.AcknowledgeAlarm || request instanceof Request.AcknowledgeAlarms) {
            event = JournalEvent.ACKNOWLEDGED;
            user = findRequester();
        } else if (request instanceof Request.ClearAlarm) {
            event = alarm.state() == Alarm.State.CLEARED ? JournalEvent.CLEARED : JournalEvent.CLEARING_SIGNED;
            user = findRequester();
        } else if (alarm.state() != Alarm.State.ACTIVE) {
            event = JournalEvent.RETURNED;
        } else {
            event = alarm.networkVersion() == entry.networkVersion()
                    ? JournalEvent.RAISED
                    : JournalEvent.PARTLY_RETURNED;
        }
        List<String> loads = alarm.code() == AlarmCode.LOADS_LOST ? alarm.elements() : List.of();
        List<String> devices = Stream.of(alarm.points(), alarm.circuits().keySet(), loads)
                .flatMap(Collection::stream)
                .distinct()
                .toList();
        return createRecord(
                JournalRecord.Kind.ALARM,
                event,
                user,
                alarm.station().equals(Alarm.NO_STATION) ? List.of() : List.of(alarm.station()),
                devices,
                alarm.id(),
                joinSentences(
                        alarm.code() + " (" + alarm.code().getPriority() + ").",
                        alarm.message(),
                        alarm.listSubjects().isEmpty() ? "" : "Concerns " + joinIds(nameSubjects(alarm)) + ".",
                        event == JournalEvent.PARTLY_RETURNED
                                        && !alarm.returnedIds().isEmpty()
                                ? "Returned: " + joinIds(alarm.returnedIds().reversed()) + "."
                                : "",
                        joinAttestations(alarm.attestations())));
    }

    private JournalRecord describeChange(AdminChange change, @Nullable String requester) {
        String device = switch (change.action()) {
            case AdminAction.SetRuleMode setting -> setting.device();
            case AdminAction.SuspendSensor suspension -> suspension.sensor();
            case AdminAction.ResumeSensor resumption -> resumption.sensor();
            default -> null;
        };
        String station = change.action() instanceof AdminAction.SetRuleMode setting ? setting.station() : null;
        return createAdministration(
                change.state() == AdminChange.State.REJECTED
                                && change.proposedBy().equals(change.decidedBy())
                        ? JournalEvent.WITHDRAWN
                        : change.state(),
                requireNonNullElse(requester, change.proposedBy()),
                Stream.ofNullable(station).toList(),
                Stream.ofNullable(device).toList(),
                change.id(),
                joinSentences(
                        "Proposal of %s to %s."
                                .formatted(change.proposedBy(), AdminActionTexts.describeAction(change.action())),
                        change.expiryCause() == null
                                ? ""
                                : "It ended, because " + describeExpiry(change.expiryCause()) + ".",
                        formatJustification(change.justification())));
    }

    private static String describeExpiry(ExpiryCause cause) {
        return switch (cause) {
            case TIMEOUT -> "its time ran out";
            case UNKNOWN_ELAPSED_TIME -> "the elapsed time became unknown, as after a restart of all replicas";
            case RESTORE -> "the cluster was restored";
            case MODEL_UPDATE -> "a model update removed or moved the sensor";
        };
    }

    private static String describeVoidSignatures(List<PointVerification> points) {
        List<String> users = points.stream()
                .flatMap(point -> point.voidSignedBy().stream())
                .distinct()
                .toList();
        return users.isEmpty() ? "" : "Void signatures, because their users lost authority: " + joinIds(users) + ".";
    }

    private JournalRecord createAdministration(
            Enum<?> event,
            @Nullable String user,
            List<String> stations,
            List<String> devices,
            @Nullable String id,
            String text) {
        return createRecord(
                JournalRecord.Kind.ADMINISTRATION,
                event,
                user,
                stations.isEmpty() ? listStations(devices) : stations,
                devices,
                id,
                text);
    }

    private JournalRecord createRecord(
            JournalRecord.Kind kind,
            Enum<?> event,
            @Nullable String user,
            List<String> stations,
            List<String> devices,
            @Nullable String id,
            String text) {
        return new JournalRecord(
                entry.networkVersion(), entry.wallTimeMs(), kind, event.name(), user, stations, devices, id, text);
    }

    private @Nullable String findRequester() {
        return entry.receipt() == null ? null : entry.receipt().submission().user();
    }

    private List<String> listStations(List<String> devices) {
        return model == null
                ? List.of()
                : devices.stream()
                        .mapToInt(this::findPoint)
                        .filter(point -> point != IdIndex.ABSENT)
                        .map(model::getPointStation)
                        .distinct()
                        .mapToObj(model.getStations()::getId)
                        .toList();
    }

    private List<String> nameSubjects(Alarm alarm) {
        if (model == null || alarm.code() != AlarmCode.LOADS_LOST) {
            return alarm.listSubjects();
        }
        IdIndex loads = model.getLoads();
        return alarm.listSubjects().stream()
                .map(id -> loads.findIndex(id) == IdIndex.ABSENT ? id : loads.getName(loads.findIndex(id)))
                .toList();
    }

    private int findPoint(String id) {
        return model == null ? IdIndex.ABSENT : model.getPoints().findIndex(id);
    }

    private String describePoint(String id) {
        int point = findPoint(id);
        return model == null || point == IdIndex.ABSENT ? "device " + id : model.describePoint(point);
    }

    private String describeCircuit(String id) {
        int point = findPoint(id);
        String circuit = model != null
                        && point != IdIndex.ABSENT
                        && model.isSwitch(point)
                        && model.getSwitchKind(point) == SwitchKind.BREAKER
                ? Circuits.describeCircuit(model, point)
                : "";
        return circuit.isEmpty() ? "" : " (" + circuit + ")";
    }

    private String describeCommand(Action action, boolean synchronize, String device) {
        return action.formatCommand(synchronize) + " " + describePoint(device);
    }

    private static String formatJustification(String justification) {
        return "Justification: " + justification;
    }

    private static String joinAttestations(List<Permit.Attestation> attestations) {
        return attestations.stream()
                .map(attestation -> "Signed by " + attestation.user() + ": " + attestation.justification())
                .collect(Collectors.joining("; "));
    }

    private static String joinReasons(List<Reason> reasons) {
        return reasons.stream().map(Reason::message).collect(Collectors.joining(" "));
    }

    private static String joinIds(List<String> ids) {
        return joinIds(ids, id -> id);
    }

    private static String joinIds(List<String> ids, UnaryOperator<String> formatter) {
        return ids.isEmpty()
                ? "none"
                : ids.stream().limit(MAX_NAMED_IDS).map(formatter).collect(Collectors.joining(", "))
                        + (ids.size() > MAX_NAMED_IDS ? " and " + (ids.size() - MAX_NAMED_IDS) + " more" : "");
    }

    private static String joinSentences(String... sentences) {
        return Stream.of(sentences).filter(sentence -> !sentence.isEmpty()).collect(Collectors.joining(" "));
    }
}
