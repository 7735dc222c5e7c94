package io.interlock.server.http.events;

import io.interlock.archive.ArchiveEntry;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Alarm;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Movement;
import io.interlock.core.api.Observation;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.SourceMark;
import io.interlock.core.api.StationCommissioning;
import io.interlock.core.api.SwitchRelease;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.Tag;
import io.interlock.protocol.codec.Json;
import io.vertx.core.buffer.Buffer;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The name of a server-sent event. */
enum EventType {
    DECISION,
    PERMIT,
    OVERRIDE,
    TAG,
    CHANGE,
    ORDER,
    ALARM,
    MOVEMENT,
    OBSERVATION,
    COMMISSIONING,
    COLORS,
    LINK,
    SYSTEM_ALARM,
    OVERVIEW,
    STATION,
    /** The few logged events that a console must show on every page. */
    NOTICE,
    HEARTBEAT;

    static Set<EventType> getDefaults() {
        return EnumSet.range(DECISION, LINK);
    }

    static Set<EventType> parseList(String text) {
        return Arrays.stream(text.split(",", -1))
                .map(name -> valueOf(name.strip().toUpperCase(Locale.ROOT)))
                .collect(Collectors.toCollection(() -> EnumSet.noneOf(EventType.class)));
    }

    /** Returns null for a resource that is not published. */
    static @Nullable EventType findFor(Resource resource) {
        return switch (resource) {
            case Decision decision -> DECISION;
            case Permit permit -> PERMIT;
            case RuleOverride override -> OVERRIDE;
            case Tag tag -> TAG;
            case Movement movement -> MOVEMENT;
            case Observation observation -> OBSERVATION;
            case StationCommissioning progress when progress.points().isEmpty() -> COMMISSIONING;
            case SwitchingOrder order -> ORDER;
            case Alarm alarm -> alarm.code().isSystem() ? SYSTEM_ALARM : ALARM;
            case AdminChange change -> CHANGE;
            default -> null;
        };
    }

    /** Returns whether {@code resource}, which {@code entry} changed, is also published as a {@link #NOTICE}. */
    static boolean isNotice(ArchiveEntry entry, Resource resource) {
        Request request =
                entry.receipt() == null ? null : entry.receipt().submission().request();
        return switch (resource) {
            case Decision decision -> decision.outcome() == Outcome.REFUSED && request instanceof Request.ProxyCommand;
            case Permit permit ->
                !EnumSet.of(PermitState.ISSUED, PermitState.DISPATCHED, PermitState.COMPLETED)
                        .contains(permit.state());
            case SwitchingOrder order ->
                order.state() == SwitchingOrder.State.AWAITING_APPROVAL
                        || (order.state() == SwitchingOrder.State.IN_PROGRESS && order.stopReason() != null)
                        || request instanceof Request.OrderRequest.ResumeOrder
                        || request instanceof Request.OrderRequest.ApproveOrder
                        || request instanceof Request.OrderRequest.HandOverOrder
                        || (request instanceof Request.OrderRequest.CancelOrder cancellation
                                && cancellation.orderId().equals(order.id()));
            case Alarm alarm ->
                request != null
                        && !alarm.attestations().isEmpty()
                        && !alarm.code().isSystem();
            default ->
                resource instanceof RuleOverride
                        || resource instanceof AdminChange
                        || resource instanceof SwitchRelease
                        || resource instanceof SourceMark;
        };
    }

    /** Encodes one event. Compact JSON has no line break, so it fits one {@code data} line. */
    Buffer encodeEvent(Object data) {
        return Buffer.buffer("event: " + name().toLowerCase(Locale.ROOT) + "\ndata: ")
                .appendBytes(Json.write(data))
                .appendString("\n\n");
    }
}
