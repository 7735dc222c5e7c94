package io.interlock.core.schedule;

import io.interlock.core.api.RejectedException;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.state.InterlockState;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Finds a schedule that takes a line, transformer or busbar out of service or returns it, across all its stations. */
public final class Planner {
    private Planner() {}

    /** Returns a plan, with overrides only if it finds none without, or its obstacle. {@code state} is not changed. */
    public static Plan createPlan(InterlockState state, PlanRequest request) {
        int node = findEquipmentNode(state.getModel(), request);
        boolean isBusbar = request.equipment() == PlanRequest.Equipment.BUSBAR;
        PlanBuilder plan = new PlanBuilder(state);
        IntSet equipment = plan.getGraph().collectRegion(IntStream.of(node), device -> false);
        if (request.goal() == PlanRequest.Goal.ISOLATE_AND_EARTH) {
            if (isBusbar) {
                new BusbarPlanner(plan, node).transferCircuits();
            }
            return plan.buildPlan(new IsolationPlanner(plan, equipment).isolateAndEarth());
        }
        RestorationPlanner restoration = new RestorationPlanner(plan, equipment);
        return plan.buildPlan(restoration.removeEarths()
                && (isBusbar ? new BusbarPlanner(plan, node).restoreBusbar(restoration) : restoration.connectEnds()));
    }

    private static int findEquipmentNode(GridModel model, PlanRequest request) {
        int node = switch (request.equipment()) {
            case LINE -> findBranchNode(model, model.getDefinition().lines(), request.id());
            case TRANSFORMER -> findBranchNode(model, model.getDefinition().transformers(), request.id());
            case BUSBAR -> model.getNodes().findIndex(request.id());
        };
        if (node == IdIndex.ABSENT) {
            throw RejectedException.createNotFound(request.equipment().name().toLowerCase(Locale.ROOT), request.id());
        }
        return node;
    }

    private static int findBranchNode(GridModel model, List<ModelDefinition.Branch> branches, String id) {
        return branches.stream()
                .filter(branch -> branch.id().equals(id))
                .mapToInt(branch -> model.getNodes().findIndex(branch.nodes().getFirst()))
                .findFirst()
                .orElse(IdIndex.ABSENT);
    }
}
