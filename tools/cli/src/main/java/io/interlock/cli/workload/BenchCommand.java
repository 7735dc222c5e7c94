package io.interlock.cli.workload;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.cli.deployment.LocalClusterMixin;
import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition;
import io.interlock.deployment.LocalCluster;
import io.interlock.deployment.LocalClusterOptions;
import io.interlock.deployment.ProxyNetwork;
import io.interlock.generator.GridGenerator;
import io.interlock.generator.StormEquipment;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.simulator.ControlMessages.Scenario;
import io.interlock.protocol.simulator.ControlMessages.Settings;
import io.interlock.workload.SimulatorClient;
import io.interlock.workload.bench.BenchReport;
import io.interlock.workload.bench.BenchSettings;
import io.interlock.workload.bench.Benchmark;
import io.interlock.workload.bench.ClusterControl;
import io.interlock.workload.bench.ReportFormatter;
import io.interlock.workload.operator.RestorationSettings;
import io.interlock.workload.operator.TrafficSettings;
import io.interlock.workload.operator.WorkloadSettings;
import io.interlock.workload.profile.TimelineFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code interlock bench}. Results of different versions are compared, so the options and their defaults are stable. */
@AutoService(Subcommand.class)
@Command(
        name = "bench",
        description = "Measure a cluster under storm load. Exits with 1 after an accident or a verification mismatch.",
        sortOptions = false)
public final class BenchCommand implements Subcommand {
    private static final String DEFAULT = " Default: ${DEFAULT-VALUE}.";

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            description = "The cluster.json of a running cluster. Default: start one.")
    @Nullable
    Path clusterFile;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Measured time." + DEFAULT)
    int durationSeconds = 60;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Load before it, reported separately." + DEFAULT)
    int warmUpSeconds = 10;

    @Option(
            names = "--ramp-up",
            paramLabel = "SECONDS",
            description = "Time from the start in which request rates rise from zero." + DEFAULT)
    int rampUpSeconds;

    @Option(
            names = "--command-rate",
            paramLabel = "N",
            description = "Commands per second, without dispatches." + DEFAULT)
    int commandRate = WorkloadSettings.STORM.commandRate();

    @Option(names = "--update-rate", paramLabel = "N", description = "Field updates per second." + DEFAULT)
    int updateRate = BenchSettings.STORM_UPDATE_RATE;

    @Option(names = "--operators", paramLabel = "N", description = "Users that send commands." + DEFAULT)
    int operatorCount = WorkloadSettings.STORM.operatorCount();

    @Option(
            names = "--mistakes",
            paramLabel = "PERCENT",
            description = "Commands out of order or for a wrong device." + DEFAULT)
    int mistakePercent = WorkloadSettings.STORM.mistakePercent();

    @Option(
            names = "--dispatch-delay",
            paramLabel = "MS",
            description =
                    "Time from a permit to its dispatch. Default: 250. In a restoration it is the median. Default: 8000.")
    @Nullable
    Integer dispatchDelayMs;

    @Option(names = "--held-permits", paramLabel = "N", description = "Further permits kept outstanding." + DEFAULT)
    int heldPermitCount;

    @Option(names = "--scenario", paramLabel = "NAME", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    List<BenchScenario> scenarios = new ArrayList<>();

    @Mixin
    RestorationMixin restoration = new RestorationMixin();

    @Option(names = "--burst-size", paramLabel = "N", description = "Commands in the one second of a burst." + DEFAULT)
    int burstSize = TrafficSettings.NONE.burstSize();

    @Option(names = "--burst-interval", paramLabel = "SECONDS", description = "Time between bursts." + DEFAULT)
    int burstIntervalSeconds = TrafficSettings.NONE.burstIntervalSeconds();

    @Option(names = "--consoles", paramLabel = "N", description = "Open consoles of that scenario." + DEFAULT)
    int consoleCount = TrafficSettings.NONE.consoleCount();

    @Mixin
    LeaderFaultMixin leaderFaults = new LeaderFaultMixin();

    @Option(
            names = "--seed",
            paramLabel = "S",
            description = "Seed of the grid, the scenarios and the operators." + DEFAULT)
    long seed = WorkloadSettings.STORM.seed();

    @Option(
            names = "--scada-proxy",
            description =
                    "Switch through SCADA proxies, at all stations unless --iec104-stations or --dnp3-stations is given.")
    boolean usesScadaProxy;

    @Option(names = "--json", description = "Print the report as JSON.")
    boolean isJson;

    @Option(
            names = "--timeline",
            paramLabel = "FILE",
            description = "Also write every request, trace and collector pause to this file, as JSON Lines.")
    @Nullable
    Path timelinePath;

    @Option(names = "--stations", paramLabel = "N", description = "Size of the generated grid." + DEFAULT)
    int stationCount = 420;

    @Option(names = "--model", paramLabel = "FILE", description = "A model to use instead of a generated grid.")
    @Nullable
    Path modelFile;

    @Option(
            names = "--directory",
            paramLabel = "DIRECTORY",
            description = "Keeps data and logs. Default: a temporary one.")
    @Nullable
    Path directory;

    @Mixin
    LocalClusterMixin localCluster = new LocalClusterMixin();

    @Spec
    CommandSpec specification;

    /** The scenarios of the simulator, the restoration, and the kinds of {@link TrafficSettings}. */
    enum BenchScenario {
        NORMAL,
        POSITION_CHANGES,
        BLACKOUT,
        ISLANDS,
        DEGRADED,
        RESTORATION,
        RECLOSING,
        MASS_SILENCE,
        LOAD_SHEDDING,
        MIXED_BURST,
        HOT_STATIONS,
        MODEL_UPDATE,
        CONSOLES
    }

    @Override
    public Integer call() throws InterruptedException {
        BenchSettings settings = createSettings();
        rejectCombination("--model", Stream.of("--stations"));
        rejectCombination(
                "--cluster",
                Stream.concat(
                        Stream.of("--stations", "--model", "--directory", "--restart-leader-after"),
                        listOptionNames(new LocalClusterMixin())));
        if (!localCluster.hasSites()
                && settings.leaderFaults().stream()
                        .anyMatch(fault -> fault.kind().needsSites())) {
            throw new InvalidInputException(
                    "--delay-leader-after and --isolate-site-after need --site-round-trip-ms, and no --cluster");
        }
        if (clusterFile != null) {
            return measureCluster(Json.read(clusterFile, ClusterFile.class), Map.of(), null, settings);
        }
        try (ClusterWorkspace workspace = new ClusterWorkspace(directory)) {
            Path model = modelFile != null ? modelFile : workspace.writeModel(generateModel(settings));
            printProgress("Starting a cluster in " + workspace.getClusterDirectory());
            LocalClusterOptions options = localCluster
                    .createOptions(model, workspace.getClusterDirectory())
                    .withScadaProxy(usesScadaProxy);
            if (usesScadaProxy
                    && findMatchedOptions(Stream.of("--iec104-stations", "--dnp3-stations"))
                            .isEmpty()) {
                options.withIec104Stations(Integer.MAX_VALUE);
            }
            LocalCluster cluster = workspace.startCluster(options);
            Map<String, Long> processIds = new LinkedHashMap<>();
            cluster.getProcesses().forEach((name, process) -> processIds.put(name, process.getPid()));
            ProxyNetwork proxies = cluster.getNetwork();
            ClusterControl control = new ClusterControl(
                    cluster::getClusterFile,
                    id -> cluster.getProcess(id).restart(),
                    proxies::isolateSite,
                    proxies::delayProcess,
                    () -> proxies.healLinks(false));
            return measureCluster(cluster.getClusterFile(), processIds, control, settings);
        }
    }

    private ModelDefinition generateModel(BenchSettings settings) {
        ModelDefinition model = GridGenerator.generate(stationCount, seed);
        return settings.restoration() == null ? model : StormEquipment.addToModel(model);
    }

    private BenchSettings createSettings() {
        boolean isRestoration = scenarios.contains(BenchScenario.RESTORATION);
        TrafficSettings traffic = new TrafficSettings(
                selectScenarios(TrafficSettings.Kind.class), burstSize, burstIntervalSeconds, consoleCount);
        requireScenario(isRestoration, "restoration", listOptionNames(new RestorationMixin()));
        requireScenario(
                traffic.hasBursts(), "load_shedding or mixed_burst", Stream.of("--burst-size", "--burst-interval"));
        requireScenario(traffic.hasKind(TrafficSettings.Kind.CONSOLES), "consoles", Stream.of("--consoles"));
        List<Scenario> fieldScenarios = selectScenarios(Scenario.class);
        if (traffic.hasKind(TrafficSettings.Kind.RECLOSING) && !isRestoration && fieldScenarios.isEmpty()) {
            fieldScenarios = List.of(Scenario.NORMAL, Scenario.BLACKOUT, Scenario.ISLANDS);
        }
        int defaultDelayMs =
                isRestoration ? RestorationSettings.MEDIAN_DISPATCH_DELAY_MS : WorkloadSettings.STORM.dispatchDelayMs();
        return new BenchSettings(
                new WorkloadSettings(
                        operatorCount,
                        commandRate,
                        mistakePercent,
                        Objects.requireNonNullElse(dispatchDelayMs, defaultDelayMs),
                        heldPermitCount,
                        rampUpSeconds,
                        seed),
                new Settings(updateRate, null),
                fieldScenarios,
                isRestoration ? restoration.createSettings() : null,
                traffic,
                warmUpSeconds,
                durationSeconds,
                leaderFaults.createFaults(),
                usesScadaProxy);
    }

    /** Returns the constants of {@code type} that {@code --scenario} names, in its order. */
    private <T extends Enum<T>> List<T> selectScenarios(Class<T> type) {
        return scenarios.stream()
                .flatMap(scenario -> Stream.of(type.getEnumConstants())
                        .filter(constant -> constant.name().equals(scenario.name())))
                .toList();
    }

    private void requireScenario(boolean isSelected, String name, Stream<String> dependentOptions) {
        List<String> options = findMatchedOptions(dependentOptions);
        if (!isSelected && !options.isEmpty()) {
            throw new InvalidInputException("--scenario " + name + " is required for " + String.join(", ", options));
        }
    }

    private int measureCluster(
            ClusterFile cluster, Map<String, Long> processIds, @Nullable ClusterControl control, BenchSettings settings)
            throws InterruptedException {
        printProgress("Running for " + warmUpSeconds + " + " + durationSeconds + " s");
        try (InterlockClient client = InterlockClient.connect(cluster);
                SimulatorClient simulator = new SimulatorClient(cluster);
                TimelineFile timeline = timelinePath == null ? null : new TimelineFile(timelinePath)) {
            BenchReport report = new Benchmark(cluster, client, simulator, processIds)
                    .withControl(control)
                    .withTimeline(timeline)
                    .runBenchmark(settings, exchange -> {});
            specification
                    .commandLine()
                    .getOut()
                    .println((isJson ? Json.format(report) : ReportFormatter.formatReport(report)).stripTrailing());
            return report.safety().hasViolation() ? 1 : 0;
        }
    }

    private void rejectCombination(String option, Stream<String> excludedOptions) {
        List<String> conflicts = findMatchedOptions(excludedOptions);
        if (specification.commandLine().getParseResult().hasMatchedOption(option) && !conflicts.isEmpty()) {
            throw new InvalidInputException(option + " cannot be combined with " + String.join(", ", conflicts));
        }
    }

    private List<String> findMatchedOptions(Stream<String> options) {
        return options.filter(specification.commandLine().getParseResult()::hasMatchedOption)
                .toList();
    }

    private static Stream<String> listOptionNames(Object mixin) {
        return CommandSpec.forAnnotatedObject(mixin).optionsMap().keySet().stream();
    }

    private void printProgress(String text) {
        specification.commandLine().getErr().println(text);
    }
}
