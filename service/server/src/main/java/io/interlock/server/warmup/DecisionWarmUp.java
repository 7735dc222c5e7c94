package io.interlock.server.warmup;

import io.interlock.core.api.Decision;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.Role;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.User;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.decider.Decider;
import io.interlock.core.decider.DecisionVerifier;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.decider.concurrent.CheckedRequest;
import io.interlock.core.decider.concurrent.ConcurrentChecker;
import io.interlock.core.decider.concurrent.PendingCommands;
import io.interlock.core.decider.concurrent.RequestedCommand;
import io.interlock.core.loading.DcLoadFlow;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.state.AppliedEntry;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.StateWriter;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.Json;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides the requests of a synthetic storm on a private state of the active model, so that the optimizing compiler has
 * the evaluator's profiles before a real storm. Only the immutable model is shared with the replica. See
 * journal/decision-warm-up.md.
 */
final class DecisionWarmUp {
    private static final String USER = "warm-up";

    /** The storm is confined to this many stations, so that its permits, holds and silent stations interact. */
    private static final int MAX_STATION_COUNT = 100;

    /** These stations warm up the tracking of movements. They lie outside the storm, whose permits their trips would void. */
    private static final int MAX_TRIPPING_STATION_COUNT = 400;

    /** The limit on issued permits, on moving devices and on holds. */
    private static final int MAX_QUEUE_LENGTH = 60;

    private static final int SILENT_STATION_PERCENT = 20;
    private static final int COMMANDS_PER_FIELD_EVENT = 10;
    private static final int COMMANDS_PER_SENSOR_UPDATE = 100;
    private static final int COMMANDS_PER_SYNCHRONIZATION = 4;
    private static final int COMMANDS_PER_IMMEDIATE_DISPATCH = 4;
    private static final int COMMANDS_PER_LOADING_CHECK = 2;
    private static final int MAX_PENDING_COMMAND_COUNT = 4;
    private static final int PERMITS_PER_CANCELLATION = 4;

    private static final int ENTRIES_PER_VERIFICATION = 8;

    private final RandomGenerator random = new SplittableRandom(1);
    private final Queue<Permit> issuedPermits = new ArrayDeque<>();
    private final Queue<Permit> dispatchedPermits = new ArrayDeque<>();
    private final Queue<Tag> holds = new ArrayDeque<>();
    private final Map<Outcome, Integer> countByOutcome = new EnumMap<>(Outcome.class);
    private final InterlockState leader;
    private final InterlockState follower;
    private final Decider decider;
    private final GridModel model;
    private final WarmUpField field;
    private final int[] devices;
    private final @Nullable LoadingWarmUp loading;
    private final PendingCommands pendingCommands;
    private final Queue<Long> pendingSequences = new ArrayDeque<>();

    DecisionWarmUp(EncodedModel encodedModel, ModelCache models) {
        leader = new InterlockState(models);
        follower = new InterlockState(models);
        pendingCommands = new PendingCommands(follower::publishVersion);
        decider = new Decider(new StateWriter(leader), WarmUpField.TERM, ArchiveLookup.EMPTY, this::replicateEntry);
        decider.startTerm(0, 0, new EntryContent.NewTerm(false, 0));
        User user = new User(USER, List.of(Role.OPERATOR), true, List.of(), false);
        decider.decideBootstrap(new EntryContent.Bootstrap(
                WarmUpField.INCARNATION,
                encodedModel,
                RuleModes.DEFAULTS,
                List.of(new EntryContent.Account(user, List.of()))));
        model = leader.getModel();
        field = new WarmUpField(leader, decider);
        loading = DcLoadFlow.hasRatings(model) ? new LoadingWarmUp() : null;
        devices = IntStream.range(0, model.getSwitchCount())
                .filter(device -> model.getPointStation(device) < MAX_STATION_COUNT)
                .toArray();
    }

    int getDeviceCount() {
        return devices.length;
    }

    Map<Outcome, Integer> getCountByOutcome() {
        return countByOutcome;
    }

    /** Decides one random command, and advances the oldest permits. Requires a positive {@link #getDeviceCount}. */
    void runCommand() {
        if (loading != null && drawOneIn(COMMANDS_PER_LOADING_CHECK)) {
            var unused = loading.runCommand();
        }
        int device = drawDevice();
        Action action = field.getValue(device) == PointValue.OPEN ? Action.CLOSE : Action.OPEN;
        boolean dispatch = drawOneIn(COMMANDS_PER_IMMEDIATE_DISPATCH);
        Request command = new Request.Command(
                USER, model.getPoints().getId(device), action, drawOneIn(COMMANDS_PER_SYNCHRONIZATION), null, dispatch);
        if (decideRequest(command) instanceof Decision decision && decision.permit() != null) {
            if (dispatch) {
                startMovement(decision.permit());
            } else if (random.nextBoolean()) {
                issuedPermits.add(decision.permit());
            } else {
                usePermit(decision.permit().id());
            }
        }
        if (isOldestDue(issuedPermits)) {
            usePermit(issuedPermits.remove().id());
        }
        if (isOldestDue(dispatchedPermits)) {
            field.endMovement(dispatchedPermits.remove());
        }
        if (drawOneIn(COMMANDS_PER_FIELD_EVENT)) {
            applyFieldEvent(drawDevice());
        }
        if (drawOneIn(COMMANDS_PER_SENSOR_UPDATE)) {
            field.updateSensors();
        }
        int stationCount = Math.min(model.getStations().size(), MAX_STATION_COUNT + MAX_TRIPPING_STATION_COUNT);
        if (stationCount > MAX_STATION_COUNT) {
            field.cycleBreakers(random.nextInt(MAX_STATION_COUNT, stationCount));
        }
    }

    private void usePermit(String permitId) {
        Request request = drawOneIn(PERMITS_PER_CANCELLATION)
                ? new Request.CancelPermit(USER, permitId)
                : new Request.Dispatch(USER, permitId);
        if (decideRequest(request) instanceof Decision decision && decision.permit() != null) {
            startMovement(decision.permit());
        }
    }

    private void startMovement(Permit permit) {
        dispatchedPermits.add(permit);
        field.startMovement(permit);
    }

    /** Trips {@code device} if it is a breaker, tries to put a hold beside it, and changes the link of its station. */
    private void applyFieldEvent(int device) {
        if (model.getSwitchKind(device) == SwitchKind.BREAKER) {
            field.setValue(device, PointValue.OPEN);
        }
        if (decideRequest(new Request.AddTag(
                        USER, TagKind.HOLD, null, model.getSwitch(device).node1(), null, USER))
                instanceof Tag hold) {
            holds.add(hold);
        }
        if (isOldestDue(holds)) {
            decideRequest(new Request.RemoveTag(USER, holds.remove().id()));
        }
        if (random.nextInt(100) < SILENT_STATION_PERCENT) {
            field.disconnectStation(model.getPointStation(device));
        } else {
            field.connectStation(model.getPointStation(device));
        }
    }

    /** Returns null if {@code request} is rejected, as the dispatch of a preempted permit is without an archive. */
    private @Nullable Resource decideRequest(Request request) {
        Submission submission = new Submission(USER, request);
        try {
            Receipt receipt = checkRequest(submission);
            if (receipt.reply() instanceof Decision decision) {
                countByOutcome.merge(decision.outcome(), 1, Integer::sum);
                Json.write(decision);
            }
            return receipt.reply();
        } catch (RejectedException e) {
            return null;
        }
    }

    /** Some previous commands stay pending, as they would in a burst. */
    private Receipt checkRequest(Submission submission) {
        if (RequestedCommand.findCommand(follower, submission.request()) != null
                && ConcurrentChecker.checkRequest(follower, submission, 0, pendingCommands)
                        instanceof CheckedRequest checked) {
            pendingSequences.add(checked.getCheck().sequence());
            int pendingCount = random.nextInt(MAX_PENDING_COMMAND_COUNT + 1);
            while (pendingSequences.size() > pendingCount) {
                pendingCommands.removeCommand(pendingSequences.remove());
            }
            Receipt receipt = decider.decideCheckedRequest(checked);
            if (receipt != null) {
                return receipt;
            }
        }
        return decider.decideRequest(submission);
    }

    private void replicateEntry(AppliedEntry applied) {
        LogEntry entry = applied.entry();
        if (entry.content() instanceof EntryContent.Answer) {
            LogEntry decoded = BinaryCodec.decode(BinaryCodec.encode(entry), LogEntry.class);
            String mismatch =
                    drawOneIn(ENTRIES_PER_VERIFICATION) ? DecisionVerifier.findMismatch(follower, decoded) : null;
            if (mismatch != null) {
                throw new IllegalStateException(mismatch);
            }
        }

        follower.moveToVersion(applied.successor());
    }

    /** A queue also advances while its items block all new ones. */
    private boolean isOldestDue(Queue<?> queue) {
        return queue.size() > MAX_QUEUE_LENGTH || (!queue.isEmpty() && drawOneIn(COMMANDS_PER_FIELD_EVENT));
    }

    private int drawDevice() {
        return devices[random.nextInt(devices.length)];
    }

    private boolean drawOneIn(int count) {
        return random.nextInt(count) == 0;
    }
}
