package io.interlock.core.planning.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.api.schedule.SupplyPlan;
import io.interlock.core.api.schedule.SupplyRequest;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.planning.supply.SupplyPlanner;
import io.interlock.generator.storm.Storm;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A grid after the restoration scenario's storm, with all trips released. */
public final class RestorationTrial {
    private static final int SILENT_PERCENT = 20;
    /** The time after which no tripped breaker may still reclose. */
    private static final long RECLOSE_DELAY_MS = ModelDefinition.Switch.DEFAULT_AUTO_RECLOSE_MS + 5_000;
    // The scenario has 500 holds and 1,000 tags on 38,000 switches.
    private static final int SWITCHES_PER_HOLD = 76;
    private static final int SWITCHES_PER_TAG = 38;

    private final SimulatedGrid grid;
    private final long seed;
    private final Storm storm;

    /**
     * A load is missed if it is restorable but stays dead, or if a plan cut its uncertain supply.
     *
     * @param lostCount the missed loads that had supply before the plans
     * @param explanations the second plan's for the missed loads
     */
    public record Result(
            int restorableCount,
            int missedByFirstPlanCount,
            int missedCount,
            int lostCount,
            List<SupplyPlan.UnsuppliedLoads> explanations) {}

    public RestorationTrial(ModelDefinition model, long seed) {
        this(model, seed, true);
    }

    /** Without {@code hasObstacles}, there are no damaged lines, tags, unknown readings or silent stations. */
    public RestorationTrial(ModelDefinition model, long seed, boolean hasObstacles) {
        this.seed = seed;
        grid = new SimulatedGrid(model);
        storm = hasObstacles ? Storm.generate(model, SILENT_PERCENT, seed) : Storm.generateBlackout(model, seed);
        storm.getChangedPositions().forEach(grid::moveInField);
        if (model.switches().stream().anyMatch(device -> device.autoRecloseMs() != null)) {
            grid.getInterlock().advanceTime(RECLOSE_DELAY_MS);
        }
        grid.releaseSwitches(storm.trippedBreakers());
        if (hasObstacles) {
            addObstacles(model);
        }
    }

    private void addObstacles(ModelDefinition model) {
        storm.holdNodes().stream()
                .limit(model.switches().size() / SWITCHES_PER_HOLD)
                .forEach(node -> grid.addTag(TagKind.HOLD, node));
        storm.taggedDevices().stream()
                .limit(model.switches().size() / SWITCHES_PER_TAG)
                .forEach(device -> grid.addTag(TagKind.DO_NOT_OPERATE, device));
        storm.badQualityDevices().forEach(device -> grid.getInterlock().changePoint(device, PointValue.BAD_QUALITY));
        storm.chatteringDevices().forEach(device -> grid.getInterlock().changePoint(device, PointValue.INTERMEDIATE));
        grid.silenceStations(storm.getSilentStations());
    }

    public SimulatedGrid getGrid() {
        return grid;
    }

    public Storm getStorm() {
        return storm;
    }

    public List<Tag> getTags() {
        return grid.getState().getTags();
    }

    public Set<String> findRestorableLoads() {
        return new RestorableLoadSearch(grid).findRestorableLoads();
    }

    public SupplyPlan createPlan() {
        grid.reportPower();
        return SupplyPlanner.createPlan(grid.getState(), new SupplyRequest(null, null));
    }

    public SupplyPlan createPlan(Executor executor) {
        grid.reportPower();
        return SupplyPlanner.createPlan(grid.getState(), new SupplyRequest(null, null), executor);
    }

    /** Runs {@code firstPlan}, and a new plan after it, since sensors then show where voltage has passed unknown switches. */
    public Result executePlans(SupplyPlan firstPlan) {
        Set<String> restorable = findRestorableLoads();
        Set<String> liveBefore = grid.listLiveLoads();
        Set<String> missed = new TreeSet<>(restorable);
        missed.addAll(liveBefore);
        missed.removeAll(executePlan(firstPlan));
        int firstMissedCount = missed.size();
        SupplyPlan secondPlan = createPlan();
        missed.removeAll(executePlan(secondPlan));
        return new Result(
                restorable.size(),
                firstMissedCount,
                missed.size(),
                (int) missed.stream().filter(liveBefore::contains).count(),
                secondPlan.unsupplied().stream()
                        .filter(group -> group.loads().stream().anyMatch(missed::contains))
                        .toList());
    }

    /** Runs {@code plan}, asserts that what it says about each load is true in the field, and returns the live loads. */
    private Set<String> executePlan(SupplyPlan plan) {
        Set<String> liveBefore = new TreeSet<>(grid.listLiveLoads());
        liveBefore.removeAll(OutageTrial.listIds(plan.sideEffects(), PlanNote.Kind.LOAD_LOST));
        OrderRunner.runOrders(grid, plan, seed);
        Set<String> liveAfter = grid.listLiveLoads();
        Set<String> explained = plan.unsupplied().stream()
                .flatMap(group -> group.loads().stream())
                .collect(Collectors.toSet());
        List<String> customers = grid.getDefinition().loads().stream()
                .filter(load -> !load.shunt())
                .map(ModelDefinition.Load::id)
                .toList();
        assertThat(Stream.concat(
                        liveBefore.stream(), plan.orders().stream().flatMap(order -> order.restoredLoads().stream())))
                .allMatch(liveAfter::contains);
        assertThat(customers).allMatch(load -> liveAfter.contains(load) || explained.contains(load));
        return liveAfter;
    }
}
