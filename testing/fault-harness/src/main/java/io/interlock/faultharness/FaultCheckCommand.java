package io.interlock.faultharness;

import io.interlock.faultharness.checker.RecordChecker;
import io.interlock.faultharness.checker.Report;
import io.interlock.faultharness.cluster.ClusterSettings;
import io.interlock.faultharness.cluster.ProxiedCluster;
import io.interlock.faultharness.cluster.ServiceProcess;
import io.interlock.faultharness.injection.Fault;
import io.interlock.faultharness.injection.FaultSchedule;
import io.interlock.faultharness.recording.RecordDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code scripts/fault-check}. */
@Command(
        name = "fault-check",
        description =
                "Runs a cluster under load and faults, and checks the record against each guarantee. Exits with 1 on a violation.",
        showDefaultValues = true,
        sortOptions = false,
        exitCodeOnExecutionException = 70)
public final class FaultCheckCommand implements Callable<Integer> {
    @Option(names = "--directory", required = true, description = "A new directory for the record and the cluster.")
    Path directory;

    @Option(names = "--seed", description = "Determines the grid and the order of faults.")
    long seed = 1;

    @Option(names = "--faults", description = "The number of faults. Default: 200, or 0 with --cluster.")
    @Nullable
    Integer faultCount;

    @Option(
            names = "--kinds",
            split = ",",
            paramLabel = "KIND",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "Any of ${COMPLETION-CANDIDATES}. Default: all, or the station faults with --cluster.")
    List<Fault> kinds = new ArrayList<>();

    @Option(
            names = "--duration",
            description = "The least duration of the workload in seconds. Faults are spread over it.")
    int durationSeconds = 30;

    @Option(names = "--command-rate", description = "Random commands per second, in addition to the scripted races.")
    int commandRate = 60;

    @Option(names = "--skip-expiry", description = "Hold no permit until it expires, which saves 30 s at the end.")
    boolean skipsExpiry;

    /** Off by default, so that a long run must earth a contended circuit. See journal/test-reliability.md. */
    @Option(
            names = "--planned-outages",
            description =
                    "Also earth and restore uncontended circuits, so that PROGRESS does not depend on chance in a run of under two minutes.")
    boolean hasPlannedOutages;

    /** Off by default, because the probes' permits displace some races. See journal/test-reliability.md. */
    @Option(
            names = "--permit-probes",
            description =
                    "Also request and cancel conflicting permits, and permits at contended stations, so that a run of a few faults has enough cases of conflicts and stale readings.")
    boolean hasPermitProbes;

    @Option(
            names = "--line-probes",
            description =
                    "Also switch lines slowly, beside reported travel and trips, so that a short run has cases of DISCONNECTOR_IN_TRAVEL, COMMAND_RECORDS and REMOTE_SECTION_CHANGE.")
    boolean hasLineProbes;

    /** Off by default, because only a run without trips can blame the service for every accident. See journal/restoration-storm.md. */
    @Option(
            names = "--restoration",
            description = "Also run the restoration scenario of the benchmark, and judge the 250 ms for its answers.")
    boolean hasRestoration;

    @Option(names = "--stations", description = "The size of the generated grid.")
    int stationCount = 420;

    @Option(names = "--model", description = "A model file that replaces the generated grid.")
    @Nullable
    Path modelFile;

    @Option(names = "--replicas", description = "3 or 5.")
    int replicaCount = 5;

    @Option(names = "--log-only-voter", description = "As for up.")
    boolean hasLogOnlyVoter;

    @Option(names = "--iec104-percent", description = "The share of stations that speak IEC 60870-5-104.")
    int iec104Percent = 50;

    @Option(names = "--dnp3-percent", description = "The share of stations that speak DNP3.")
    int dnp3Percent;

    @Option(names = "--proxy-percent", description = "The share of those that a SCADA also switches through a proxy.")
    int proxyPercent = 50;

    @Option(
            names = "--iec104-behavior",
            split = ",",
            description = "The real RTU behaviors that those stations imitate, as for up.")
    List<String> iec104Behaviors = List.of("mixed");

    @Option(names = "--dnp3-behavior", split = ",", description = "The same for the DNP3 stations.")
    List<String> dnp3Behaviors = List.of("mixed");

    @Option(names = "--update-rate", description = "Station updates per second.")
    int updateRate = 150_000;

    @Option(names = "--leader-timeout-ms", description = "Default: as for up.")
    @Nullable
    Integer leaderTimeoutMs;

    @Option(names = "--site-round-trip-ms", description = "As for up, but clients reach every replica without a delay.")
    int siteRoundTripMs;

    @Option(
            names = "--patch",
            description = "A directory of classes that precede those of the service, to plant a bug.")
    @Nullable
    Path patchDirectory;

    @Option(
            names = "--cluster",
            description = "Attach to the running cluster of this cluster.json, on its simulator's host.")
    @Nullable
    Path clusterFile;

    @Option(
            names = "--field-records",
            description =
                    "With --cluster, the directory of the simulator's recordFile (*.jsonl). Default: field, beside cluster.json.")
    @Nullable
    Path fieldDirectory;

    @Option(names = "--check-only", description = "Check the record in --directory again.")
    boolean isCheckOnly;

    @Option(names = "--help", usageHelp = true, description = "Show this help.")
    boolean isHelpRequested;

    @CommandLine.Spec
    CommandLine.Model.CommandSpec specification;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new FaultCheckCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        Report report = runCheck();
        specification.commandLine().getOut().println(report.formatText());
        return report.getViolatedPromises().isEmpty() ? 0 : 1;
    }

    Report runCheck() throws IOException {
        RecordDirectory recordDirectory = new RecordDirectory(directory);
        requireOption(
                Files.exists(recordDirectory.getObservationFile()) == isCheckOnly,
                "--directory " + directory + (isCheckOnly ? " holds no record" : " already holds a record"));
        requireOption(commandRate > 0, "--command-rate is " + commandRate + ", expected at least 1");
        requireOption(
                iec104Percent >= 0 && iec104Percent <= 100,
                "--iec104-percent is " + iec104Percent + ", expected 0 to 100");
        requireOption(
                dnp3Percent >= 0 && iec104Percent + dnp3Percent <= 100,
                "--dnp3-percent is " + dnp3Percent + ", expected 0 to " + (100 - iec104Percent));
        requireOption(
                proxyPercent >= 0 && proxyPercent <= 100, "--proxy-percent is " + proxyPercent + ", expected 0 to 100");
        if (!isCheckOnly) {
            if (clusterFile == null) {
                recordLocalRun();
            } else {
                recordAttachedRun(clusterFile);
            }
        }
        return RecordChecker.checkRecord(recordDirectory);
    }

    private void recordLocalRun() throws IOException {
        RecordedRun run = createRun(List.of(Fault.values()), 200);
        boolean stepsClocks = run.schedule().kinds().contains(Fault.STEP_CLOCKS);
        requireOption(
                !stepsClocks || ServiceProcess.isFaketimeInstalled(),
                "STEP_CLOCKS needs Debian's package libfaketime; install it, or choose other --kinds");
        ClusterSettings settings = new ClusterSettings(
                seed,
                stationCount,
                replicaCount,
                hasLogOnlyVoter,
                iec104Percent,
                dnp3Percent,
                proxyPercent,
                iec104Behaviors,
                dnp3Behaviors,
                updateRate,
                leaderTimeoutMs,
                siteRoundTripMs,
                hasRestoration,
                stepsClocks,
                modelFile,
                patchDirectory);
        try (ProxiedCluster cluster = new ProxiedCluster(directory.resolve("cluster"), settings)) {
            Path file = cluster.startProcesses();
            run.recordRun(file, file.resolveSibling("field"), cluster);
        }
    }

    private void recordAttachedRun(Path file) throws IOException {
        Path records = Objects.requireNonNullElse(fieldDirectory, file.resolveSibling("field"));
        requireOption(Files.isRegularFile(file), "--cluster " + file + " is not a file");
        requireOption(
                Files.isDirectory(records)
                        && !RecordDirectory.listJsonLinesFiles(records).isEmpty(),
                "--field-records " + records + " has no *.jsonl file; set recordFile in the simulator's configuration");
        requireOption(
                Fault.STATION_FAULTS.containsAll(kinds),
                "with --cluster, --kinds must be among " + Fault.STATION_FAULTS);
        createRun(Fault.STATION_FAULTS, 0).recordRun(file, records, null);
    }

    private RecordedRun createRun(List<Fault> defaultKinds, int defaultFaultCount) {
        FaultSchedule schedule = new FaultSchedule(
                kinds.isEmpty() ? defaultKinds : kinds,
                Objects.requireNonNullElse(faultCount, defaultFaultCount),
                Duration.ofSeconds(durationSeconds));
        return new RecordedRun(
                new RecordDirectory(directory),
                seed,
                commandRate,
                !skipsExpiry,
                hasPlannedOutages,
                hasPermitProbes,
                hasLineProbes,
                hasRestoration,
                schedule,
                specification.commandLine().getOut());
    }

    private void requireOption(boolean isValid, String message) {
        if (!isValid) {
            throw new CommandLine.ParameterException(specification.commandLine(), message);
        }
    }
}
