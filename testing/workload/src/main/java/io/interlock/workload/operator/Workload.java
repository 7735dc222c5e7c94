package io.interlock.workload.operator;

import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.core.api.Request;
import io.interlock.core.model.ModelDefinition;
import io.interlock.workload.SimulatorClient;
import io.interlock.workload.operator.TimedExchange.Purpose;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the operators, the requests for held permits, and empty log entries as the latency baseline. */
public final class Workload implements AutoCloseable {
    /** Up to this rate there are as many empty entries as commands, so that their percentiles are equally precise. */
    private static final int MAX_EMPTY_ENTRY_RATE = 100;

    /** A client has one I/O thread, which would otherwise saturate before the cluster does. */
    private static final int COMMAND_RATE_PER_CLIENT = 2_500;

    private final List<InterlockClient> clients = new ArrayList<>();
    private final OperatorContext context;
    private final ClusterFile cluster;
    private final SimulatorClient simulator;
    private final ModelDefinition model;
    private final Consumer<TimedExchange> exchangeListener;
    private final @Nullable Restoration restoration;
    private final @Nullable ScadaChannel scada;

    /** An automaton has its own connections. */
    private @Nullable InterlockClient burstClient;

    /** Creates the workload of routine switching. */
    public Workload(
            WorkloadSettings settings,
            ClusterFile cluster,
            InterlockClient client,
            SimulatorClient simulator,
            Consumer<TimedExchange> exchangeListener) {
        this(settings, null, false, cluster, client, simulator, exchangeListener);
    }

    /**
     * Plans work from the true state of the field. With {@code restorationSettings}, it then applies the damage of a
     * storm. {@code exchangeListener} runs on the workload's only thread.
     */
    public Workload(
            WorkloadSettings settings,
            @Nullable RestorationSettings restorationSettings,
            boolean usesScadaProxy,
            ClusterFile cluster,
            InterlockClient client,
            SimulatorClient simulator,
            Consumer<TimedExchange> exchangeListener) {
        this.exchangeListener = exchangeListener;
        this.cluster = cluster;
        this.simulator = simulator;
        // Fails now if the cluster lacks one of the users.
        IntStream.range(0, settings.operatorCount())
                .mapToObj(OperatorContext::getOperatorName)
                .forEach(cluster::getToken);
        SplittableRandom random = new SplittableRandom(settings.seed());
        model = simulator.getModel();
        Set<String> closedDevices = new HashSet<>(simulator.getTrueState().closedDevices());
        WorkPlanner planner = new WorkPlanner(model, closedDevices, random.split());
        clients.add(client);
        while (clients.size() * COMMAND_RATE_PER_CLIENT < settings.commandRate()) {
            clients.add(InterlockClient.connect(cluster));
        }
        scada = usesScadaProxy ? new ScadaChannel(cluster, client, model) : null;
        RequestScheduler scheduler = new RequestScheduler(
                user -> selectClient(user).openSession(cluster.getToken(user)), scada, this::recordExchange);
        context = new OperatorContext(settings, scheduler, planner, random);
        restoration = restorationSettings == null
                ? null
                : new Restoration(context, restorationSettings, simulator, new FieldView(model, closedDevices));
    }

    public ModelDefinition getModel() {
        return model;
    }

    /** Call it at most once, before {@link #start}. */
    public HardTraffic prepareTraffic(TrafficSettings settings) {
        if (settings.hasBursts()) {
            burstClient = InterlockClient.connect(cluster);
        }
        return new HardTraffic(
                context, settings, simulator, model, station -> restoration != null && restoration.isSilent(station));
    }

    public void start() {
        context.scheduler().scheduleAfter(0, this::scheduleWork);
    }

    /** Stops sending and waits for every pending answer. Unfinished jobs stay as they are, and permits expire. */
    @Override
    public void close() {
        try {
            context.scheduler().stop();
        } finally {
            // The first client belongs to the caller.
            clients.stream().skip(1).forEach(InterlockClient::close);
            if (burstClient != null) {
                burstClient.close();
            }
            if (scada != null) {
                scada.close();
            }
        }
    }

    private InterlockClient selectClient(String user) {
        return burstClient != null && user.equals(Bursts.ACCOUNT)
                ? burstClient
                : clients.get(Math.floorMod(user.hashCode(), clients.size()));
    }

    private void scheduleWork() {
        WorkloadSettings settings = context.settings();
        if (restoration == null) {
            new Operators(context, new RoutineBehavior(context.planner(), settings.dispatchDelayMs()))
                    .scheduleCommands(settings.commandRate());
        } else {
            restoration.scheduleWork();
        }
        context.scheduleArrivals(Math.min(settings.commandRate(), MAX_EMPTY_ENTRY_RATE), this::commitEmptyEntry);
        new HeldPermits(context, settings.heldPermitCount(), () -> 0, context.planner()::reserveSequenceAtAnyStation)
                .scheduleRequests();
    }

    private void commitEmptyEntry(long scheduledTimeNs) {
        context.scheduler()
                .sendRequest(
                        Purpose.EMPTY_ENTRY,
                        context.drawOperator(),
                        new Request.NoOperation(context.scheduler().createRequestId()),
                        scheduledTimeNs,
                        unused -> {});
    }

    private void recordExchange(TimedExchange exchange) {
        exchangeListener.accept(exchange);
        if (restoration != null) {
            restoration.recordExchange(exchange);
        }
    }
}
