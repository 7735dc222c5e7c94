package io.interlock.core.planning;

import static io.interlock.core.model.Position.CLOSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Risk;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.schedule.Schedule;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.api.schedule.SupplyRequest;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.planning.supply.SupplyPlanner;
import io.interlock.core.planning.testing.RestorableLoadSearch;
import io.interlock.core.planning.testing.SimulatedGrid;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RisksTest {
    /** Two parallel lines lead from the source to station B, whose only transformer supplies D. */
    @Test
    void namesALoadThatLosesOneOfTwoLinesAlthoughItHasOneTransformer() {
        SimulatedGrid grid = new SimulatedGrid(new TestNetworkBuilder()
                .addSource("G", "a")
                .addBreaker("A1", "a", "a1", CLOSED)
                .addBreaker("A2", "a", "a2", CLOSED)
                .selectStation("B")
                .addBreaker("B1", "b1", "b", CLOSED)
                .addBreaker("B2", "b2", "b", CLOSED)
                .addLine("L1", "a1", "b1")
                .addLine("L2", "a2", "b2")
                .addBreaker("B3", "b", "b3", CLOSED)
                .addTransformer("T", "b3", "d")
                .addLoad("D", "d")
                .buildDefinition());
        List<Risk> expected = List.of(new Risk(
                Risk.Kind.SINGLE_FEED,
                "Loads left on a single feed, which a trip of line L2 would cut off: D.",
                "L2",
                List.of("D"),
                null,
                null));
        assertThat(previewOpening(grid, "A1")).isEqualTo(expected);
        assertThat(checkSteps(grid, createStep("A1", Action.OPEN), createStep("B1", Action.OPEN)))
                .isEqualTo(expected);
        assertThat(checkSteps(grid, createStep("A1", Action.OPEN), createStep("A1", Action.CLOSE)))
                .isEmpty();

        grid.tripBreakers("A1", "B1", "A2");
        grid.releaseSwitches(List.of("A2"));
        assertThat(SupplyPlanner.createPlan(grid.getState(), new SupplyRequest(null, null))
                        .risks())
                .isEqualTo(expected);
    }

    /** The reference removes each branch in turn, and floods the whole grid. */
    @Test
    void agreesWithTheRemovalOfEachBranch() {
        SimulatedGrid grid = SimulatedGrid.generateGrid(20, 3);
        ModelDefinition model = grid.getDefinition();
        List<String> breakers = model.switches().stream()
                .filter(device -> device.kind() == SwitchKind.BREAKER && device.normalPosition() == CLOSED)
                .map(ModelDefinition.Switch::id)
                .collect(Collectors.toList());
        Collections.shuffle(breakers, new Random(1));
        Set<String> opened = new HashSet<>();
        Map<String, Set<String>> before = findCriticalBranches(model, opened);
        int riskCount = 0;
        for (String breaker : breakers.subList(0, 90)) {
            List<Risk> risks = previewOpening(grid, breaker);
            grid.tripBreakers(breaker);
            opened.add(breaker);
            Map<String, Set<String>> earlier = before;
            Map<String, Set<String>> after = findCriticalBranches(model, opened);
            assertThat(risks)
                    .flatExtracting(Risk::loads)
                    .as(breaker)
                    .containsExactlyInAnyOrderElementsOf(after.keySet().stream()
                            .filter(load -> !earlier.get(load).containsAll(after.get(load)))
                            .toList());
            risks.forEach(risk -> risk.loads().forEach(load -> {
                assertThat(after.get(load)).contains(risk.trippedBranch());
                assertThat(earlier.get(load)).doesNotContain(risk.trippedBranch());
            }));
            riskCount += risks.size();
            before = after;
        }
        assertThat(riskCount).isGreaterThan(10);
    }

    /** Returns the branches on which each supplied load depends. */
    private static Map<String, Set<String>> findCriticalBranches(ModelDefinition model, Set<String> opened) {
        Map<String, Set<String>> branchesByLoad = new HashMap<>();
        findSuppliedLoads(model, opened, "").forEach(load -> branchesByLoad.put(load, new HashSet<>()));
        Stream.concat(model.lines().stream(), model.transformers().stream()).forEach(branch -> {
            Set<String> supplied = findSuppliedLoads(model, opened, branch.id());
            branchesByLoad.forEach((load, branches) -> {
                if (!supplied.contains(load)) {
                    branches.add(branch.id());
                }
            });
        });
        return branchesByLoad;
    }

    private static Set<String> findSuppliedLoads(ModelDefinition model, Set<String> opened, String trippedBranch) {
        Set<String> nodes = RestorableLoadSearch.floodNodes(
                model.sources().stream()
                        .filter(source -> !source.gridFollowing())
                        .map(ModelDefinition.Source::node),
                RestorableLoadSearch.listNeighbors(
                        model,
                        branch -> !branch.id().equals(trippedBranch),
                        device -> device.normalPosition() == CLOSED && !opened.contains(device.id())),
                Set.of());
        return model.loads().stream()
                .filter(load -> !load.shunt() && nodes.contains(load.node()))
                .map(ModelDefinition.Load::id)
                .collect(Collectors.toSet());
    }

    private static List<Risk> previewOpening(SimulatedGrid grid, String device) {
        return Risks.previewCommand(grid.getState(), new WhatIfRequest(device, Action.OPEN, false, null, false))
                .risks();
    }

    private static List<Risk> checkSteps(SimulatedGrid grid, ScheduleStep... steps) {
        return ScheduleChecker.checkSchedule(grid.getState(), new Schedule(List.of(steps)))
                .risks();
    }

    private static ScheduleStep createStep(String device, Action action) {
        return new ScheduleStep(device, action, false, null);
    }
}
