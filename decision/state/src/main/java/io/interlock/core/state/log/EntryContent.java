package io.interlock.core.state.log;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.GridSettings;
import io.interlock.core.api.MembershipChange;
import io.interlock.core.api.Observation;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.Rejection;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Sha256;
import io.interlock.core.api.Submission;
import io.interlock.core.api.User;
import io.interlock.core.api.telemetry.ObjectEvent;
import io.interlock.core.api.telemetry.PowerReport;
import io.interlock.core.api.telemetry.RelayedCommand;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationSetup;
import io.interlock.core.api.telemetry.StreamBatch;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.format.SinceLevel;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The outcome that a log entry records. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = EntryContent.NewTerm.class, name = "newTerm"),
    @JsonSubTypes.Type(value = EntryContent.Tick.class, name = "tick"),
    @JsonSubTypes.Type(value = EntryContent.Upgrade.class, name = "upgrade"),
    @JsonSubTypes.Type(value = EntryContent.Bootstrap.class, name = "bootstrap"),
    @JsonSubTypes.Type(value = EntryContent.Restore.class, name = "restore"),
    @JsonSubTypes.Type(value = EntryContent.Telemetry.class, name = "telemetry"),
    @JsonSubTypes.Type(value = EntryContent.GrantOwner.class, name = "grantOwner"),
    @JsonSubTypes.Type(value = EntryContent.Streams.class, name = "streams"),
    @JsonSubTypes.Type(value = EntryContent.Power.class, name = "power"),
    @JsonSubTypes.Type(value = EntryContent.LinkProblems.class, name = "linkProblems"),
    @JsonSubTypes.Type(value = EntryContent.AlarmChanges.class, name = "alarmChanges"),
    @JsonSubTypes.Type(value = EntryContent.Setups.class, name = "setups"),
    @JsonSubTypes.Type(value = EntryContent.Relay.class, name = "relay"),
    @JsonSubTypes.Type(value = EntryContent.UnconfirmedEvents.class, name = "unconfirmedEvents"),
    @JsonSubTypes.Type(value = EntryContent.Findings.class, name = "findings"),
    @JsonSubTypes.Type(value = EntryContent.Observations.class, name = "observations"),
    @JsonSubTypes.Type(value = EntryContent.InitialSettings.class, name = "initialSettings"),
    @JsonSubTypes.Type(value = EntryContent.ModelChunk.class, name = "modelChunk"),
    @JsonSubTypes.Type(value = EntryContent.ModelArchived.class, name = "modelArchived"),
    @JsonSubTypes.Type(value = EntryContent.Conflict.class, name = "conflict"),
    @JsonSubTypes.Type(value = EntryContent.Membership.class, name = "membership"),
    @JsonSubTypes.Type(value = EntryContent.Answer.class, name = "answer")
})
public sealed interface EntryContent {
    /**
     * The first entry of a leader.
     *
     * @param hasJumped whether the leader had no bound on the previous log time, so that any real time may have passed
     * @param provenLogTimeMs a lower bound on what the clock of the previous term now reads, or 0
     */
    record NewTerm(
            boolean hasJumped,
            @SinceLevel(value = 2, omittable = true) long provenLogTimeMs) implements EntryContent {}

    /** Advances log time only. */
    record Tick() implements EntryContent {}

    /**
     * Raises the cluster's {@link FormatLevel}, which every member supports.
     *
     * @param previousLevel stops releases below level 4, which check no level, but reject an unknown field
     */
    @SinceLevel(2)
    record Upgrade(
            int formatLevel,
            @SinceLevel(value = 4, omittable = true) int previousLevel) implements EntryContent {}

    /** The initial configuration of a new cluster. {@code formatLevel} is null for level 1. */
    record Bootstrap(
            long incarnation,
            EncodedModel model,
            RuleModes rules,
            List<Account> accounts,
            @SinceLevel(2) @Nullable Integer formatLevel)
            implements EntryContent {
        public Bootstrap(long incarnation, EncodedModel model, RuleModes rules, List<Account> accounts) {
            this(incarnation, model, rules, accounts, FormatLevel.NEWEST);
        }
    }

    /** An initial user with the hashes of the user's tokens. */
    record Account(User user, List<String> tokenHashes) {}

    /** Starts a greater {@code incarnation}, and records that entries after the predecessor may have been lost. */
    record Restore(long incarnation, String description) implements EntryContent {}

    /**
     * The part of a gateway's batch that is new and valid.
     *
     * @param activatedStations the IEC 104 stations whose active gateway it becomes
     * @param stationsWithGap the stations whose logged stream may lack changes, so that their releases end
     * @param standbyCommands the results of commands whose IEC 104 connection the leader no longer follows
     * @param movementCursors each replaces the one of the same device and gateway
     * @param skippedRanges each replaces that of its station
     */
    record Telemetry(
            String gateway,
            List<StationReport> reports,
            List<String> linksUp,
            List<String> linksDown,
            @SinceLevel(value = 2, omittable = true) List<String> activatedStations,
            @SinceLevel(value = 4, omittable = true) List<String> stationsWithGap,
            @SinceLevel(value = 4, omittable = true) List<StationReport.CommandReport> standbyCommands,
            @SinceLevel(value = 4, omittable = true) List<MovementCursor> movementCursors,
            @SinceLevel(value = 4, omittable = true) List<SkippedRange> skippedRanges)
            implements EntryContent {}

    /** Makes {@code gateway} the only source of the readings of {@code stations}. The entry's version is the owner's epoch. */
    @SinceLevel(StreamRecord.FORMAT_LEVEL)
    record GrantOwner(String gateway, List<String> stations) implements EntryContent {}

    /** The records of {@code gateway} that the log lacks, and its valid watermarks. */
    @SinceLevel(StreamRecord.FORMAT_LEVEL)
    record Streams(String gateway, StreamBatch batch) implements EntryContent {}

    /**
     * New reports of active power. A step is the difference from the previous index of the model, starting at 0, which keeps the numbers short.
     *
     * @param agesMs for each of {@code stationSteps}, how long before {@code logTimeMs} the station measured all its values
     * @param valuesKw for each of {@code pointSteps}, the value or code of a {@link PowerReport}. The other points keep theirs
     */
    @SinceLevel(PowerReport.FORMAT_LEVEL)
    record Power(
            long logTimeMs,
            List<Integer> stationSteps,
            List<Integer> agesMs,
            List<Integer> pointSteps,
            List<Integer> valuesKw)
            implements EntryContent {}

    /** Alarms that the leader or a gateway raises or withdraws. */
    @SinceLevel(2)
    record AlarmChanges(List<AlarmChange> changes) implements EntryContent {}

    /** The stations whose setup in {@code gateway} is new or changed, and those that it no longer dials. */
    @SinceLevel(2)
    record Setups(String gateway, List<StationSetup> setups, List<String> removedStations) implements EntryContent {}

    /** A command that {@code gateway} relayed. */
    @SinceLevel(2)
    record Relay(String gateway, RelayedCommand command) implements EntryContent {}

    /** Replaces the events of IEC 104 stations that no poll has confirmed. */
    @SinceLevel(3)
    record UnconfirmedEvents(Map<String, List<ObjectEvent>> eventsByStation) implements EntryContent {}

    /** The findings of a scan that differ from the previous ones, and the alarms that follow.
     *
     * @param settledSwitches the switches at rest that have a trip alarm to end, or a last movement to archive
     */
    @SinceLevel(2)
    record Findings(
            List<StationFindings> stations,
            List<AlarmChange> alarms,
            @SinceLevel(3) List<String> settledSwitches) implements EntryContent {}

    /** The observations of movements up to the one with {@code lastSequence}. */
    @SinceLevel(2)
    record Observations(List<Observation> observations, long lastSequence) implements EntryContent {}

    /** The settings in the configuration of the first leader that can replicate them. */
    @SinceLevel(2)
    record InitialSettings(GridSettings settings) implements EntryContent {}

    /**
     * An answered request.
     *
     * @param permit the permit that a decision issued, dispatched or voided
     * @param preempted the other permits that a decision voided
     * @param proof what the kernel checked for a decision that issued or dispatched a permit
     * @param check null if the request was wholly decided on the predecessor of the entry
     */
    record Answer(
            Receipt receipt,
            @Nullable PermitRecord permit,
            @SinceLevel(2) List<Permit> preempted,

            @SinceLevel(value = 2, omittable = true) @Nullable
            EncodedProof proof,

            @SinceLevel(ConcurrentCheck.FORMAT_LEVEL) @Nullable
            ConcurrentCheck check)
            implements EntryContent {
        public Answer(
                Receipt receipt, @Nullable PermitRecord permit, List<Permit> preempted, @Nullable EncodedProof proof) {
            this(receipt, permit, preempted, proof, null);
        }

        public Answer(Receipt receipt, @Nullable PermitRecord permit) {
            this(receipt, permit, List.of(), null);
        }

        public Answer withCheck(ConcurrentCheck newCheck) {
            return new Answer(receipt, permit, preempted, proof, newCheck);
        }
    }

    /** A part of the content of an {@link EncodedModel}. It changes no state; the archive keeps it under its hash. */
    @SinceLevel(EncodedModel.CHUNK_LEVEL)
    record ModelChunk(String content) implements EntryContent {
        public String computeHash() {
            return Sha256.computeHex(content.getBytes(StandardCharsets.UTF_8));
        }

        @Override
        public String toString() {
            return "ModelChunk[" + computeHash() + "]";
        }
    }

    /** Replaces the active model by {@code reference} if their hashes are equal. Earlier entries have all its chunks. */
    @SinceLevel(EncodedModel.CHUNK_LEVEL)
    record ModelArchived(EncodedModel reference) implements EntryContent {}

    /** A request that conflicted with the state. It only binds the {@code requestId} to that reply. */
    @SinceLevel(4)
    record Conflict(Submission submission, Rejection rejection) implements EntryContent {}

    /** Records a change of the replica set, which the consensus layer carries out. */
    @SinceLevel(4)
    record Membership(MembershipChange change) implements EntryContent {}

    /** The changed link problems of one gateway. An empty text ends a problem. */
    @SinceLevel(2)
    record LinkProblems(String gateway, Map<String, String> problemsByStation) implements EntryContent {}
}
