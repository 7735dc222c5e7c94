package io.interlock.core.state;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Resource;
import io.interlock.core.api.Tag;
import io.interlock.core.api.User;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;

/** Decides which changes make a pending proposal outdated, because they alter what its proposer saw. */
final class ProposalConflicts {
    private ProposalConflicts() {}

    /** Returns whether the new value {@code changed} outdates {@code pending}. {@code model} is the one after the change. */
    static boolean isOutdatedBy(AdminAction pending, Resource changed, GridModel model) {
        if (changed instanceof Tag tag) {
            return pending instanceof AdminAction.RemoveTagOwner removal
                    && removal.tagId().equals(tag.id());
        }
        if (!(changed instanceof AdminChange change) || change.state() != AdminChange.State.APPLIED) {
            return false;
        }
        AdminAction applied = change.action();
        // In another model, the same id may name other equipment.
        boolean isNewModel = applied instanceof AdminAction.ActivateModel;
        boolean hasSameSubject = getSubject(applied).equals(getSubject(pending));
        return switch (pending) {
            case AdminAction.SetRuleMode setting ->
                applied instanceof AdminAction.SetRuleMode other
                        ? (hasSameSubject && (coversScope(setting, other, model) || coversScope(other, setting, model)))
                        : (isNewModel && (setting.station() != null || setting.device() != null));
            case AdminAction.CreateUser(User user) ->
                hasSameSubject || (isNewModel && !user.stations().isEmpty());
            case AdminAction.UpdateUser update ->
                hasSameSubject || (isNewModel && !update.user().stations().isEmpty());
            case AdminAction.IssueToken ignored -> hasSameSubject && !(applied instanceof AdminAction.IssueToken);
            default -> hasSameSubject || isNewModel;
        };
    }

    private static String getSubject(AdminAction action) {
        return switch (action) {
            case AdminAction.SetRuleMode setting -> "rule " + setting.rule();
            case AdminAction.CreateUser(User user) -> "user " + user.name();
            case AdminAction.UpdateUser update -> "user " + update.user().name();
            case AdminAction.IssueToken issue -> "user " + issue.user();
            case AdminAction.SuspendSensor suspension -> "sensor " + suspension.sensor();
            case AdminAction.ResumeSensor(String sensor) -> "sensor " + sensor;
            case AdminAction.RemoveTagOwner removal -> "tag " + removal.tagId();
            case AdminAction.SetLiveVoltage ignored -> "live voltage";
            case AdminAction.ActivateModel ignored -> "model";
        };
    }

    private static boolean coversScope(AdminAction.SetRuleMode outer, AdminAction.SetRuleMode inner, GridModel model) {
        if (outer.device() != null) {
            return outer.device().equals(inner.device());
        }
        int device = inner.device() == null ? IdIndex.ABSENT : model.getPoints().findIndex(inner.device());
        return outer.station() == null
                || outer.station()
                        .equals(
                                device == IdIndex.ABSENT
                                        ? inner.station()
                                        : model.getStations().getId(model.getPointStation(device)));
    }
}
