package io.interlock.cli.workload;

import io.interlock.workload.bench.LeaderFault;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The faults of {@code bench}. */
final class LeaderFaultMixin {
    @Option(
            names = "--kill-leader-after",
            paramLabel = "SECONDS",
            split = ",",
            description = "Measured times at which the leader gets SIGKILL. Faults need a cluster on this host.")
    List<Integer> killSeconds = new ArrayList<>();

    @Option(
            names = "--restart-leader-after",
            paramLabel = "SECONDS",
            split = ",",
            description = "Measured times at which the leader gets SIGKILL, and starts again 3 s later.")
    List<Integer> restartSeconds = new ArrayList<>();

    @Option(
            names = "--pause-leader-after",
            paramLabel = "SECONDS",
            split = ",",
            description = "Measured times at which the leader stops for 3 s.")
    List<Integer> pauseSeconds = new ArrayList<>();

    @Option(
            names = "--slow-leader-after",
            paramLabel = "SECONDS",
            split = ",",
            description = "Measured times from which the leader runs for only 3 ms in every 30, for 4.5 s.")
    List<Integer> slowSeconds = new ArrayList<>();

    @Option(
            names = "--starve-leader-after",
            paramLabel = "SECONDS",
            split = ",",
            description = "Measured times from which the leader shares one core with two busy processes, for 3 s.")
    List<Integer> starveSeconds = new ArrayList<>();

    @Option(
            names = "--stall-replicas-after",
            paramLabel = "SECONDS",
            split = ",",
            description = "Measured times from which the replicas stop for 100 ms in turn, ten times within 5 s.")
    List<Integer> stallSeconds = new ArrayList<>();

    @Option(
            names = "--delay-leader-after",
            paramLabel = "SECONDS",
            split = ",",
            description = "Measured times from which the leader's links take 100 ms longer each way, for 3 s.")
    List<Integer> delaySeconds = new ArrayList<>();

    @Option(
            names = "--isolate-site-after",
            paramLabel = "SECONDS",
            split = ",",
            description = "Measured times at which the leader's site is cut off for 3 s.")
    List<Integer> isolateSeconds = new ArrayList<>();

    List<LeaderFault> createFaults() {
        return Stream.of(LeaderFault.Kind.values())
                .flatMap(kind -> getSeconds(kind).stream().map(second -> new LeaderFault(kind, second)))
                .toList();
    }

    private List<Integer> getSeconds(LeaderFault.Kind kind) {
        return switch (kind) {
            case KILL -> killSeconds;
            case RESTART -> restartSeconds;
            case PAUSE -> pauseSeconds;
            case SLOW -> slowSeconds;
            case STARVE -> starveSeconds;
            case STALL -> stallSeconds;
            case DELAY -> delaySeconds;
            case ISOLATE -> isolateSeconds;
        };
    }
}
