package io.interlock.core.api;

import com.fasterxml.jackson.annotation.JsonSubTypes;

/** The reply to a request, or the subject of an event. Its JSON has a type name only inside an enclosing record. */
@JsonSubTypes({
    @JsonSubTypes.Type(value = Decision.class, name = "decision"),
    @JsonSubTypes.Type(value = Permit.class, name = "permit"),
    @JsonSubTypes.Type(value = RuleOverride.class, name = "override"),
    @JsonSubTypes.Type(value = Alarm.class, name = "alarm"),
    @JsonSubTypes.Type(value = AlarmList.class, name = "alarmList"),
    @JsonSubTypes.Type(value = Movement.class, name = "movement"),
    @JsonSubTypes.Type(value = Observation.class, name = "observation"),
    @JsonSubTypes.Type(value = PointVerification.class, name = "pointVerification"),
    @JsonSubTypes.Type(value = StationCommissioning.class, name = "stationCommissioning"),
    @JsonSubTypes.Type(value = SwitchingOrder.class, name = "order"),
    @JsonSubTypes.Type(value = Tag.class, name = "tag"),
    @JsonSubTypes.Type(value = AdminChange.class, name = "adminChange"),
    @JsonSubTypes.Type(value = SwitchRelease.class, name = "switchRelease"),
    @JsonSubTypes.Type(value = Token.class, name = "token"),
    @JsonSubTypes.Type(value = StationLink.class, name = "link"),
    @JsonSubTypes.Type(value = RejectedRequest.class, name = "rejectedRequest"),
    @JsonSubTypes.Type(value = MembershipChange.class, name = "membershipChange"),
    @JsonSubTypes.Type(value = SuspensionExpiry.class, name = "suspensionExpiry"),
    @JsonSubTypes.Type(value = MissedEvents.class, name = "missedEvents"),
    @JsonSubTypes.Type(value = Acknowledgement.class, name = "acknowledgement"),
    @JsonSubTypes.Type(value = SourceMark.class, name = "sourceMark")
})
public sealed interface Resource
        permits Decision,
                Permit,
                RuleOverride,
                Alarm,
                AlarmList,
                Movement,
                Observation,
                PointVerification,
                StationCommissioning,
                SwitchRelease,
                SwitchingOrder,
                Tag,
                AdminChange,
                Token,
                StationLink,
                RejectedRequest,
                MembershipChange,
                SuspensionExpiry,
                MissedEvents,
                Acknowledgement,
                SourceMark {}
