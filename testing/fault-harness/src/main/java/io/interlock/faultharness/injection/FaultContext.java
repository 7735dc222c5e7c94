package io.interlock.faultharness.injection;

import static java.util.Objects.requireNonNull;

import io.interlock.faultharness.cluster.ProxiedCluster;
import io.interlock.faultharness.cluster.ServiceProcess;
import io.interlock.faultharness.recording.Timing;
import io.interlock.faultharness.workload.AdversarialWorkload;
import io.interlock.faultharness.workload.Targets;
import io.interlock.faultharness.workload.WorkloadContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a fault acts on. {@code random} serves the faults alone, so that a seed fixes their order. */
public record FaultContext(
        @Nullable ProxiedCluster localCluster, WorkloadContext shared, AdversarialWorkload workload, Random random) {
    public static final Duration READY_TIMEOUT = Duration.ofMinutes(3);

    /** The cluster did not reach a state that it must reach by itself. */
    public static final class ClusterFailureException extends RuntimeException {
        private static final long serialVersionUID = 1;

        ClusterFailureException(String message) {
            super(message);
        }
    }

    ProxiedCluster getCluster() {
        return requireNonNull(localCluster, "an attached run has only station faults");
    }

    ServiceProcess getProcess(String name) {
        return getCluster().getProcess(name);
    }

    List<String> listMembers() {
        return shared.client().listMembers();
    }

    /** Returns the members in random order, but with the leader first. During an election, any member is first. */
    List<String> listLeaderFirst() {
        List<String> members = new ArrayList<>(listMembers());
        Collections.shuffle(members, random);
        String observer = members.stream()
                .filter(shared.client().listReplicas()::contains)
                .findFirst()
                .orElseThrow();
        String leader = shared.client().getStatus(observer).path("leaderId").asText();
        Collections.swap(members, 0, Math.max(0, members.indexOf(leader)));
        return members;
    }

    List<String> selectProcesses(Scope scope) {
        List<String> members = listLeaderFirst();
        return switch (scope) {
            case LEADER -> members.subList(0, 1);
            case FOLLOWER -> members.subList(1, 2);
            case MINORITY -> members.subList(0, members.size() / 2);
            case MAJORITY -> Targets.pickElements(members, members.size() / 2 + 1, random);
            case GATEWAY -> List.of(pickElement(ProxiedCluster.GATEWAYS));
            case GATEWAYS -> ProxiedCluster.GATEWAYS;
            case CLUSTER ->
                Stream.concat(members.stream(), ProxiedCluster.GATEWAYS.stream())
                        .toList();
            case FIELD -> List.of(ProxiedCluster.SIMULATOR);
        };
    }

    <T> T pickElement(List<T> elements) {
        return Targets.pickElement(elements, random);
    }

    /** Waits for a time on either side of the leader timeout, the 2 s reading age or the 4 s delivery limit. */
    void holdFault() {
        Timing.sleepMs(pickElement(List.of(150, 700, 1_800, 2_600, 5_000)));
    }

    /** Starts the processes, and returns when each replica among them has opened its HTTP port. */
    void startProcesses(List<String> names) {
        names.forEach(name -> getProcess(name).start());
        names.stream()
                .filter(listMembers()::contains)
                .forEach(name ->
                        waitUntil(name + " answers", () -> shared.client().isAnswering(name)));
    }

    boolean isReady(String replica) {
        return shared.client().getStatus(replica).path("ready").asBoolean();
    }

    /** Throws {@link ClusterFailureException} after a timeout, or if a process has crashed. */
    void waitUntil(String description, BooleanSupplier condition) {
        Supplier<List<String>> crashedProcesses =
                () -> localCluster == null ? List.of() : localCluster.listCrashedProcesses();
        boolean isReached =
                Timing.waitUntil(READY_TIMEOUT, () -> !crashedProcesses.get().isEmpty() || condition.getAsBoolean());
        if (!crashedProcesses.get().isEmpty()) {
            throw new ClusterFailureException(crashedProcesses.get() + " exited");
        }
        if (!isReached) {
            throw new ClusterFailureException(
                    "timeout of %d s while waiting until %s".formatted(READY_TIMEOUT.toSeconds(), description));
        }
    }
}
