package io.interlock.workload.operator;

import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Request;
import io.interlock.workload.SimulatorClient;
import io.interlock.workload.operator.Exchange.Purpose;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Runs the operators, the requests for held permits, and a few empty log entries as the latency baseline. */
public final class Workload implements AutoCloseable {
    private static final int EMPTY_ENTRY_RATE = 10;
    /** Held permits are requested at a rate that would reach their number in this time without refusals. */
    private static final double HELD_PERMIT_RAMP_SECONDS = 10;

    /** A client has one I/O thread, which would otherwise saturate before the cluster does. */
    private static final int COMMAND_RATE_PER_CLIENT = 2_500;

    private final List<InterlockClient> clients = new ArrayList<>();
    private final WorkloadSettings settings;
    private final SplittableRandom random;
    private final RequestScheduler scheduler;
    private final WorkPlanner planner;
    private final Operators operators;
    private int heldPermitCount;

    /** Plans work from the true state of the field. {@code exchangeListener} runs on the workload's only thread. */
    public Workload(
            WorkloadSettings settings,
            ClusterFile cluster,
            InterlockClient client,
            SimulatorClient simulator,
            Consumer<Exchange> exchangeListener) {
        this.settings = settings;
        // Fails now if the cluster lacks one of the users.
        IntStream.range(0, settings.operatorCount())
                .mapToObj(Operators::getOperatorName)
                .forEach(cluster::getToken);
        random = new SplittableRandom(settings.seed());
        planner = new WorkPlanner(
                simulator.getModel(), new HashSet<>(simulator.getTrueState().closedDevices()), random.split());
        clients.add(client);
        while (clients.size() * COMMAND_RATE_PER_CLIENT < settings.commandRate()) {
            clients.add(InterlockClient.connect(cluster));
        }
        scheduler = new RequestScheduler(
                user -> clients.get(Math.floorMod(user.hashCode(), clients.size()))
                        .openSession(cluster.getToken(user)),
                exchangeListener);
        operators = new Operators(settings, scheduler, planner, random.split());
    }

    public void start() {
        long nowNs = System.nanoTime();
        scheduleRampedArrivals(nowNs, settings.commandRate(), operators::sendNextCommand);
        scheduler.scheduleArrivals(nowNs, EMPTY_ENTRY_RATE, random.split(), this::commitEmptyEntry);
        if (settings.heldPermitCount() > 0) {
            double rate = Math.max(1, settings.heldPermitCount() / HELD_PERMIT_RAMP_SECONDS);
            scheduleRampedArrivals(nowNs, rate, this::requestHeldPermit);
        }
    }

    /** Stops sending and waits for every pending answer. Unfinished jobs stay as they are, and permits expire. */
    @Override
    public void close() {
        try {
            scheduler.stop();
        } finally {
            // The first client belongs to the caller.
            clients.stream().skip(1).forEach(InterlockClient::close);
        }
    }

    /** Thins a Poisson process during the ramp-up. */
    private void scheduleRampedArrivals(long startTimeNs, double ratePerSecond, LongConsumer action) {
        long rampUpNs = TimeUnit.SECONDS.toNanos(settings.rampUpSeconds());
        SplittableRandom arrivalRandom = random.split();
        scheduler.scheduleArrivals(startTimeNs, ratePerSecond, arrivalRandom, timeNs -> {
            if (rampUpNs == 0 || arrivalRandom.nextLong(rampUpNs) < timeNs - startTimeNs) {
                action.accept(timeNs);
            }
        });
    }

    private void commitEmptyEntry(long scheduledTimeNs) {
        scheduler.sendRequest(
                Purpose.EMPTY_ENTRY,
                operators.drawOperator(),
                new Request.NoOperation(null),
                scheduledTimeNs,
                unused -> {});
    }

    private void requestHeldPermit(long scheduledTimeNs) {
        Procedure procedure =
                heldPermitCount < settings.heldPermitCount() ? planner.reserveSequenceAtAnyStation() : null;
        if (procedure == null) {
            return;
        }
        heldPermitCount++;
        Request command = scheduler.createCommand(procedure.steps().getFirst(), false);
        scheduler.sendRequest(Purpose.HELD_PERMIT, operators.drawOperator(), command, scheduledTimeNs, exchange -> {
            long holdTimeMs = Operators.findIssuedPermitId(exchange) == null ? 0 : Permit.LIFETIME_MS;
            scheduler.scheduleAfter(holdTimeMs, () -> {
                heldPermitCount--;
                planner.releaseProcedure(procedure);
            });
        });
    }
}
