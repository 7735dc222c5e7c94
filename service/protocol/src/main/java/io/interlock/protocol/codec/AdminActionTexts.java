package io.interlock.protocol.codec;

import static java.util.stream.Collectors.joining;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Role;
import io.interlock.core.api.User;

/** Describes a proposed change completely, so that the second administrator knows what they approve. */
public final class AdminActionTexts {
    private AdminActionTexts() {}

    public static String describeAction(AdminAction action) {
        return switch (action) {
            case AdminAction.SetRuleMode setting -> describeSetting(setting);
            case AdminAction.CreateUser(User user) -> "create " + describeUser(user);
            case AdminAction.UpdateUser update -> "update " + describeUser(update.user());
            case AdminAction.IssueToken token -> "issue the token '%s' for %s".formatted(token.label(), token.user());
            case AdminAction.SuspendSensor(String sensor, long durationSeconds) ->
                "take sensor %s out of service for %d min".formatted(sensor, Math.ceilDiv(durationSeconds, 60));
            case AdminAction.SetLiveVoltage(double percent) ->
                "count a sensor as live from " + percent + "% of its nominal voltage";
            case AdminAction.ResumeSensor(String sensor) -> "return sensor " + sensor + " to service";
            case AdminAction.RemoveTagOwner(String tagId, String owner) -> "remove " + owner + " from tag " + tagId;
            case AdminAction.ActivateModel model ->
                "replace model " + model.replacedModelHash() + " with " + model.modelHash();
        };
    }

    private static String describeSetting(AdminAction.SetRuleMode setting) {
        String area = setting.station() == null ? "the grid" : "station " + setting.station();
        return "set %s to %s for %s"
                .formatted(
                        setting.rule(),
                        setting.mode() == null ? "its inherited mode" : setting.mode(),
                        setting.device() == null ? area : "device " + setting.device());
    }

    private static String describeUser(User user) {
        return "user %s (roles: %s; stations: %s; %s)"
                .formatted(
                        user.name(),
                        user.roles().stream().map(Role::name).collect(joining(", ")),
                        user.allStations() ? "all" : user.stations(),
                        user.disabled() ? "disabled" : "enabled");
    }
}
