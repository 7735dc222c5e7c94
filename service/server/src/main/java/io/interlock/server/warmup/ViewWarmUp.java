package io.interlock.server.warmup;

import io.interlock.console.diagram.StationLayout;
import io.interlock.console.view.GridView;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.planning.outage.Planner;
import io.interlock.core.schedule.Plan;
import io.interlock.core.schedule.PlanRequest;
import io.interlock.core.schedule.ScheduleChecker;
import io.interlock.core.state.InterlockState;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.codec.ScheduleFiles;

/** Loads and compiles the code of diagrams, plans and schedules, so that their first user does not pay for it. */
final class ViewWarmUp {
    private ViewWarmUp() {}

    /** Encodes each view of the small grid in {@code state}, and discards it. */
    static void exerciseViews(InterlockState state) {
        GridModel model = state.getModel();
        GridView view = new GridView(state);
        Json.write(view.getOverview(null));
        for (int station = 0; station < model.getStations().size(); station++) {
            Json.write(StationLayout.drawStation(model, "", station));
            Json.write(view.getStation(model.getStations().getId(station)));
        }
        for (ModelDefinition.Branch line : model.getDefinition().lines()) {
            Plan plan = Planner.createPlan(
                    state, new PlanRequest(PlanRequest.Goal.ISOLATE_AND_EARTH, PlanRequest.Equipment.LINE, line.id()));
            if (!plan.steps().isEmpty()) {
                Json.write(ScheduleChecker.checkSchedule(state, ScheduleFiles.parseSchedule(Json.write(plan))));
            }
        }
    }
}
