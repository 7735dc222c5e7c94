package io.interlock.core.planning.supply;

import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.schedule.SupplyPlan.Cause;
import io.interlock.core.loading.BranchLoading;
import io.interlock.core.loading.DcLoadFlow;
import io.interlock.core.loading.Scenario;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.PowerPoints;
import io.interlock.core.model.PowerReadings;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.PlannedStep;
import io.interlock.core.planning.study.NodeGraph;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps the closes of a supply plan from taking a branch close to its rating, and records how they change the flows. */
final class RatingLimiter {
    /** The margin covers the changes below {@link #MIN_CHANGE}, in whichever sequence the orders run. */
    static final double MAX_LOADING = 0.95;

    private static final double MIN_CHANGE = 0.002;

    /** The least part of a close's greatest change of flow that puts a branch on its loop. */
    private static final double MIN_LOOP_SHARE = 0.05;

    /** A smaller change is a rounding error. */
    private static final double MIN_TRANSFER_MW = 1e-6;

    /** The closes that a plan may try, times the rated ends. A plan at 4,200 stations then ends before the console stops waiting. */
    private static final long MAX_WORK = 20_000_000;

    /** New circuits and islands rarely take more than this share of a pick-up off a branch, unless they relieve it too. */
    private static final double MAX_RELIEF_SHARE = 0.75;

    static final Blocker WORK_LIMIT = new Blocker(
            Cause.REFUSED, null, "The plan has reached its limit of load flows. Plan again after its orders have run.");

    private final PlanBuilder plan;
    private final GridModel model;
    private final RatedEnds ends;
    private final IdentityHashMap<PlannedStep, FlowStep> flowsByStep = new IdentityHashMap<>();
    private final Int2ObjectMap<Bottleneck> bottlenecksByBus = new Int2ObjectOpenHashMap<>();
    private double[] latestFlowsMw = {};
    private long work;

    /** One end of each rated branch with two nodes, and each rated end of the others. Branches are numbered as in {@link BranchLoading}. */
    private static final class RatedEnds {
        final IntList points = new IntArrayList();
        final IntList branches = new IntArrayList();
        final DoubleList ratingsMw = new DoubleArrayList();

        RatedEnds(GridModel model, PowerReadings readings) {
            int lineCount = model.getDefinition().lines().size();
            for (int branch = 0;
                    branch < lineCount + model.getDefinition().transformers().size();
                    branch++) {
                Branch definition = BranchLoading.getDefinition(model, branch);
                for (int end = 0;
                        end < (definition.ends() == null ? 1 : definition.ends().size());
                        end++) {
                    Double ratingMw = definition.ends() == null
                            ? definition.ratingMw()
                            : definition.ends().get(end).ratingMw();
                    int point = getPoint(model, branch, end);
                    // The rule bounds the flow behind a silent station, and an estimate would cost a third of the plan.
                    if (ratingMw != null
                            && !(readings.getQuality(point) == PowerReadings.Quality.STALE
                                    && !hasMeasuredEnd(model, readings, branch))) {
                        points.add(point);
                        branches.add(branch);
                        ratingsMw.add((double) ratingMw);
                    }
                }
            }
        }
    }

    private static boolean hasMeasuredEnd(GridModel model, PowerReadings readings, int branch) {
        return BranchLoading.getDefinition(model, branch).nodes().size() == 2
                && readings.getQuality(getPoint(model, branch, 1)) == PowerReadings.Quality.GOOD;
    }

    private static int getPoint(GridModel model, int branch, int end) {
        int lineCount = model.getDefinition().lines().size();
        return branch < lineCount
                ? model.getPowerPoints().getLinePoint(branch, end)
                : model.getPowerPoints().getTransformerPoint(branch - lineCount, end);
    }

    /** A pick-up at one bus has failed at the rated end with {@code index}, whose loading each MW changed by {@code changePerMw}. */
    private record Bottleneck(int index, double changePerMw) {}

    /** The model of {@code plan} must have ratings. */
    RatingLimiter(PlanBuilder plan) {
        this.plan = plan;
        model = plan.getModel();
        ends = new RatedEnds(model, plan.getStudy().getPowerReadings());
    }

    /** Returns null if {@code step} changes no flow. */
    @Nullable
    FlowStep findFlowStep(PlannedStep step) {
        return flowsByStep.get(step);
    }

    /** Returns the limit for a refusal that has no other reason than BRANCH_OVERLOAD, and else null. */
    @Nullable
    static Blocker explainRefusal(PlanBuilder.Obstacle refusal) {
        if (!isOverload(refusal)) {
            return null;
        }
        List<Reason.PathElement> branches = refusal.reasons().getFirst().path();
        return new Blocker(
                Cause.BRANCH_OVERLOAD,
                branches.isEmpty() ? null : branches.getFirst().id(),
                refusal.message());
    }

    static boolean isOverload(PlanBuilder.Obstacle refusal) {
        return !refusal.reasons().isEmpty()
                && refusal.reasons().stream().allMatch(reason -> reason.code() == ReasonCode.BRANCH_OVERLOAD);
    }

    /**
     * Runs {@code close}, whose last step picks up {@code powerMw} at the energized {@code node}, or else connects two energized
     * nodes. Returns the limit that it exceeds, or null. After a limit or a refusal, the caller must remove its steps.
     */
    @Nullable
    Blocker findExceededLimit(int node, double powerMw, BooleanSupplier close) {
        if (isExhausted()) {
            return WORK_LIMIT;
        }
        NodeGraph graph = plan.getGraph();
        int bus = powerMw == 0
                ? IdIndex.ABSENT
                : graph.collectSwitchgear(node, graph::isClosed)
                        .intStream()
                        .min()
                        .orElseThrow();
        Bottleneck known = bottlenecksByBus.get(bus);
        if (known != null) {
            double before = latestFlowsMw[known.index()] / ends.ratingsMw.getDouble(known.index());
            if (isViolation(before, before + (1 - MAX_RELIEF_SHARE) * known.changePerMw() * powerMw)) {
                return describeLimit(known.index());
            }
        }
        work += ends.points.size();
        double[] beforeMw = computeFlowsMw();
        latestFlowsMw = beforeMw;
        if (!close.getAsBoolean()) {
            return explainRefusal(plan.getObstacle());
        }
        double[] afterMw = computeFlowsMw();
        for (int index = 0; index < afterMw.length; index++) {
            double ratingMw = ends.ratingsMw.getDouble(index);
            if (isViolation(beforeMw[index] / ratingMw, afterMw[index] / ratingMw)) {
                if (powerMw > 0) {
                    bottlenecksByBus.put(
                            bus, new Bottleneck(index, (afterMw[index] - beforeMw[index]) / ratingMw / powerMw));
                }
                return describeLimit(index);
            }
        }
        latestFlowsMw = afterMw;
        recordLastStep(beforeMw, afterMw);
        return null;
    }

    /** Returns whether the plan has reached its limit of load flows. */
    boolean isExhausted() {
        return work > MAX_WORK;
    }

    private static boolean isViolation(double before, double after) {
        return Math.abs(after) > MAX_LOADING && Math.abs(after) - Math.abs(before) > MIN_CHANGE;
    }

    /** Returns the present flow at each rated end. */
    private double[] computeFlowsMw() {
        DcLoadFlow flows = plan.getStudy().computeFlows();
        double[] flowsMw = new double[ends.points.size()];
        Arrays.setAll(flowsMw, index -> flows.getPowerMw(ends.points.getInt(index)));
        return flowsMw;
    }

    /** Returns a node of each branch that is above its rating. */
    IntStream findOverloadedNodes() {
        double[] flowsMw = computeFlowsMw();
        return IntStream.range(0, flowsMw.length)
                .filter(index -> Math.abs(flowsMw[index]) > ends.ratingsMw.getDouble(index))
                .map(index -> model.getPowerPoints().getNode(ends.points.getInt(index)));
    }

    /**
     * Returns the loads that have the effect of joining two islands on their generation: all their sources then run at the
     * same share of {@code maxPowerMw}, as with a common frequency droop.
     */
    Scenario computeGenerationShift(IntList sources, IntList otherSources) {
        DcLoadFlow flows = plan.getStudy().computeFlows();
        double excessShare = computeOutputShare(flows, sources) - computeOutputShare(flows, otherSources);
        Scenario shift = new Scenario();
        if (Double.isFinite(excessShare)) {
            sources.forEach(source ->
                    shift.addLoad(model.getPowerPoints().getSourcePoint(source), excessShare * getCapacityMw(source)));
        }
        return shift;
    }

    private double computeOutputShare(DcLoadFlow flows, IntList sources) {
        return -sources.intStream()
                        .map(model.getPowerPoints()::getSourcePoint)
                        .mapToDouble(flows::getPowerMw)
                        .sum()
                / sources.intStream().mapToDouble(this::getCapacityMw).sum();
    }

    private double getCapacityMw(int source) {
        return Objects.requireNonNullElse(
                model.getDefinition().sources().get(source).maxPowerMw(), Double.NaN);
    }

    private void recordLastStep(double[] beforeMw, double[] afterMw) {
        PlannedStep step = plan.getStep(plan.getStepCount() - 1);
        FlowStep result =
                new FlowStep(new IntArrayList(), new DoubleArrayList(), new DoubleArrayList(), new IntArrayList());
        double maxChangeMw = 0;
        for (int index = 0; index < afterMw.length; index++) {
            double before = beforeMw[index] / ends.ratingsMw.getDouble(index);
            double after = afterMw[index] / ends.ratingsMw.getDouble(index);
            maxChangeMw = Math.max(maxChangeMw, Math.abs(afterMw[index] - beforeMw[index]));
            if (Math.abs(after - before) > MIN_CHANGE) {
                result.points().add(ends.points.getInt(index));
                result.before().add(before);
                result.after().add(after);
            }
        }
        if (step.changedNodes().isEmpty()) {
            for (int index = 0; index < afterMw.length; index++) {
                if (Math.abs(afterMw[index] - beforeMw[index])
                        > Math.max(MIN_LOOP_SHARE * maxChangeMw, MIN_TRANSFER_MW)) {
                    result.loopBranches().add(ends.branches.getInt(index));
                }
            }
            addStationBranches(model.getPointStation(step.getDevice()), result.loopBranches());
        }
        flowsByStep.put(step, result);
    }

    /** A later loop can lead through a switch that carries no power yet. */
    private void addStationBranches(int station, IntList branches) {
        PowerPoints points = model.getPowerPoints();
        for (int point = points.getFirstPoint(station); point < points.getFirstPoint(station + 1); point++) {
            if (points.getKind(point) == PowerPoints.Kind.LINE) {
                branches.add(points.getElement(point));
            } else if (points.getKind(point) == PowerPoints.Kind.TRANSFORMER) {
                branches.add(model.getDefinition().lines().size() + points.getElement(point));
            }
        }
    }

    private Blocker describeLimit(int index) {
        int branch = ends.branches.getInt(index);
        return new Blocker(
                Cause.BRANCH_OVERLOAD,
                BranchLoading.getDefinition(model, branch).id(),
                "These loads would take %s above %d%% of its rating."
                        .formatted(BranchLoading.describeBranch(model, branch), Math.round(100 * MAX_LOADING)));
    }
}
