package io.interlock.faultharness.workload;

import io.interlock.faultharness.cluster.ScadaClient;
import io.interlock.faultharness.grid.Grid;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts each scenario at its own rate, whatever the answers do, up to a limit on its running instances. Without the
 * limits, the retries that accumulate in a long outage saturate the harness itself.
 */
public final class AdversarialWorkload implements AutoCloseable {
    private static final int MAX_RUNNING_COMMANDS = 200;
    private static final int PERMIT_RACES_PER_BURST = 5;

    private final WorkloadContext context;
    private @Nullable ScadaScenario scadaScenario;
    private final PermitScenarios permits;
    private final CircuitScenarios circuits;
    private final ExecutorService scenarios = Executors.newVirtualThreadPerTaskExecutor();
    private final ExecutorService schedulers = Executors.newVirtualThreadPerTaskExecutor();
    private final Set<Targets.Circuit> busyCircuits = ConcurrentHashMap.newKeySet();
    private final Semaphore burstCapacity = new Semaphore(20);
    private volatile int loadFactor = 1;
    private volatile @Nullable RuntimeException failure;

    /**
     * Starts the workload.
     *
     * @param commandRate random commands per second; the other scenarios add about 40 requests per second
     * @param testsExpiry whether permits are held until they expire, for which {@link #close} waits up to 30 s
     */
    public AdversarialWorkload(WorkloadContext context, int commandRate, boolean testsExpiry) {
        this.context = context;
        permits = new PermitScenarios(context);
        circuits = new CircuitScenarios(context);
        Semaphore commandCapacity = new Semaphore(MAX_RUNNING_COMMANDS);
        repeatTask(
                Duration.ofSeconds(1).dividedBy(commandRate),
                () -> startScenarios(loadFactor, commandCapacity, permits::submitRandomCommand));
        repeatScenario(1_000, 5, permits::dispatchAfterSectionChange);
        repeatScenario(20_000, 1, new ModelUpdateScenario(context)::updateModelUnderHold);
        repeatScenario(1_500, 2, new OrderScenario(context, busyCircuits)::runOrder);
        repeatScenario(1_000, testsExpiry ? 40 : 0, permits::dispatchAfterExpiry);
        context.targets().circuits.forEach(circuit -> repeatScenario(1_300, 2, () -> circuits.raceOnCircuit(circuit)));
        context.targets().ties.forEach(tie -> repeatScenario(3_500, 2, () -> circuits.raceOnTie(tie)));
        repeatScenario(3_000, 4, () -> circuits.holdTag("DO_NOT_OPERATE"));
        repeatScenario(5_000, 4, () -> circuits.holdTag("HOLD"));
        repeatScenario(2_000, 4, () -> circuits.holdTag("PORTABLE_EARTH"));
        repeatScenario(700, 8, new OverrideScenario(context)::misuseOverride);
        repeatScenario(2_000, 3, new CouplerScenarios(context)::openCouplerBesideTravelReport);
        repeatScenario(400, 1, context.client()::recordLinkSample);
        repeatScenario(5_000, 1, new InDoubtReleaser(context)::releasePermits);
        repeatScenario(
                100,
                60,
                () -> context.client()
                        .getStatus(context.pickElement(context.client().listReplicas())));
    }

    /** Adds two operators who each earth and restore one half of the uncontended circuits. */
    public void startPlannedOutages() {
        List<Targets.Circuit> all = context.targets().uncontendedCircuits;
        Stream.of(all.subList(0, all.size() / 2), all.subList(all.size() / 2, all.size()))
                .filter(half -> !half.isEmpty())
                .forEach(half -> repeatScenario(200, 1, new OutageScenario(context, half)::runStep));
    }

    /** Adds requests that move nothing: for pairs that conflict, and for a disconnector of each contended station. */
    public void startPermitProbes() {
        Targets targets = context.targets();
        repeatScenario(200, 3, new CouplerScenarios(context)::requestBusTransferAfterCouplerOpening);
        for (String station : targets.getContendedStations()) {
            List<Grid.Point> devices = targets.openDisconnectors.stream()
                    .filter(device -> device.station().equals(station))
                    .toList();
            if (!devices.isEmpty()) {
                repeatScenario(400, 1, () -> permits.holdAndCancelPermits(List.of(context.pickElement(devices))));
            }
        }
    }

    /** Adds operators who switch uncontended lines slowly, beside reported travel and changes at the far end. */
    public void startLineProbes() {
        repeatScenario(200, 8, new LineProbeScenario(context, busyCircuits)::probeLine);
    }

    /** Adds operators who switch through the SCADA proxies, if the cluster has any. */
    public void startScadaCommands(ScadaClient scada) {
        ScadaScenario scenario = new ScadaScenario(context, scada);
        scadaScenario = scenario;
        repeatScenario(100, 100, scenario::operateRandomDevice);
    }

    /** Runs {@code action} between the selects and the executes of some openings by the SCADA, if there is one. */
    public void runBetweenSelectAndExecute(Runnable action) {
        if (scadaScenario == null) {
            action.run();
        } else {
            scadaScenario.runBetweenSelectAndExecute(action);
        }
    }

    /** Adds openings that conflict with a permit at a silent station. At most one station is silent for them. */
    public void startSilentStationConflicts() {
        repeatScenario(200, 1, new CouplerScenarios(context)::openCouplerAtSilentStation);
    }

    /** Multiplies the rate of random commands. */
    public void setLoadFactor(int factor) {
        loadFactor = factor;
    }

    /** Starts conflicting commands and competing dispatches now, so that they are in flight when a fault begins. */
    public void startBurst() {
        context.targets().ties.forEach(tie -> startScenarios(1, burstCapacity, () -> circuits.raceOnTie(tie)));
        startScenarios(PERMIT_RACES_PER_BURST, burstCapacity, permits::raceOnNewPermit);
    }

    /** Returns whether the service issues a permit now. */
    public boolean probeService() {
        return permits.obtainAndCancelPermit();
    }

    private void repeatScenario(long periodMs, int maxRunningCount, Runnable scenario) {
        Semaphore capacity = new Semaphore(maxRunningCount);
        repeatTask(Duration.ofMillis(periodMs), () -> startScenarios(1, capacity, scenario));
    }

    private void repeatTask(Duration period, Runnable task) {
        schedulers.execute(() -> {
            try {
                for (long dueNs = System.nanoTime(); !schedulers.isShutdown(); dueNs += period.toNanos()) {
                    Thread.sleep(Duration.ofNanos(dueNs - System.nanoTime()));
                    task.run();
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }

    private void startScenarios(int count, Semaphore capacity, Runnable scenario) {
        for (int index = 0; index < count && capacity.tryAcquire(); index++) {
            scenarios.execute(() -> {
                try {
                    scenario.run();
                } catch (RuntimeException e) {
                    failure = e;
                } finally {
                    capacity.release();
                }
            });
        }
    }

    /** Waits for the running scenarios, and throws if any scenario has thrown. */
    @Override
    public void close() {
        schedulers.shutdownNow();
        schedulers.close();
        scenarios.close();
        if (failure != null) {
            throw new IllegalStateException("a scenario of the workload failed", failure);
        }
    }
}
