package io.interlock.core.planning.outage;

import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.api.schedule.PlanRequest;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.planning.NoteList;
import io.interlock.core.planning.PlanAssembler;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.PlannedStep;
import io.interlock.core.planning.study.Study;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.prover.topology.TopologyVersion;
import io.interlock.core.state.InterlockState;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Locale;

/** Finds a schedule that takes a line, transformer or busbar out of service or returns it, across all its stations. */
public final class Planner {
    private static final PlanNote FURTHER_OUT = new PlanNote(
            PlanNote.Kind.ALTERNATIVE,
            "The equipment can be isolated further out: request the plan with furtherOut.",
            List.of());

    private final PlanBuilder plan;
    private final PlanAssembler assembler;
    private final OutageEquipment equipment;

    private Planner(InterlockState state, TopologyState topology, int node) {
        plan = new PlanBuilder(state, new Study(state, topology));
        assembler = new PlanAssembler(state, plan);
        equipment = new OutageEquipment(plan.getGraph(), node);
    }

    /** Returns the cheapest plan that it finds, or the obstacle. {@code state} has its values again afterwards. */
    public static Plan createPlan(InterlockState state, PlanRequest request) {
        boolean isIsolation = request.goal() == PlanRequest.Goal.ISOLATE_AND_EARTH;
        if (isIsolation ? request.closeNormallyOpen() : request.furtherOut()) {
            throw RejectedException.createInvalid((isIsolation ? "closeNormallyOpen" : "furtherOut")
                    + " does not apply to the goal " + request.goal());
        }
        int node = findEquipmentNode(state.getModel(), request);
        // A new context would first have to index every permit and contract every station, so the study borrows this
        // one.
        TopologyState topology = state.getTopology();
        TopologyVersion version = topology.publishVersion();
        try {
            Planner planner = new Planner(state.copy(), topology, node);
            return isIsolation
                    ? planner.planIsolation(request.furtherOut())
                    : planner.planRestoration(request.closeNormallyOpen());
        } finally {
            topology.openVersion(version);
        }
    }

    private Plan planIsolation(boolean isFurtherOut) {
        IsolationPlanner isolation = new IsolationPlanner(plan, equipment, isFurtherOut);
        if (isolation.isolateAndEarth()) {
            predictRestoration().forEach(plan::addUndone);
            return assembler.assemblePlan(equipment.getNodes(), isolation::isOwnSwitch);
        }
        PlanBuilder.Obstacle obstacle = plan.getObstacle();
        boolean hasAlternative = !isFurtherOut && new IsolationPlanner(plan, equipment, true).isolateAndEarth();
        return assembler.assembleFailure(obstacle, hasAlternative ? List.of(FURTHER_OUT) : List.of());
    }

    /** Returns a note if a RESTORE plan after the present steps would not lead back to the state before them. */
    private List<PlanNote> predictRestoration() {
        if (plan.getStepCount() == 0) {
            return List.of();
        }
        IntSet changedDevices = plan.runTrial(() -> {
            plan.trySequence(() -> new RestorationPlanner(plan, equipment, false).restoreEquipment());
            return PlannedStep.findChangedDevices(plan.getStepsFrom(0));
        });
        return new NoteList(plan.getModel())
                .addPoints(
                        PlanNote.Kind.NOT_RESTORED,
                        "Return by this plan's reversal. A RESTORE plan would leave in another position than now",
                        changedDevices.intStream())
                .getNotes();
    }

    private Plan planRestoration(boolean closesNormallyOpen) {
        List<PlanNote> tags = equipment
                .getNodes()
                .intStream()
                .boxed()
                .flatMap(node -> plan.getRestrictions().getSectionTags(node).stream())
                .distinct()
                .map(plan.getRestrictions()::createTagNote)
                .toList();
        if (!tags.isEmpty()) {
            return assembler.assembleFailure(
                    new PlanBuilder.Obstacle(
                            tags.getFirst().message(),
                            tags.stream()
                                    .map(tag -> Reason.of(ReasonCode.TAGGED, tag.message()))
                                    .toList()),
                    tags);
        }
        RestorationPlanner restoration = new RestorationPlanner(plan, equipment, closesNormallyOpen);
        return restoration.restoreEquipment()
                ? assembler.assemblePlan(equipment.getNodes(), restoration::isOwnSwitch)
                : assembler.assembleFailure(plan.getObstacle(), List.of());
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
