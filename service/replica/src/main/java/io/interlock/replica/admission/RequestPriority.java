package io.interlock.replica.admission;

import io.interlock.core.api.Request;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;

/** Identifies the requests that are shed last. */
public final class RequestPriority {
    private RequestPriority() {}

    /**
     * Returns whether {@code request} may be needed to open a breaker in an emergency: the command itself, or any
     * dispatch, which finishes work that was already admitted. A cancellation is urgent too, because each
     * outstanding permit can block an opening and makes later checks slower.
     */
    public static boolean isUrgent(Request request, GridModel model) {
        if (request instanceof Request.ProxyCommand proxyCommand) {
            return isUrgent(proxyCommand.toApiRequest(null), model);
        }
        if (request instanceof Request.Command command && command.action() == Action.OPEN) {
            int point = model.getPoints().findIndex(command.device());
            return point != IdIndex.ABSENT
                    && model.isSwitch(point)
                    && model.getSwitchKind(point).isLoadBreaking();
        }
        return request instanceof Request.Dispatch || request instanceof Request.CancelPermit;
    }
}
