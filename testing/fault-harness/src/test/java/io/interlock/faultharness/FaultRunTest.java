package io.interlock.faultharness;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.faultharness.checker.Promise;
import io.interlock.faultharness.checker.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;

/** Short runs of the whole harness on a small grid. */
class FaultRunTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void serviceKeepsItsPromisesUnderFaults() throws IOException {
        Report report = runCheck(
                "--iec104-percent=50",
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
        List<String> arguments = new ArrayList<>(List.of(options));
        arguments.addAll(List.of(
                "--directory=" + directory,
                "--stations=12",
                "--replicas=3",
                "--update-rate=1000",
                "--command-rate=10",
                "--duration=10",
                "--skip-expiry"));
        FaultCheckCommand command = new FaultCheckCommand();
        new CommandLine(command).parseArgs(arguments.toArray(String[]::new));
        Report report = command.runCheck();
        System.out.println(report.formatText());
        return report;
    }
}
