package io.interlock.benchmarks.state;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Decision;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Rejection;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.Role;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.User;
import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.PlanRequest;
import io.interlock.core.api.schedule.Schedule;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.TelemetryBatch;
import io.interlock.core.decider.Decider;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.planning.ScheduleChecker;
import io.interlock.core.planning.outage.Planner;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.StateWriter;
import io.interlock.core.state.log.EntryContent;
import io.interlock.generator.GridGenerator;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.ModelCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.LongSupplier;

/**
 * Times the operations of the state machine. Arguments: the station count, the outstanding permit count, and whether
 * rules stay enabled after the schedules (true or false). Without rules, the state machine's own cost remains.
 */
public final class StateMachineTimings {
    private static final int SCHEDULE_STEP_COUNT = 200;
    private static final int HOLD_COUNT = 200;

    private final ModelCache models = new ModelCache(ModelCodec::decodeModel);
    private final InterlockState state = new InterlockState(models);
    private final Decider decider = new Decider(new StateWriter(state), 1, ArchiveLookup.EMPTY, applied -> {});
    private final Random random = new Random(1);
    private final ModelDefinition definition;
    private final List<String> stations;
    private List<ModelDefinition.Switch> commandedSwitches;
    private long nowMs;

    private StateMachineTimings(int stationCount) {
        definition = GridGenerator.generate(stationCount, 1);
        stations =
                definition.stations().stream().map(ModelDefinition.Station::id).toList();
        commandedSwitches = definition.switches();
        decider.startTerm(0, 0, new EntryContent.NewTerm(false, 0));
        decider.decideBootstrap(new EntryContent.Bootstrap(
                1,
                ModelCodec.encodeModel(definition),
                RuleModes.DEFAULTS,
                List.of(createAccount("first"), createAccount("second"))));
        decider.decideTelemetry(new TelemetryBatch(
                "g1", stations.stream().map(this::createSnapshotReport).toList(), stations, List.of(), true));
        sendWatermarks();
    }

    public static void main(String[] args) {
        StateMachineTimings timings = new StateMachineTimings(Integer.parseInt(args[0]));
        timings.timeSchedules();
        if (!Boolean.parseBoolean(args[2])) {
            timings.disableRules();
        }
        timings.timeStateThread(Integer.parseInt(args[1]));
    }

    /** Also restricts commands to closing disconnectors, which changes few colors and so needs little search. */
    private void disableRules() {
        commandedSwitches = commandedSwitches.stream()
                .filter(device -> device.kind() == SwitchKind.DISCONNECTOR && device.normalPosition() == Position.OPEN)
                .toList();
        for (ReasonCode rule : ReasonCode.RULES) {
            AdminAction action = new AdminAction.SetRuleMode(rule, RuleMode.DO_NOT_CHECK, null, null);
            approveChange(submitRequest("first", new Request.ProposeChange(null, action, "timing")));
        }
    }

    private void approveChange(Resource change) {
        submitRequest("second", new Request.ApproveChange(null, ((AdminChange) change).id(), null));
    }

    private void timeSchedules() {
        List<ScheduleStep> steps = new ArrayList<>();
        while (steps.size() < SCHEDULE_STEP_COUNT) {
            Plan plan = planRandomLine();
            List<ScheduleStep> isolation = plan.overrides().isEmpty() ? plan.steps() : List.of();
            steps.addAll(isolation);
            isolation
                    .reversed()
                    .forEach(step -> steps.add(new ScheduleStep(
                            step.device(), step.action() == Action.OPEN ? Action.CLOSE : Action.OPEN, false, null)));
        }
        Schedule schedule = new Schedule(steps.subList(0, SCHEDULE_STEP_COUNT));
        printDurations("check a 200-step schedule", 30, () -> {
            if (!ScheduleChecker.checkSchedule(state, schedule).safe()) {
                throw new IllegalStateException("The schedule was refused before its last step");
            }
        });
        printDurations("plan the earthing of a line", 200, this::planRandomLine);
    }

    private void timeStateThread(int permitCount) {
        while (state.getOutstandingPermitCount() < permitCount) {
            requestRandomPermit(random.nextBoolean());
        }
        printDurations("decide and cancel a command", 3_000, this::decideAndCancel);
        printDurations("one watermark of every station", 200, this::sendWatermarks);

        printDurations("create a snapshot", 200, state::createSnapshot);
        printDurations("add a hold", HOLD_COUNT, this::requestHold);
        printDurations("decide and cancel with 200 holds", 3_000, this::decideAndCancel);
        EncodedModel model = state.getEncodedModel();
        for (Object value : List.of(definition, model, state.createSnapshot())) {
            String label = "encode and decode " + value.getClass().getSimpleName() + ", "
                    + BinaryCodec.encode(value).length / 1_000 + " kB";
            printDurations(label, 10, () -> BinaryCodec.decode(BinaryCodec.encode(value), value.getClass()));
        }
    }

    private void requestHold() {
        try {
            submitRequest("first", new Request.AddTag(null, TagKind.HOLD, null, null, selectLine(), "timing"));
        } catch (RejectedException e) {
            // A hold that conflicts with a dispatched command is a valid sample.
            if (e.getRejection().kind() != Rejection.Kind.CONFLICT) {
                throw e;
            }
        }
    }

    private void decideAndCancel() {
        Decision decision = requestRandomPermit(false);
        if (decision.permit() != null) {
            submitRequest("first", new Request.CancelPermit(null, Objects.requireNonNull(decision.permitId())));
        }
    }

    private Decision requestRandomPermit(boolean dispatch) {
        ModelDefinition.Switch device = commandedSwitches.get(random.nextInt(commandedSwitches.size()));
        Action action = device.normalPosition() == Position.OPEN ? Action.CLOSE : Action.OPEN;
        return (Decision)
                submitRequest("first", new Request.Command("timing", device.id(), action, false, null, dispatch));
    }

    private Plan planRandomLine() {
        return Planner.createPlan(
                state, new PlanRequest(PlanRequest.Goal.ISOLATE_AND_EARTH, PlanRequest.Equipment.LINE, selectLine()));
    }

    private String selectLine() {
        return definition.lines().get(random.nextInt(definition.lines().size())).id();
    }

    private Resource submitRequest(String user, Request request) {
        return decider.decideRequest(new Submission(user, request)).reply();
    }

    private void sendWatermarks() {
        decider.advanceTime(++nowMs, 0);
        StationReport.Watermark watermark = new StationReport.Watermark(1, nowMs, nowMs);
        List<StationReport> reports = stations.stream()
                .map(station -> new StationReport(station, 1, 0, 0, null, List.of(), List.of(), watermark))
                .toList();
        decider.decideTelemetry(new TelemetryBatch("g1", reports, List.of(), List.of(), false));
    }

    private StationReport createSnapshotReport(String station) {
        GridModel model = state.getModel();
        List<StationReport.PointReading> readings = model.getStationPoints(
                        model.getStations().requireIndex(station))
                .intStream()
                .mapToObj(point -> new StationReport.PointReading(
                        model.getPoints().getId(point),
                        model.isSwitch(point)
                                ? PointValue.valueOf(
                                        model.getSwitch(point).normalPosition().name())
                                : PointValue.DEAD))
                .toList();
        return new StationReport(
                station, 1, 0, 0, new StationReport.Snapshot(readings, 1, List.of()), List.of(), List.of(), null);
    }

    private static EntryContent.Account createAccount(String name) {
        return new EntryContent.Account(new User(name, List.of(Role.values()), true, List.of(), false), List.of());
    }

    static long measureDurationNs(Runnable operation) {
        long startNs = System.nanoTime();
        operation.run();
        return System.nanoTime() - startNs;
    }

    private static void printDurations(String label, int sampleCount, Runnable operation) {
        printSamples(label, sampleCount, () -> measureDurationNs(operation));
    }

    private static void printSamples(String label, int sampleCount, LongSupplier sampler) {
        long[] samplesNs = new long[sampleCount];
        Arrays.setAll(samplesNs, index -> sampler.getAsLong());
        Arrays.sort(samplesNs);
        System.out.printf(
                "%-50s median %9.3f ms, max %9.3f ms%n",
                label, samplesNs[sampleCount / 2] / 1e6, samplesNs[sampleCount - 1] / 1e6);
    }
}
