package io.interlock.core.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.Action;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A user's request to change replicated state. */
@JsonSubTypes({
    @JsonSubTypes.Type(value = Request.Command.class, name = "command"),
    @JsonSubTypes.Type(value = Request.Dispatch.class, name = "dispatch"),
    @JsonSubTypes.Type(value = Request.ProxyCommand.class, name = "proxyCommand"),
    @JsonSubTypes.Type(value = Request.CancelPermit.class, name = "cancelPermit"),
    @JsonSubTypes.Type(value = Request.ReleasePermit.class, name = "releasePermit"),
    @JsonSubTypes.Type(value = Request.RequestOverride.class, name = "requestOverride"),
    @JsonSubTypes.Type(value = Request.ApproveOverride.class, name = "approveOverride"),
    @JsonSubTypes.Type(value = Request.CancelOverride.class, name = "cancelOverride"),
    @JsonSubTypes.Type(value = Request.AddTag.class, name = "addTag"),
    @JsonSubTypes.Type(value = Request.JoinTag.class, name = "joinTag"),
    @JsonSubTypes.Type(value = Request.RemoveTag.class, name = "removeTag"),
    @JsonSubTypes.Type(value = Request.AcknowledgeAlarm.class, name = "acknowledgeAlarm"),
    @JsonSubTypes.Type(value = Request.AcknowledgeAlarms.class, name = "acknowledgeAlarms"),
    @JsonSubTypes.Type(value = Request.ReleaseSwitches.class, name = "releaseSwitches"),
    @JsonSubTypes.Type(value = Request.ClearAlarm.class, name = "clearAlarm"),
    @JsonSubTypes.Type(value = Request.VerifyPoint.class, name = "verifyPoint"),
    @JsonSubTypes.Type(value = Request.VerifyStation.class, name = "verifyStation"),
    @JsonSubTypes.Type(value = Request.ProposeChange.class, name = "proposeChange"),
    @JsonSubTypes.Type(value = Request.ProposeModel.class, name = "proposeModel"),
    @JsonSubTypes.Type(value = Request.ApproveChange.class, name = "approveChange"),
    @JsonSubTypes.Type(value = Request.RejectChange.class, name = "rejectChange"),
    @JsonSubTypes.Type(value = Request.IssueOwnToken.class, name = "issueOwnToken"),
    @JsonSubTypes.Type(value = Request.RevokeToken.class, name = "revokeToken"),
    @JsonSubTypes.Type(value = Request.OrderRequest.CreateOrder.class, name = "createOrder"),
    @JsonSubTypes.Type(value = Request.OrderRequest.ApproveOrder.class, name = "approveOrder"),
    @JsonSubTypes.Type(value = Request.OrderRequest.StartOrder.class, name = "startOrder"),
    @JsonSubTypes.Type(value = Request.OrderRequest.HandOverOrder.class, name = "handOverOrder"),
    @JsonSubTypes.Type(value = Request.OrderRequest.ResumeOrder.class, name = "resumeOrder"),
    @JsonSubTypes.Type(value = Request.OrderRequest.CancelOrder.class, name = "cancelOrder"),
    @JsonSubTypes.Type(value = Request.NoOperation.class, name = "noOperation"),
    @JsonSubTypes.Type(value = Request.MarkSource.class, name = "markSource")
})
public sealed interface Request {
    /** Returns the idempotency key. Only commands and dispatches require one. */
    @Nullable
    String requestId();

    /**
     * Requests a permit, and with {@code dispatch} uses it in the same log entry. Yields a {@link Decision}.
     *
     * @param orderId a switching order whose next step this command must be
     */
    record Command(
            String requestId,
            String device,
            Action action,
            boolean synchronize,
            @Nullable String overrideId,
            boolean dispatch,
            @SinceLevel(2) @Nullable String orderId)
            implements Request {
        public Command(
                String requestId,
                String device,
                Action action,
                boolean synchronize,
                @Nullable String overrideId,
                boolean dispatch) {
            this(requestId, device, action, synchronize, overrideId, dispatch, null);
        }
    }

    /** Uses a permit. Yields a {@link Decision}. */
    record Dispatch(String requestId, String permitId) implements Request {}

    /**
     * A select or execute that a gateway's SCADA proxy received. Yields a {@link Decision}.
     *
     * @param permitId the permit that an execute dispatches, or null for a select or a direct execute
     * @param stationEpoch the proxy's connection to the station; no other may deliver the command
     * @param deadlineStationClockMs the end of the delivery window that began when the proxy received the command
     */
    @SinceLevel(2)
    record ProxyCommand(
            String requestId,
            String device,
            Action action,
            boolean synchronize,
            boolean dispatch,
            @Nullable String permitId,
            long stationEpoch,
            long deadlineStationClockMs)
            implements Request {
        /** Returns the request of the API that has the same meaning. */
        public Request toApiRequest(@Nullable String overrideId) {
            return permitId != null
                    ? new Dispatch(requestId, permitId)
                    : new Command(requestId, device, action, synchronize, overrideId, dispatch);
        }
    }

    /** Cancels an ISSUED permit. Yields the {@link Permit}. */
    record CancelPermit(@Nullable String requestId, String permitId) implements Request {}

    /**
     * Signs the release of an IN_DOUBT permit. The second distinct user's request releases it. Yields the {@link Permit}.
     *
     * @param driveDisabled the user's attestation that the device's drive is disabled; must be true
     */
    record ReleasePermit(@Nullable String requestId, String permitId, String justification, boolean driveDisabled)
            implements Request {}

    /** Requests an override of a refused decision. Yields a {@link RuleOverride}. */
    record RequestOverride(@Nullable String requestId, String decisionId, String justification) implements Request {}

    /** Approves another user's override. Yields the {@link RuleOverride}. */
    record ApproveOverride(@Nullable String requestId, String overrideId) implements Request {}

    /** Withdraws the user's own unused override, or rejects another user's. Yields the {@link RuleOverride}. */
    @SinceLevel(2)
    record CancelOverride(
            @Nullable String requestId,
            String overrideId,
            @Nullable String reason) implements Request {}

    /**
     * Adds a tag. DO_NOT_OPERATE names a {@code device}; the other kinds name a section by either a {@code node} or a
     * {@code line}. Yields a {@link Tag}.
     *
     * @param alreadyApplied the user's statement that a crew has applied this PORTABLE_EARTH, which is then never refused
     * @param transformer replaces {@code line}; {@code node} then selects a winding, which only a PORTABLE_EARTH requires
     */
    record AddTag(
            @Nullable String requestId,
            TagKind kind,
            @Nullable String device,
            @Nullable String node,
            @Nullable String line,
            String note,
            @SinceLevel(2) boolean alreadyApplied,

            @SinceLevel(2) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String transformer)
            implements Request {
        public AddTag(
                @Nullable String requestId,
                TagKind kind,
                @Nullable String device,
                @Nullable String node,
                @Nullable String line,
                String note) {
            this(requestId, kind, device, node, line, note, false, null);
        }
    }

    /** Adds the user to the owners of a tag. Yields the {@link Tag}. */
    record JoinTag(@Nullable String requestId, String tagId) implements Request {}

    /** Removes the user from the owners of a tag, and the tag with its last owner. Yields the {@link Tag}. */
    record RemoveTag(@Nullable String requestId, String tagId) implements Request {}

    /** Acknowledges an alarm, unless it has an occurrence after {@code networkVersion}. Yields the {@link Alarm}. */
    @SinceLevel(2)
    record AcknowledgeAlarm(
            @Nullable String requestId,
            String alarmId,
            @Nullable Long networkVersion) implements Request {}

    /**
     * Acknowledges the matching alarms in the user's area that have no occurrence after {@code networkVersion}. Yields an
     * {@link AlarmList}.
     *
     * @param includeSystem whether a null {@code code} also matches the {@linkplain AlarmCode#isSystem system alarms}
     */
    @SinceLevel(2)
    record AcknowledgeAlarms(
            @Nullable String requestId,
            @Nullable AlarmCode code,
            @Nullable String station,
            @Nullable Long networkVersion,
            @SinceLevel(3) boolean includeSystem)
            implements Request {
        public static final int MAX_ALARM_COUNT = 1_000;

        public AcknowledgeAlarms(
                @Nullable String requestId,
                @Nullable AlarmCode code,
                @Nullable String station,
                @Nullable Long networkVersion) {
            this(requestId, code, station, networkVersion, false);
        }
    }

    /** Signs the clearing of an alarm. The second distinct user's request clears it. Yields the {@link Alarm}. */
    @SinceLevel(2)
    record ClearAlarm(
            @Nullable String requestId,
            String alarmId,
            String justification,
            @Nullable Long networkVersion) implements Request {}

    /** Attests the addresses of a point. The second distinct user's request verifies it. Yields a {@link PointVerification}. */
    @SinceLevel(2)
    record VerifyPoint(@Nullable String requestId, String pointId, String justification) implements Request {}

    /** As {@link VerifyPoint}, for every listed point of a station. Yields a {@link StationCommissioning}. */
    @SinceLevel(2)
    record VerifyStation(@Nullable String requestId, String station, String justification) implements Request {}

    /** Proposes any two-administrator change except a model. Yields an {@link AdminChange}. */
    record ProposeChange(@Nullable String requestId, AdminAction action, String justification) implements Request {}

    /** Proposes to activate {@code model}. Yields an {@link AdminChange}. */
    record ProposeModel(@Nullable String requestId, EncodedModel model, String justification) implements Request {}

    /**
     * Approves and applies another administrator's proposal. Yields the {@link AdminChange}.
     *
     * @param tokenShareHash for {@link AdminAction.IssueToken}, the hash of the token's second share; otherwise ignored
     */
    record ApproveChange(
            @Nullable String requestId,
            String changeId,
            @Nullable String tokenShareHash) implements Request {}

    /** Rejects or withdraws a proposal. Yields the {@link AdminChange}. */
    record RejectChange(@Nullable String requestId, String changeId) implements Request {}

    /** Adds a token of the requesting user. Yields a {@link Token}. */
    record IssueOwnToken(@Nullable String requestId, String label, String tokenHash) implements Request {}

    /** Revokes a token of the requesting user or, for an administrator, of any user. Yields the {@link Token}. */
    record RevokeToken(@Nullable String requestId, String tokenId) implements Request {}

    /** A request that yields a {@link SwitchingOrder}. A step is run by a {@link Command} that names the order. */
    sealed interface OrderRequest extends Request {
        /**
         * Stores an order.
         *
         * @param maxDuplicateCount unless null, the request is rejected if more active orders already have {@code title}
         */
        @SinceLevel(2)
        record CreateOrder(
                @Nullable String requestId,
                String title,
                List<OrderStep> steps,
                boolean requireApproval,
                List<String> waitsFor,

                @SinceLevel(value = 4, omittable = true) @Nullable
                Integer maxDuplicateCount)
                implements OrderRequest {
            public CreateOrder(
                    @Nullable String requestId,
                    String title,
                    List<OrderStep> steps,
                    boolean requireApproval,
                    List<String> waitsFor) {
                this(requestId, title, steps, requireApproval, waitsFor, null);
            }
        }

        /** Approves another user's order. */
        @SinceLevel(2)
        record ApproveOrder(@Nullable String requestId, String orderId) implements OrderRequest {}

        /** Makes the user the operator of a READY order. {@code partialAuthority} accepts that a later step needs a handover. */
        @SinceLevel(2)
        record StartOrder(@Nullable String requestId, String orderId, boolean partialAuthority)
                implements OrderRequest {}

        /** Passes an order in progress to {@code operator}. */
        @SinceLevel(2)
        record HandOverOrder(@Nullable String requestId, String orderId, String operator, boolean partialAuthority)
                implements OrderRequest {}

        /**
         * Continues a stopped order. A completed step whose device has left its position is not repeated.
         *
         * @param expectedInterruptions unless empty, the request is rejected if the order has any other unresolved one
         */
        @SinceLevel(3)
        record ResumeOrder(
                @Nullable String requestId,
                String orderId,
                String justification,
                @SinceLevel(value = 4, omittable = true) List<InterruptionKey> expectedInterruptions)
                implements OrderRequest {
            public ResumeOrder(@Nullable String requestId, String orderId, String justification) {
                this(requestId, orderId, justification, List.of());
            }
        }

        /** Identifies the {@link OrderStep.Interruption} of the step with the number {@code step}, counted from 1. */
        @SinceLevel(4)
        record InterruptionKey(int step, long wallTimeMs) {}

        /**
         * Cancels an order, and all that wait for it. A user who could approve it rejects it this way, with a {@code reason}.
         *
         * @param expectedState unless null, the request is rejected if the order is in another state
         */
        @SinceLevel(2)
        record CancelOrder(
                @Nullable String requestId,
                String orderId,
                @SinceLevel(3) @Nullable String reason,
                @SinceLevel(value = 4, omittable = true) SwitchingOrder.@Nullable State expectedState)
                implements OrderRequest {
            public CancelOrder(@Nullable String requestId, String orderId, @Nullable String reason) {
                this(requestId, orderId, reason, null);
            }
        }
    }

    /** Commits an entry without effect, which measures the lower bound of latency. Yields an {@link Acknowledgement}. */
    record NoOperation(@Nullable String requestId) implements Request {}

    /**
     * Lets plans close {@code devices}, or withdraws that. The reply is a {@link SwitchRelease}.
     *
     * @param networkVersion the version that the operator has seen; a device that has moved since is skipped
     * @param permitInDoubt the permit of a breaker's {@code commandInDoubt}, without which that breaker is not released
     */
    @SinceLevel(2)
    record ReleaseSwitches(
            @Nullable String requestId,
            List<String> devices,
            boolean withdraw,
            @Nullable Long networkVersion,
            String justification,
            @SinceLevel(5) @Nullable String permitInDoubt)
            implements Request {
        public static final int MAX_DEVICE_COUNT = 500;

        public ReleaseSwitches(
                @Nullable String requestId,
                List<String> devices,
                boolean withdraw,
                @Nullable Long networkVersion,
                String justification) {
            this(requestId, devices, withdraw, networkVersion, justification, null);
        }
    }

    /** Marks a source as unavailable to supply plans, or ends that. Yields a {@link SourceMark}. */
    @SinceLevel(5)
    record MarkSource(@Nullable String requestId, String source, boolean unavailable, String justification)
            implements Request {}
}
