package io.interlock.core.state.table;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Event;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Request;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.OrderedPMap;

/** What decisions on the commands of SCADA proxies need: their ISSUED permits, and each device's recent dispatch. */
public final class ProxyTable {
    private static final long REPEAT_WINDOW_MS = 30_000;
    private static final long OPENING_REPEAT_WINDOW_MS = 10_000;

    private OrderedPMap<String, Selection> selectionsByPermit = OrderedPMap.empty();
    private TimedTable<RecentDispatch> dispatches =
            new TimedTable<>(RecentDispatch::device, RecentDispatch::expiresAtLogTimeMs);

    /** An ISSUED permit, and the select on the connection {@code stationEpoch} that requested it. */
    public record Selection(Permit permit, String requestId, long stationEpoch) {}

    /** The last dispatch to a device, which a proxy may not repeat before {@code expiresAtLogTimeMs}. */
    public record RecentDispatch(String device, Action action, String permitId, long expiresAtLogTimeMs) {}

    public ProxyTable(List<Selection> selections, List<RecentDispatch> recentDispatches) {
        selections.forEach(selection ->
                selectionsByPermit = selectionsByPermit.plus(selection.permit().id(), selection));
        recentDispatches.forEach(dispatches::putValue);
    }

    public ProxyTable copy() {
        ProxyTable copy = new ProxyTable(List.of(), List.of());
        copy.selectionsByPermit = selectionsByPermit;
        copy.dispatches = dispatches.copy();
        return copy;
    }

    public List<Selection> getSelections() {
        return List.copyOf(selectionsByPermit.values());
    }

    public List<RecentDispatch> getRecentDispatches() {
        return dispatches.getValues();
    }

    public @Nullable RecentDispatch findRecentDispatch(String device) {
        return dispatches.findValue(device);
    }

    /** Postpones each expiry by a jump of log time, which may have taken no real time. */
    public void excludeJump(long jumpMs) {
        for (RecentDispatch dispatch : dispatches.getValues()) {
            dispatches.putValue(new RecentDispatch(
                    dispatch.device(), dispatch.action(), dispatch.permitId(), dispatch.expiresAtLogTimeMs() + jumpMs));
        }
    }

    /** Follows the events of one log entry, which answered {@code request} if that is not null. */
    public void applyEvents(Transaction transaction, @Nullable Request request, GridModel model) {
        dispatches.fireTimers(transaction.getLogTimeMs(), dispatch -> dispatches.removeValue(dispatch.device()));
        for (Event event : transaction.getEvents()) {
            if (event.resource() instanceof Decision decision && decision.permit() != null) {
                addPermit(decision.permit(), request, model, transaction.getLogTimeMs());
            } else if (event.resource() instanceof Permit permit && permit.state() != PermitState.ISSUED) {
                selectionsByPermit = selectionsByPermit.minus(permit.id());
                RecentDispatch dispatch = dispatches.findValue(permit.device());
                if (permit.state() == PermitState.FAILED
                        && dispatch != null
                        && dispatch.permitId().equals(permit.id())) {
                    dispatches.removeValue(permit.device());
                }
            }
        }
    }

    private void addPermit(Permit permit, @Nullable Request request, GridModel model, long logTimeMs) {
        if (permit.state() == PermitState.DISPATCHED) {
            boolean isOpening = permit.action()
                    .isOpening(model.getSwitchKind(model.getPoints().requireIndex(permit.device())));
            long windowMs = isOpening ? OPENING_REPEAT_WINDOW_MS : REPEAT_WINDOW_MS;
            dispatches.putValue(
                    new RecentDispatch(permit.device(), permit.action(), permit.id(), logTimeMs + windowMs));
        } else if (request instanceof Request.ProxyCommand select) {
            selectionsByPermit = selectionsByPermit.plus(
                    permit.id(), new Selection(permit, select.requestId(), select.stationEpoch()));
        }
    }
}
