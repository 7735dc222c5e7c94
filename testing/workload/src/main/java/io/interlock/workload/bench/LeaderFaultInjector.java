package io.interlock.workload.bench;

import static java.util.Objects.requireNonNull;

import io.interlock.client.ClusterFile;
import io.interlock.client.Session;
import io.interlock.core.InvalidInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Injects faults into the leader of a cluster that {@code interlock up} runs on this host. */
final class LeaderFaultInjector {
    private static final int MAX_ATTEMPT_COUNT = 200;
    private static final long RETRY_DELAY_MS = 50;

    private static final int DURATION_SECONDS = 3;
    private static final long LINK_DELAY_MS = 100;

    /** Java cannot send SIGSTOP. The arguments are the number of cycles, the seconds stopped and running, and the process ids. */
    private static final String STOP_SCRIPT = """
            pids=("${@:4}")
            trap 'kill -CONT "${pids[@]}"' EXIT
            for ((cycle = 0; cycle < $1; cycle++)); do
              pid=${pids[cycle % ${#pids[@]}]}
              kill -STOP "$pid"; sleep "$2"; kill -CONT "$pid"; sleep "$3"
            done
            """;

    /** The arguments are the process id and the seconds. */
    private static final String STARVE_SCRIPT = """
            cores=$(taskset --cpu-list --pid "$1") || exit
            cores=${cores##* }
            core=${cores##*[,-]}
            trap 'taskset --all-tasks --cpu-list --pid "$cores" "$1"' EXIT
            for count in 1 2; do
              timeout "$2" taskset --cpu-list "$core" bash -c 'while :; do :; done' &
            done
            taskset --all-tasks --cpu-list --pid "$core" "$1"
            wait
            """;

    private LeaderFaultInjector() {}

    static void requireLocalCluster(ClusterFile cluster) {
        if (!ProcessMonitor.isOnThisHost(cluster) || cluster.replicas().size() < 3) {
            throw new InvalidInputException(
                    "a leader fault needs at least 3 replicas with loopback URLs, found " + cluster.getReplicaUrls());
        }
    }

    static ClusterFile.Replica findLeader(ClusterFile cluster, Session session) throws InterruptedException {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            String leaderId = session.getStatus().join().leaderId();
            for (ClusterFile.Replica replica : cluster.replicas()) {
                if (replica.id().equals(leaderId)
                        && ProcessHandle.of(replica.pid()).isPresent()) {
                    return replica;
                }
            }
            Thread.sleep(RETRY_DELAY_MS);
        }
        throw new InvalidInputException("the leader is none of the processes " + cluster.replicas());
    }

    /** The result completes when the fault has ended. {@code control} is required for a restart, and if {@code kind} needs sites. */
    static CompletableFuture<?> injectFault(
            LeaderFault.Kind kind, ClusterFile.Replica leader, ClusterFile cluster, @Nullable ClusterControl control) {
        return switch (kind) {
            case KILL, RESTART -> {
                ProcessHandle.of(leader.pid()).ifPresent(ProcessHandle::destroyForcibly);
                yield kind == LeaderFault.Kind.KILL
                        ? CompletableFuture.allOf()
                        : scheduleEnd(
                                () -> requireNonNull(control).replicaStarter().accept(leader.id()));
            }
            case PAUSE -> runScript(STOP_SCRIPT, Stream.of(1, 3, 0, leader.pid()));
            case SLOW -> runScript(STOP_SCRIPT, Stream.of(150, 0.027, 0.003, leader.pid()));
            case STARVE -> runScript(STARVE_SCRIPT, Stream.of(leader.pid(), DURATION_SECONDS));
            case STALL ->
                runScript(
                        STOP_SCRIPT,
                        Stream.concat(
                                Stream.of(10, 0.1, 0.4),
                                cluster.replicas().stream()
                                        .sorted(Comparator.comparing(replica -> !replica.equals(leader)))
                                        .map(ClusterFile.Replica::pid)
                                        .filter(pid -> ProcessHandle.of(pid).isPresent())));
            case DELAY -> {
                requireNonNull(control).replicaDelayer().accept(leader.id(), LINK_DELAY_MS);
                yield scheduleEnd(control.linkHealer());
            }
            case ISOLATE -> {
                requireNonNull(control).siteIsolator().accept(leader.id());
                yield scheduleEnd(control.linkHealer());
            }
        };
    }

    private static CompletableFuture<?> scheduleEnd(Runnable remedy) {
        return CompletableFuture.runAsync(
                remedy, CompletableFuture.delayedExecutor(DURATION_SECONDS, TimeUnit.SECONDS));
    }

    private static CompletableFuture<?> runScript(String script, Stream<? extends Number> arguments) {
        List<String> command = Stream.concat(
                        Stream.of("bash", "-c", script, "leader-fault"), arguments.map(Object::toString))
                .toList();
        try {
            return new ProcessBuilder(command)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start()
                    .onExit()
                    .thenAccept(process -> {
                        if (process.exitValue() != 0) {
                            throw new IllegalStateException("the fault's script exited with " + process.exitValue());
                        }
                    });
        } catch (IOException e) {
            throw new UncheckedIOException("cannot start bash to inject a fault", e);
        }
    }
}
