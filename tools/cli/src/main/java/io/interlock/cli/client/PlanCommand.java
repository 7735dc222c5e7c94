package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.client.Session;
import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.PlanRequest;
import io.interlock.core.api.schedule.Remedy;
import io.interlock.core.api.schedule.RemedyRequest;
import io.interlock.core.api.schedule.Schedule;
import io.interlock.core.api.schedule.SupplyRequest;
import io.interlock.core.model.Action;
import io.interlock.protocol.http.SearchHit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Requests switching plans. */
@AutoService(Subcommand.class)
@Command(
        name = "plan",
        description =
                "Find checked steps: for an outage, to restore supply, to clear a refusal, or to undo a schedule.")
public final class PlanCommand extends ClientCommand {
    private static final String EQUIPMENT = "line|transformer|busbar";

    @Command(name = "isolate", description = "Plan to isolate and earth equipment.")
    int planIsolation(
            @Parameters(paramLabel = EQUIPMENT) PlanRequest.Equipment equipment,
            @Parameters(paramLabel = "ID") String id,
            @Option(
                            names = "--further-out",
                            description = "Isolate beyond switches that are tagged or have an unknown position.")
                    boolean furtherOut) {
        return printPlan(session -> session.createPlan(new PlanRequest(
                PlanRequest.Goal.ISOLATE_AND_EARTH, equipment, getEquipmentId(equipment, id), furtherOut, false)));
    }

    @Command(name = "restore", description = "Plan to return equipment to service.")
    int planRestoration(
            @Parameters(paramLabel = EQUIPMENT) PlanRequest.Equipment equipment,
            @Parameters(paramLabel = "ID") String id,
            @Option(names = "--close-normally-open", description = "Connect the normally open ends too.")
                    boolean closeNormallyOpen) {
        return printPlan(session -> session.createPlan(new PlanRequest(
                PlanRequest.Goal.RESTORE, equipment, getEquipmentId(equipment, id), false, closeNormallyOpen)));
    }

    @Command(
            name = "supply",
            description = "Plan to restore supply to one load, one station or, by default, the whole grid.")
    int planSupply(
            @Option(names = "--load", paramLabel = "ID", description = "Only this load.") @Nullable String load,
            @Option(names = "--station", paramLabel = "ID", description = "Only this station.") @Nullable
                    String station,
            @Option(
                            names = "--max-step-percent",
                            paramLabel = "PERCENT",
                            description = "The share of its island's capacity that one step may pick up. Default: 10.")
                    @Nullable
                    Double maxStepPercent,
            @Option(
                            names = "--max-island-percent",
                            paramLabel = "PERCENT",
                            description = "The share of its capacity up to which an island is loaded. Default: 90.")
                    @Nullable
                    Double maxIslandPercent) {
        return printReply(
                session -> session.createSupplyPlan(new SupplyRequest(
                        names.getOptionalId(SearchHit.Kind.LOAD, load),
                        names.getOptionalId(SearchHit.Kind.STATION, station),
                        maxStepPercent,
                        maxIslandPercent)),
                PlanTexts::formatSupplyPlan);
    }

    @Command(name = "reverse", description = "Plan to undo a schedule or plan, as far as it has run.")
    int planReversal(@Mixin ScheduleFile file) {
        Schedule schedule = file.readSchedule();
        return printPlan(session -> session.reverseSchedule(schedule));
    }

    @Command(name = "clear", description = "Plan the steps that clear the refusal of a command.")
    int planRemedy(
            @Parameters(paramLabel = "open|close") Action action, @Parameters(paramLabel = "DEVICE") String device) {
        return runWithSession(session -> {
            Remedy remedy = session.findRemedy(
                            new RemedyRequest(names.getId(SearchHit.Kind.SWITCH, device), action, false))
                    .join();
            String headline = "%s %s is %s at version %d"
                    .formatted(
                            action,
                            device,
                            remedy.reasons().isEmpty() ? "permitted" : "refused",
                            remedy.networkVersion());
            return printResult(
                    remedy,
                    ignored -> Stream.concat(
                            TextFormats.formatVerdict(headline, remedy.reasons(), List.of()),
                            PlanTexts.formatRemedy(remedy)),
                    remedy.reasons().isEmpty() || remedy.clearsRefusal());
        });
    }

    private String getEquipmentId(PlanRequest.Equipment equipment, String text) {
        return names.getId(SearchHit.Kind.valueOf(equipment.name()), text);
    }

    private int printPlan(Function<Session, CompletableFuture<Plan>> request) {
        return runWithSession(session -> {
            Plan plan = request.apply(session).join();
            return printResult(plan, PlanTexts::formatPlan, plan.feasible());
        });
    }
}
