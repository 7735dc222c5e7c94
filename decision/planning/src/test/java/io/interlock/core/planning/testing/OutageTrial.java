package io.interlock.core.planning.testing;

import static io.interlock.core.api.schedule.PlanRequest.Goal.ISOLATE_AND_EARTH;
import static io.interlock.core.api.schedule.PlanRequest.Goal.RESTORE;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.api.schedule.PlanRequest;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.planning.study.Study;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs the isolation plan of one piece of equipment and the way back, and asserts each claim that the plan makes. */
public final class OutageTrial {
    private static final int MIN_BUSBAR_SWITCH_COUNT = 4;

    private final SimulatedGrid grid;
    private final Target target;

    /** A line, transformer or busbar with its nodes. */
    public record Target(PlanRequest.Equipment type, String id, List<String> nodes) {}

    public OutageTrial(SimulatedGrid grid, Target target) {
        this.grid = grid;
        this.target = target;
    }

    /** Returns up to {@code count} random targets of {@code type}. */
    public static List<Target> sampleTargets(ModelDefinition model, PlanRequest.Equipment type, int count, long seed) {
        Stream<Target> all = type == PlanRequest.Equipment.BUSBAR
                ? findBusbars(model).map(node -> new Target(type, node, List.of(node)))
                : (type == PlanRequest.Equipment.LINE ? model.lines() : model.transformers())
                        .stream().map(branch -> new Target(type, branch.id(), branch.nodes()));
        List<Target> targets = new ArrayList<>(all.toList());
        Collections.shuffle(targets, new Random(seed));
        return targets.stream().limit(count).toList();
    }

    public Plan planIsolation() {
        return grid.createPlan(ISOLATE_AND_EARTH, target.type(), target.id());
    }

    /** Runs the feasible {@code plan}, then its reversal or a RESTORE plan. Returns whether every switch is back. */
    public boolean runRoundTrip(Plan plan, boolean usesReversal) {
        assertThat(findRemovableDevices(plan))
                .as("removable from the plan of %s: %s", target.id(), plan.steps())
                .isEmpty();
        Set<String> abnormalBefore = grid.listAbnormalSwitches();
        Set<String> liveBefore = grid.listLiveLoads();
        grid.executePlan(plan);
        assertThat(findDifference(liveBefore, grid.listLiveLoads()))
                .as("loads changed by the isolation of %s", target.id())
                .isEqualTo(listIds(plan.sideEffects(), PlanNote.Kind.LOAD_LOST, PlanNote.Kind.LOAD_RESTORED));
        for (String node : target.nodes()) {
            Tag earth = grid.addTag(TagKind.PORTABLE_EARTH, node);
            grid.getInterlock().submitRequest("carol", new Request.RemoveTag(null, earth.id()));
        }
        if (plan.steps().isEmpty()) {
            return true;
        }
        Set<String> announced;
        if (usesReversal) {
            grid.executeSteps(plan.reversal().steps(), plan.reversal().overrides());
            announced = listIds(plan.reversal().undone(), PlanNote.Kind.NOT_REVERSED);
        } else {
            Plan restoration = grid.createPlan(RESTORE, target.type(), target.id());
            grid.executeSteps(restoration.steps(), restoration.overrides());
            announced = listIds(plan.undone(), PlanNote.Kind.NOT_RESTORED);
        }
        assertThat(findDifference(abnormalBefore, grid.listAbnormalSwitches()))
                .as("switches not returned after %s", target.id())
                .isEqualTo(announced);
        return announced.isEmpty();
    }

    /**
     * Returns each switch that the plan attributes to another circuit, and all temporarily switched ones together, if the
     * schedule checker passes the plan without it, with no further override or interrupted load, and an earth is accepted.
     */
    private List<Set<String>> findRemovableDevices(Plan plan) {
        Set<String> temporary = plan.steps().stream()
                .map(ScheduleStep::device)
                .filter(device -> plan.steps().stream()
                                .filter(step -> step.device().equals(device))
                                .count()
                        > 1)
                .collect(Collectors.toSet());
        Set<String> permanent =
                listIds(plan.sideEffects(), PlanNote.Kind.CIRCUIT_OPENED, PlanNote.Kind.NORMALLY_OPEN_CLOSED);
        return Stream.concat(
                        Stream.concat(temporary.stream(), permanent.stream()).map(Set::of), Stream.of(temporary))
                .filter(devices -> !devices.isEmpty() && passesWithout(plan, devices))
                .toList();
    }

    private boolean passesWithout(Plan plan, Set<String> devices) {
        Study study = new Study(grid.getState());
        List<List<Reason>> refusals = new ArrayList<>();
        for (ScheduleStep step : plan.steps()) {
            if (!devices.contains(step.device())) {
                Command command = study.resolveCommand(step.device(), step.action(), step.synchronize());
                refusals.add(study.checkCommand(command));
                study.applyCommand(command);
            }
        }
        refusals.removeIf(List::isEmpty);
        return refusals.stream().flatMap(List::stream).allMatch(Reason::allowsOverride)
                && refusals.size() <= plan.overrides().size()
                && countInterruptedLoads(refusals.stream())
                        <= countInterruptedLoads(plan.overrides().stream().map(Plan.RequiredOverride::reasons))
                && target.nodes().stream()
                        .allMatch(node -> study.checkPortableEarth(
                                        grid.getState().getModel().getNodes().requireIndex(node))
                                .isEmpty());
    }

    private static long countInterruptedLoads(Stream<List<Reason>> refusals) {
        return refusals.flatMap(List::stream)
                .filter(reason -> reason.code() == ReasonCode.LOAD_INTERRUPTION)
                .flatMap(reason -> reason.loads().stream())
                .distinct()
                .count();
    }

    /** Returns the ids of those {@code notes} that have one of {@code kinds}. */
    public static Set<String> listIds(List<PlanNote> notes, PlanNote.Kind... kinds) {
        return notes.stream()
                .filter(note -> List.of(kinds).contains(note.kind()))
                .flatMap(note -> note.ids().stream())
                .collect(Collectors.toSet());
    }

    private static Set<String> findDifference(Set<String> first, Set<String> second) {
        return Stream.concat(first.stream(), second.stream())
                .filter(id -> first.contains(id) != second.contains(id))
                .collect(Collectors.toSet());
    }

    /** The model does not mark busbars, so a node counts as one by the number of its switches. */
    private static Stream<String> findBusbars(ModelDefinition model) {
        Map<String, Long> switchCounts = model.switches().stream()
                .flatMap(device -> Stream.of(device.node1(), device.node2()))
                .filter(Objects::nonNull)
                .collect(Collectors.groupingBy(node -> node, TreeMap::new, Collectors.counting()));
        return switchCounts.keySet().stream().filter(node -> switchCounts.get(node) >= MIN_BUSBAR_SWITCH_COUNT);
    }
}
