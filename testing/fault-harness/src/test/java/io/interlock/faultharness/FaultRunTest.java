package io.interlock.faultharness;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.faultharness.checker.Promise;
import io.interlock.faultharness.checker.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;

/** Short runs of the whole harness on a small grid. */
class FaultRunTest {
    private static final int MAX_RUN_COUNT = 6;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void serviceKeepsItsPromisesUnderFaults() throws IOException {
        Report report = runCheck(
                "--iec104-percent=50",
                "--dnp3-percent=25",
                "--faults=4",
                "--planned-outages",
                "--kinds=PAUSE_LEADER,PARTITION_MINORITY,LAG_STATIONS,BAD_DISK_SEQUENCE");

        // Recovery and answer times depend on the machine. A cluster that never recovers violates NO_CRASH.
        assertThat(report.getViolatedPromises())
                .as(report.formatText())
                .isSubsetOf(Promise.RECOVERY, Promise.ANSWER_TIME);
        assertThat(report.getCaseCount(Promise.RECOVERY)).isEqualTo(4);
        assertThat(report.getCaseCount(Promise.FRESH_READINGS)).isPositive();
        assertThat(report.getCaseCount(Promise.ORDER_RECORDS)).isPositive();
        assertThat(report.getCaseCount(Promise.TRIP_RECORDS)).isPositive();
    }

    /**
     * These cases need several seconds of fresh link samples, which a short run with faults lacks. So can any run on an
     * overloaded machine: further runs then add cases, and each must be free of violations.
     */
    @Test
    void serviceKeepsThePromisesThatNeedSettledReadings() throws IOException {
        Set<Promise> untestedPromises =
                EnumSet.of(Promise.DISCONNECTOR_IN_TRAVEL, Promise.COMMAND_RECORDS, Promise.OVERRIDABLE_RULES);
        for (int seed = 1; seed <= MAX_RUN_COUNT && !untestedPromises.isEmpty(); seed++) {
            Report report = runCheck(
                    directory.resolve("run" + seed),
                    30,
                    "--iec104-percent=50",
                    "--faults=0",
                    "--line-probes",
                    "--seed=" + seed);

            // Without planned outages, no earthing switch needs to close.
            assertThat(report.getViolatedPromises())
                    .as(report.formatText())
                    .isSubsetOf(Promise.ANSWER_TIME, Promise.PROGRESS);
            untestedPromises.removeIf(promise -> report.getCaseCount(promise) > 0);
        }
        assertThat(untestedPromises).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void checkerCatchesPlantedBug(PlantedBug bug) throws IOException {
        Path patchDirectory = directory.resolve("patch");
        bug.compilePatch(patchDirectory);

        Report report = runCheck(
                "--iec104-percent=0",
                "--faults=2",
                "--permit-probes",
                "--kinds=" + bug.trigger,
                "--patch=" + patchDirectory);

        assertThat(report.getViolatedPromises()).as(report.formatText()).contains(bug.brokenPromise);
    }

    private Report runCheck(String... options) throws IOException {
        return runCheck(directory, 10, options);
    }

    private static Report runCheck(Path runDirectory, int durationSeconds, String... options) throws IOException {
        List<String> arguments = new ArrayList<>(List.of(options));
        arguments.addAll(List.of(
                "--directory=" + runDirectory,
                "--stations=12",
                "--replicas=3",
                "--update-rate=1000",
                "--command-rate=10",
                "--duration=" + durationSeconds,
                "--skip-expiry"));
        FaultCheckCommand command = new FaultCheckCommand();
        new CommandLine(command).parseArgs(arguments.toArray(String[]::new));
        Report report = command.runCheck();
        System.out.println(report.formatText());
        return report;
    }
}
