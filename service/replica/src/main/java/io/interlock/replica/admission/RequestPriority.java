package io.interlock.replica.admission;

import io.interlock.core.api.Request;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;

/** The order in which an overloaded leader serves requests, lowest first. See journal/overload.md. */
public enum RequestPriority {
    NORMAL,

    /** A permit for an opening. It may serve an emergency, but much routine work looks the same. */
    OPENING,

    /**
     * An opening with its dispatch, or an override, which an opening may need. Also a dispatch or cancellation: it ends
     * admitted work, and each outstanding permit can block an opening and makes later checks slower.
     */
    IMMEDIATE;

    public static RequestPriority of(Request request, GridModel model) {
        return switch (request) {
            case Request.ProxyCommand command -> of(command.toApiRequest(null), model);
            case Request.Command command when isOpening(command, model) -> command.dispatch() ? IMMEDIATE : OPENING;
            case Request.Dispatch ignored -> IMMEDIATE;
            case Request.CancelPermit ignored -> IMMEDIATE;
            case Request.RequestOverride ignored -> IMMEDIATE;
            case Request.ApproveOverride ignored -> IMMEDIATE;
            default -> NORMAL;
        };
    }

    /** Returns whether such a request has higher admission limits, and may wait longer. */
    public boolean isUrgent() {
        return this != NORMAL;
    }

    private static boolean isOpening(Request.Command command, GridModel model) {
        int point = model.getPoints().findIndex(command.device());
        return point != IdIndex.ABSENT
                && model.isSwitch(point)
                && command.action().isOpening(model.getSwitchKind(point));
    }
}
