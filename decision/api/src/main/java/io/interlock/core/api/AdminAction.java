package io.interlock.core.api;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.interlock.core.format.SinceLevel;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A change that needs two administrators. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = AdminAction.SetRuleMode.class, name = "setRuleMode"),
    @JsonSubTypes.Type(value = AdminAction.CreateUser.class, name = "createUser"),
    @JsonSubTypes.Type(value = AdminAction.UpdateUser.class, name = "updateUser"),
    @JsonSubTypes.Type(value = AdminAction.IssueToken.class, name = "issueToken"),
    @JsonSubTypes.Type(value = AdminAction.SuspendSensor.class, name = "suspendSensor"),
    @JsonSubTypes.Type(value = AdminAction.ResumeSensor.class, name = "resumeSensor"),
    @JsonSubTypes.Type(value = AdminAction.SetLiveVoltage.class, name = "setLiveVoltage"),
    @JsonSubTypes.Type(value = AdminAction.RemoveTagOwner.class, name = "removeTagOwner"),
    @JsonSubTypes.Type(value = AdminAction.ActivateModel.class, name = "activateModel")
})
public sealed interface AdminAction {
    /** Sets the mode of a rule for one device, one station or, with neither, the grid. A null mode removes the setting. */
    record SetRuleMode(
            ReasonCode rule,
            @Nullable RuleMode mode,
            @Nullable String station,
            @Nullable String device) implements AdminAction {
        /** Returns {@code current} with this setting. */
        public RuleModes applyTo(RuleModes current) {
            if (device != null) {
                return new RuleModes(current.modes(), current.stations(), updateScope(current.devices(), device));
            }
            if (station != null) {
                return new RuleModes(current.modes(), updateScope(current.stations(), station), current.devices());
            }
            return new RuleModes(updateModes(current.modes()), current.stations(), current.devices());
        }

        private Map<String, Map<ReasonCode, RuleMode>> updateScope(
                Map<String, Map<ReasonCode, RuleMode>> scopes, String id) {
            Map<String, Map<ReasonCode, RuleMode>> updated = new TreeMap<>(scopes);
            updated.put(id, updateModes(scopes.getOrDefault(id, Map.of())));
            updated.values().removeIf(Map::isEmpty);
            return updated;
        }

        private Map<ReasonCode, RuleMode> updateModes(Map<ReasonCode, RuleMode> modes) {
            Map<ReasonCode, RuleMode> updated = new TreeMap<>(modes);
            updated.compute(rule, (code, previous) -> mode);
            return updated;
        }
    }

    /** Creates an account without a token. */
    record CreateUser(User user) implements AdminAction {}

    /**
     * Replaces the roles, area and disabled flag of an account.
     *
     * @param previous the account from which the proposer derived {@code user}; the proposal fails if it differs now
     */
    record UpdateUser(User user, @SinceLevel(2) @Nullable User previous) implements AdminAction {

        public UpdateUser(User user) {
            this(user, null);
        }
    }

    /** Issues a token of two shares (see {@link Tokens}); {@code tokenShareHash} is the hash of the first. */
    record IssueToken(String user, String label, String tokenShareHash) implements AdminAction {}

    /** Takes a failed voltage sensor out of service for {@code durationSeconds} from the approval. */
    record SuspendSensor(String sensor, long durationSeconds) implements AdminAction {}

    /** Returns a sensor to service early. */
    record ResumeSensor(String sensor) implements AdminAction {}

    /** Sets the share of nominal voltage from which a sensor is live. */
    @SinceLevel(2)
    record SetLiveVoltage(double liveVoltagePercent) implements AdminAction {
        public GridSettings toSettings() {
            return new GridSettings(liveVoltagePercent);
        }
    }

    /** Removes an unavailable owner from a tag. */
    record RemoveTagOwner(String tagId, String owner) implements AdminAction {}

    /** Activates the model of a {@link Request.ProposeModel}, in place of {@code replacedModelHash}. */
    record ActivateModel(String modelHash, String replacedModelHash) implements AdminAction {}
}
