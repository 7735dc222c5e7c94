package io.interlock.console.view;

import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Alarm;
import io.interlock.core.api.InboxItem;
import io.interlock.core.api.InboxItem.Kind;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Role;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.User;
import io.interlock.core.decider.request.OrderDecider;
import io.interlock.core.model.Action;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.order.OrderRules;
import io.interlock.protocol.codec.AdminActionTexts;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Finds what awaits one user. Nothing is stored, so an item ends with its cause. */
public final class Inbox {
    private final InterlockState state;
    private final User user;
    private final Map<Kind, List<InboxItem>> itemsByKind = new EnumMap<>(Kind.class);

    private Inbox(InterlockState state, User user) {
        this.state = state;
        this.user = user;
    }

    public static List<InboxItem> listItems(InterlockState state, User user) {
        Inbox inbox = new Inbox(state, user);
        state.getOutstandingPermits().forEach(inbox::addPermit);
        state.getOverrides().forEach(inbox::addOverride);
        state.getOrders().getOrders().forEach(inbox::addOrder);
        state.getAlarms().forEach(inbox::addAlarm);
        state.getProposedChanges().forEach(inbox::addChange);
        return inbox.itemsByKind.values().stream().flatMap(List::stream).toList();
    }

    private void addPermit(Permit permit) {
        if (permit.state() != PermitState.IN_DOUBT) {
            return;
        }
        String command = describeCommand(permit.action(), permit.synchronize(), permit.device());
        if (permit.holder().equals(user.name())) {
            addItem(Kind.IN_DOUBT, permit.id(), "Your permit to %s. %s".formatted(command, permit.detail()));
        }
        addSignature(
                Kind.RELEASE_SIGNATURE,
                permit.id(),
                permit.station(),
                permit.attestations(),
                "release the permit to " + command);
    }

    private void addOverride(RuleOverride override) {
        if (override.state() == RuleOverride.State.REQUESTED
                && isSecondUser(override.requestedBy(), override.station())) {
            addItem(
                    Kind.OVERRIDE_APPROVAL,
                    override.id(),
                    "%s asks to %s: %s"
                            .formatted(
                                    override.requestedBy(),
                                    describeCommand(override.action(), override.synchronize(), override.device()),
                                    override.justification()));
        }
    }

    private void addOrder(SwitchingOrder order) {
        if (!order.state().isActive()) {
            return;
        }
        if (order.handedOverBy() != null
                && !user.name().equals(order.handedOverBy())
                && user.name().equals(order.operator())) {
            addItem(
                    Kind.HANDOVER,
                    order.id(),
                    "%s handed you the order '%s'.".formatted(order.handedOverBy(), order.title()));
        }
        if (!order.author().equals(user.name())
                && OrderRules.awaitsApproval(state, order)
                && OrderDecider.findUnauthorizedSteps(state.getModel(), order, order.completedStepCount(), user)
                        .isEmpty()) {
            addItem(
                    Kind.ORDER_APPROVAL,
                    order.id(),
                    "%s wrote the order '%s'.".formatted(order.author(), order.title()));
        }
    }

    private void addAlarm(Alarm alarm) {
        if (alarm.state() == Alarm.State.ACTIVE && !alarm.attestations().isEmpty()) {
            addSignature(
                    Kind.ALARM_SIGNATURE,
                    alarm.id(),
                    alarm.station(),
                    alarm.attestations(),
                    "clear the alarm '" + alarm.message() + "'");
        }
    }

    private void addChange(AdminChange change) {
        if (user.hasRole(Role.ADMINISTRATOR) && !change.proposedBy().equals(user.name())) {
            addItem(
                    Kind.CHANGE_APPROVAL,
                    change.id(),
                    "%s proposes to %s: %s"
                            .formatted(
                                    change.proposedBy(),
                                    AdminActionTexts.describeAction(change.action()),
                                    change.justification()));
        }
    }

    private void addSignature(
            Kind kind, String id, String station, List<Permit.Attestation> signatures, String purpose) {
        if (signatures.size() == 1 && isSecondUser(signatures.getFirst().user(), station)) {
            Permit.Attestation first = signatures.getFirst();
            addItem(kind, id, "%s signed to %s: %s".formatted(first.user(), purpose, first.justification()));
        }
    }

    private boolean isSecondUser(String firstUser, String station) {
        return !firstUser.equals(user.name()) && user.hasAuthority(station);
    }

    private String describeCommand(Action action, boolean synchronize, String deviceId) {
        int device = state.getModel().getPoints().findIndex(deviceId);
        return action.formatCommand(synchronize) + " "
                + (device == IdIndex.ABSENT ? deviceId : state.getModel().describePoint(device));
    }

    private void addItem(Kind kind, String id, String message) {
        List<InboxItem> items = itemsByKind.computeIfAbsent(kind, key -> new ArrayList<>());
        if (items.size() < InboxItem.MAX_COUNT_PER_KIND) {
            items.add(new InboxItem(kind, id, message));
        }
    }
}
