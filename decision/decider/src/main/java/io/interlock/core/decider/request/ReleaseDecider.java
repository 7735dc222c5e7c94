package io.interlock.core.decider.request;

import io.interlock.core.api.Movement;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.api.SwitchRelease;
import io.interlock.core.api.User;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.IdType;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.order.OrderRules;
import io.interlock.core.state.supervision.OpenSwitches;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Decides the release of tripped and switched-off devices for use by plans. */
public final class ReleaseDecider {
    private ReleaseDecider() {}

    /**
     * Returns the entry that follows a restore, if it needs one. It withdraws each breaker that an order has yet to close:
     * that order may have run in the lost entries, and the breaker may have tripped.
     */
    public static Optional<EntryContent.Answer> createRestoreWithdrawal(InterlockState state) {
        Set<String> pendingCloses = findPendingCloses(state, id -> true);
        GridModel model = state.getModel();
        List<String> devices = IntStream.range(0, model.getSwitchCount())
                .filter(device -> needsWithdrawal(state, device, pendingCloses))
                .mapToObj(model.getPoints()::getId)
                .toList();
        return createWithdrawal(devices, SwitchRelease.RESTORE_USER, "A later trip may be lost");
    }

    /**
     * Returns the entry that follows the upgrade from format level 2, if it needs one. At that level a withdrawal only ended the
     * release, so any unreleased trip may be withdrawn. A restore may also have hidden the trip of a breaker that an earlier order has yet to close.
     */
    public static Optional<EntryContent.Answer> createUpgradeWithdrawal(InterlockState state, ArchiveLookup archive) {
        Set<String> pendingCloses =
                findPendingCloses(state, id -> IdType.ORDER.hasOtherIncarnation(id, state.getIncarnation()));
        GridModel model = state.getModel();
        Set<String> devices = new LinkedHashSet<>(listArchivedWithdrawals(state, archive));
        IntStream.range(0, model.getSwitchCount())
                .filter(device -> needsWithdrawal(state, device, pendingCloses)
                        || OpenSwitches.hasUnreleasedTrip(state.getSupervision(), state.getTables(), device))
                .mapToObj(model.getPoints()::getId)
                .forEach(devices::add);
        return createWithdrawal(List.copyOf(devices), SwitchRelease.UPGRADE_USER, "Release 2.0.0 stored no withdrawal");
    }

    /** Lists the switches of the last restore's archived withdrawal that have neither moved nor been released since. */
    private static List<String> listArchivedWithdrawals(InterlockState state, ArchiveLookup archive) {
        Receipt original = archive.findReceipt(SwitchRelease.RESTORE_USER, "restore-" + state.getIncarnation());
        if (original == null || !(original.submission().request() instanceof Request.ReleaseSwitches withdrawal)) {
            return List.of();
        }
        long restoreVersion = Objects.requireNonNullElse(withdrawal.networkVersion(), Long.MAX_VALUE);
        return withdrawal.devices().stream()
                .filter(id ->
                        isStillWithdrawn(state, state.getModel().getPoints().findIndex(id), restoreVersion))
                .toList();
    }

    /** {@code device} was open at {@code restoreVersion}, so any later movement implies a close, which ends the withdrawal. */
    private static boolean isStillWithdrawn(InterlockState state, int device, long restoreVersion) {
        if (device == IdIndex.ABSENT || !state.getModel().isSwitch(device)) {
            return false;
        }
        Movement movement = state.findLastMovement(device);
        return (movement == null || movement.networkVersion() <= restoreVersion)
                && !OpenSwitches.hasRelease(state.getSupervision(), device)
                && OrderRules.findRestriction(state, device) == null;
    }

    private static Optional<EntryContent.Answer> createWithdrawal(
            List<String> devices, String user, String justification) {
        Request request = new Request.ReleaseSwitches(null, devices, true, null, justification);
        Receipt receipt = new Receipt(new Submission(user, request), new SwitchRelease(user, true, devices, List.of()));
        return devices.isEmpty() ? Optional.empty() : Optional.of(new EntryContent.Answer(receipt, null));
    }

    private static Set<String> findPendingCloses(InterlockState state, Predicate<String> orderIdFilter) {
        return state.getOrders().getOrders().stream()
                .filter(order -> order.state().isActive() && orderIdFilter.test(order.id()))
                .flatMap(order -> order.steps().stream())
                .filter(step -> step.completion() == null && step.action() == Action.CLOSE)
                .map(OrderStep::device)
                .collect(Collectors.toSet());
    }

    private static boolean needsWithdrawal(InterlockState state, int device, Set<String> pendingCloses) {
        return pendingCloses.contains(state.getModel().getPoints().getId(device))
                && state.getModel().getSwitchKind(device).isLoadBreaking()
                && state.getSupervision().findKnownValue(device, state.getTables()) == Reading.OPEN
                && OrderRules.findRestriction(state, device) == null;
    }

    static SwitchRelease releaseSwitches(InterlockState state, User user, Request.ReleaseSwitches request) {
        DecisionContext.validateText("justification", request.justification(), DecisionContext.MAX_TEXT_LENGTH);
        if (request.permitInDoubt() != null) {
            DecisionContext.validateText("permitInDoubt", request.permitInDoubt(), DecisionContext.MAX_TEXT_LENGTH);
        }
        int count = request.devices().size();
        if (count == 0 || count > Request.ReleaseSwitches.MAX_DEVICE_COUNT) {
            throw RejectedException.createInvalid("The release names %d devices; expected 1 to %d"
                    .formatted(count, Request.ReleaseSwitches.MAX_DEVICE_COUNT));
        }
        long seenVersion = Objects.requireNonNullElse(request.networkVersion(), Long.MAX_VALUE);
        GridModel model = state.getModel();
        List<String> accepted = new ArrayList<>();
        List<String> skipped = new ArrayList<>();
        for (String id : new LinkedHashSet<>(request.devices())) {
            int device = model.getPoints().findIndex(id);
            if (device == IdIndex.ABSENT || !model.isSwitch(device)) {
                throw RejectedException.createNotFound("switch", id);
            }
            DecisionContext.requireAuthority(
                    user, List.of(model.getSwitch(device).station()));
            Movement movement = state.findLastMovement(device);
            // A withdrawal outlasts a close without a permit, and only a release can then end it.
            boolean endsWithdrawal =
                    !request.withdraw() && state.getOrders().getMark(id).withdrawal() != null;
            boolean isCurrent = (state.findOpenSwitch(device) != null || endsWithdrawal)
                    && (movement == null || movement.networkVersion() <= seenVersion)
                    && (request.withdraw() || state.getOrders().getMark(id).withdrawalVersion() <= seenVersion);
            // An operator may have opened that breaker on purpose, so it needs a decision of its own.
            boolean needsOwnRelease = !request.withdraw()
                    && movement != null
                    && movement.commandInDoubt() != null
                    && !movement.commandInDoubt().permitId().equals(request.permitInDoubt());
            (isCurrent && !needsOwnRelease ? accepted : skipped).add(id);
        }
        return new SwitchRelease(user.name(), request.withdraw(), List.copyOf(accepted), List.copyOf(skipped));
    }
}
