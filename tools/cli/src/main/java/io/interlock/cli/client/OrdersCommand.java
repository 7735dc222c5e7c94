package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.schedule.OrderCheck;
import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.ScheduleReport;
import io.interlock.core.api.schedule.SupplyPlan;
import io.interlock.protocol.codec.Json;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Stores, runs and hands over switching orders. */
@AutoService(Subcommand.class)
@Command(name = "orders", description = "List, store, run and hand over switching orders.")
public final class OrdersCommand extends SteppingCommand {
    private static final String APPROVAL_HELP = "A second operator must approve before the start.";
    private static final String PARTIAL_HELP = "Accept that the operator lacks authority for a later step.";
    private static final Table<SwitchingOrder> ORDERS = new Table<SwitchingOrder>()
            .addColumn("ORDER", SwitchingOrder::id)
            .addColumn("STATE", order -> isStopped(order) ? "STOPPED" : order.state())
            .addColumn("DONE", order -> order.completedStepCount() + "/" + order.stepCount())
            .addColumn("AUTHOR", SwitchingOrder::author)
            .addColumn("APPROVER", SwitchingOrder::approver)
            .addColumn("OPERATOR", SwitchingOrder::operator)
            .addColumn("TITLE", SwitchingOrder::title)
            .addColumn("WAITS FOR", SwitchingOrder::waitsFor);

    @Option(names = "--all", description = "Also list the last 1,000 ended orders.")
    private boolean listsEnded;

    @Override
    public Integer call() {
        return printTable(
                session -> session.getOrders()
                        .listOrders()
                        .thenApply(orders -> orders.stream()
                                .filter(order -> listsEnded || order.state().isActive())
                                .toList()),
                ORDERS);
    }

    @Command(name = "create", description = "Store a schedule as an order: CSV, JSON, or the output of 'plan --json'.")
    int createOrder(
            @Mixin ScheduleFile file,
            @Option(names = "--title", paramLabel = "TEXT", required = true, description = "The purpose of the order.")
                    String title,
            @Option(names = "--require-approval", description = APPROVAL_HELP) boolean requiresApproval) {
        return printRow(
                session -> session.getOrders()
                        .createOrder(title, file.readSchedule().steps(), requiresApproval, List.of()),
                ORDERS);
    }

    @Command(
            name = "create-all",
            description = "Store each order of a supply plan in JSON, with those for which it waits.")
    int createOrders(
            @Parameters(paramLabel = "FILE") Path file,
            @Option(names = "--require-approval", description = APPROVAL_HELP) boolean requiresApproval) {
        SupplyPlan plan = Json.read(file, SupplyPlan.class);
        return runWithSession(session -> {
            Map<Integer, SwitchingOrder> ordersByNumber = new LinkedHashMap<>();
            for (SupplyPlan.PlannedOrder order : plan.orders()) {
                if (!ordersByNumber.keySet().containsAll(order.waitsFor())) {
                    throw new InvalidInputException("%s: order %d waits for %s, which do not all precede it"
                            .formatted(file, order.number(), order.waitsFor()));
                }
                List<String> waitsFor = order.waitsFor().stream()
                        .map(number -> Objects.requireNonNull(ordersByNumber.get(number))
                                .id())
                        .toList();
                ordersByNumber.put(
                        order.number(),
                        session.getOrders()
                                .createOrder(order.title(), order.steps(), requiresApproval, waitsFor)
                                .join());
            }
            return printResult(List.copyOf(ordersByNumber.values()), ORDERS::formatRows, true);
        });
    }

    @Command(name = "show", description = "Print an order with its steps.")
    int showOrder(@Parameters(paramLabel = "ORDER") String orderId) {
        return printReply(session -> session.getOrders().getOrder(orderId), OrdersCommand::formatOrder);
    }

    @Command(name = "check", description = "Check the remaining steps on the present state.")
    int checkOrder(@Parameters(paramLabel = "ORDER") String orderId) {
        return runWithSession(
                session -> printCheck(session.getOrders().checkOrder(orderId).join()));
    }

    @Command(name = "approve", description = "Approve another user's order.")
    int approveOrder(@Parameters(paramLabel = "ORDER") String orderId) {
        return printRow(session -> session.getOrders().approveOrder(orderId), ORDERS);
    }

    @Command(
            name = "run",
            description = "Start or continue an order. All remaining steps are checked again before each one.")
    int runOrder(
            @Parameters(paramLabel = "ORDER") String orderId,
            @Option(names = "--to-step", paramLabel = "N", description = "Stop after this step.") @Nullable
                    Integer lastStep,
            @Option(names = "--partial-authority", description = PARTIAL_HELP) boolean acceptsPartialAuthority,
            @Option(names = "--override-justification", paramLabel = "TEXT", description = OVERRIDE_HELP) @Nullable
                    String justification) {
        return runWithSession(session -> {
            boolean hasWaited = false;
            while (true) {
                OrderCheck check = session.getOrders().checkOrder(orderId).join();
                if (!isRunnable(check.report(), justification)) {
                    waitForDrivesBeforeRun(
                            session,
                            () -> session.getOrders().checkOrder(orderId).join().report());
                    check = session.getOrders().checkOrder(orderId).join();
                }
                if (!isRunnable(check.report(), justification)) {
                    return printCheck(check);
                }
                if (check.order().state() != SwitchingOrder.State.IN_PROGRESS
                        && check.order().state() != SwitchingOrder.State.COMPLETED) {
                    session.getOrders()
                            .startOrder(orderId, acceptsPartialAuthority)
                            .join();
                }
                if (check.report().steps().isEmpty()) {
                    List<String> departures = listInterruptions(check.order());
                    departures.forEach(this::printDiagnostic);
                    return departures.isEmpty() ? ExitCode.OK : EXIT_NEGATIVE_RESULT;
                }
                ScheduleReport.StepResult next = check.report().steps().getFirst();
                if (lastStep != null && next.number() > lastStep) {
                    return ExitCode.OK;
                }
                hasWaited = !hasWaited && check.permit() != null && waitForDrives(session, next.step());
                if (hasWaited) {
                    continue;
                }
                int exitCode = runStep(
                        session,
                        next.number(),
                        next.step(),
                        next.needsOverride() ? justification : null,
                        orderId,
                        check.report().networkVersion());
                if (exitCode != ExitCode.OK) {
                    return exitCode;
                }
            }
        });
    }

    @Command(name = "hand-over", description = "Pass an order in progress to another operator.")
    int handOverOrder(
            @Parameters(paramLabel = "ORDER") String orderId,
            @Parameters(paramLabel = "OPERATOR") String operator,
            @Option(names = "--partial-authority", description = PARTIAL_HELP) boolean acceptsPartialAuthority) {
        return printRow(
                session -> session.getOrders().handOverOrder(orderId, operator, acceptsPartialAuthority), ORDERS);
    }

    @Command(name = "cancel", description = "Cancel an order, and all that wait for it.")
    int cancelOrder(
            @Parameters(paramLabel = "ORDER") String orderId,
            @Option(names = "--reason", paramLabel = "TEXT", description = "Why it is cancelled.") @Nullable
                    String reason) {
        return printRow(
                session -> reason == null
                        ? session.getOrders().cancelOrder(orderId)
                        : session.getOrders().cancelOrder(orderId, reason),
                ORDERS);
    }

    @Command(name = "reject", description = "Cancel another user's order instead of approving it.")
    int rejectOrder(
            @Parameters(paramLabel = "ORDER") String orderId,
            @Option(
                            names = "--reason",
                            paramLabel = "TEXT",
                            required = true,
                            description = "What its author must change.")
                    String reason) {
        return cancelOrder(orderId, reason);
    }

    @Command(name = "resume", description = "Let a stopped order continue. No completed step is repeated.")
    int resumeOrder(
            @Parameters(paramLabel = "ORDER") String orderId,
            @Option(
                            names = "--justification",
                            paramLabel = "TEXT",
                            required = true,
                            description = "Why it may continue.")
                    String justification) {
        return printRow(session -> session.getOrders().resumeOrder(orderId, justification), ORDERS);
    }

    @Command(name = "export", description = "Write an order with its progress as CSV, which 'orders create' reads.")
    int exportOrder(
            @Parameters(paramLabel = "ORDER") String orderId,
            @Option(names = "--output", paramLabel = "FILE", required = true, description = "The file to write.")
                    Path file) {
        return downloadFile(file, (session, output) -> session.getOrders().exportOrder(orderId, output));
    }

    @Command(name = "reverse", description = "Store a new order that undoes an order.")
    int reverseOrder(
            @Parameters(paramLabel = "ORDER") String orderId,
            @Option(names = "--require-approval", description = APPROVAL_HELP) boolean requiresApproval) {
        return runWithSession(session -> {
            Plan plan = session.getOrders().reverseOrder(orderId).join();
            if (plan.steps().isEmpty()) {
                return printResult(plan, PlanTexts::formatPlan, plan.feasible());
            }
            plan.notes().forEach(this::printHint);
            boolean wasApproved = session.getOrders().getOrder(orderId).join().approver() != null;
            SwitchingOrder reversal = session.getOrders()
                    .createOrder("Reversal of " + orderId, plan.steps(), requiresApproval || wasApproved, List.of())
                    .join();
            return printResult(reversal, OrdersCommand::formatOrder, true);
        });
    }

    private int printCheck(OrderCheck check) {
        if (!check.unauthorizedSteps().isEmpty()) {
            printHint("warning: you have no authority for the steps " + check.unauthorizedSteps());
        }
        List<String> obstacles = new ArrayList<>(
                isStopped(check.order())
                        ? List.of("Remove the cause, or use 'orders resume' or 'orders cancel'.")
                        : listInterruptions(check.order()));
        if (check.approvalDefect() != null) {
            obstacles.add(check.approvalDefect());
        }
        return printResult(
                check,
                ignored -> Stream.of(
                                formatReport(check.report(), 0),
                                check.sideEffects().stream().map(note -> "Side effect: " + note.message()),
                                obstacles.stream())
                        .flatMap(lines -> lines),
                check.report().safe() && obstacles.isEmpty());
    }

    private static boolean isStopped(SwitchingOrder order) {
        return order.state().isActive() && order.stopReason() != null;
    }

    private static List<String> listInterruptions(SwitchingOrder order) {
        return IntStream.range(0, order.steps().size())
                .filter(index -> order.steps().get(index).hasUnresolvedInterruption())
                .mapToObj(index -> "Step " + (index + 1) + ": "
                        + formatInterruption(order.steps().get(index).interruption()))
                .toList();
    }

    private static Stream<String> formatOrder(SwitchingOrder order) {
        List<OrderStep> steps = order.steps();
        Table<Integer> table = new Table<Integer>()
                .addColumn("STEP", index -> index + 1)
                .addColumn(
                        "ACTION",
                        index -> steps.get(index).synchronize()
                                ? "SYNCHRONIZE"
                                : steps.get(index).action())
                .addColumn("DEVICE", index -> steps.get(index).device())
                .addColumn("DONE", index -> formatCompletion(steps.get(index).completion()))
                .addColumn("NOTE", index -> steps.get(index).note())
                .addColumn(
                        "INTERRUPTION",
                        index -> formatInterruption(steps.get(index).interruption()));
        return Stream.of(
                        ORDERS.formatRows(List.of(order)),
                        Stream.ofNullable(order.stopReason()),
                        Stream.of(""),
                        table.formatRows(
                                IntStream.range(0, steps.size()).boxed().toList()))
                .flatMap(lines -> lines);
    }

    private static String formatCompletion(OrderStep.@Nullable Completion completion) {
        if (completion == null || !completion.moved()) {
            return completion == null ? "" : "already in position";
        }
        return Instant.ofEpochMilli(completion.wallTimeMs())
                + (completion.user() == null ? " without a permit" : " by " + completion.user())
                + (completion.outOfTurn() ? ", out of turn" : "");
    }

    private static String formatInterruption(OrderStep.@Nullable Interruption interruption) {
        return interruption == null
                ? ""
                : "%s (%s%s)"
                        .formatted(
                                interruption.message(),
                                Instant.ofEpochMilli(interruption.wallTimeMs()),
                                interruption.resolvedBy() == null ? "" : ", resolved by " + interruption.resolvedBy());
    }
}
