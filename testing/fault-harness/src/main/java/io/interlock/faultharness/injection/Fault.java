package io.interlock.faultharness.injection;

import io.interlock.faultharness.recording.Timing;
import io.interlock.faultharness.workload.WorkloadContext;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** A kind of fault. */
@SuppressWarnings("ImmutableEnumChecker") // The injectors have no state.
public enum Fault {
    KILL_LEADER(context -> new ProcessFaults(context).killProcesses(Scope.LEADER)),
    KILL_FOLLOWER(context -> new ProcessFaults(context).killProcesses(Scope.FOLLOWER)),
    KILL_MINORITY(context -> new ProcessFaults(context).killProcesses(Scope.MINORITY)),
    KILL_MAJORITY(context -> new ProcessFaults(context).killProcesses(Scope.MAJORITY)),
    KILL_GATEWAY(context -> new ProcessFaults(context).killProcesses(Scope.GATEWAY)),
    KILL_CLUSTER(context -> new ProcessFaults(context).killProcesses(Scope.CLUSTER)),
    PAUSE_LEADER(context -> new ProcessFaults(context).pauseProcesses(Scope.LEADER)),
    PAUSE_FOLLOWER(context -> new ProcessFaults(context).pauseProcesses(Scope.FOLLOWER)),
    PAUSE_MAJORITY(context -> new ProcessFaults(context).pauseProcesses(Scope.MAJORITY)),
    PAUSE_GATEWAY(context -> new ProcessFaults(context).pauseProcesses(Scope.GATEWAY)),
    PAUSE_GATEWAYS(context -> new ProcessFaults(context).pauseProcesses(Scope.GATEWAYS)),
    PAUSE_FIELD(context -> new ProcessFaults(context).pauseProcesses(Scope.FIELD)),
    RESTART_LEADER(context -> new ProcessFaults(context).restartLeader()),
    REPLACE_REPLICA(context -> new ProcessFaults(context).replaceReplica()),
    STEP_CLOCKS(context -> new ProcessFaults(context).stepClocks()),
    ISOLATE_LEADER(context -> new NetworkFaults(context).isolateProcesses(Scope.LEADER)),
    ISOLATE_GATEWAY(context -> new NetworkFaults(context).isolateProcesses(Scope.GATEWAY)),
    ISOLATE_ALL(context -> new NetworkFaults(context).isolateProcesses(Scope.CLUSTER)),
    PARTITION_MINORITY(context -> new NetworkFaults(context).partitionMinority()),
    PARTITION_ONE_LINK(context -> new NetworkFaults(context).partitionOneLink()),
    ONE_WAY_LEADER(context -> new NetworkFaults(context).blockOneDirection(Scope.LEADER)),
    ONE_WAY_FOLLOWER(context -> new NetworkFaults(context).blockOneDirection(Scope.FOLLOWER)),
    HOLD_DISPATCHES(context -> new NetworkFaults(context).holdDispatches()),
    DELAY_TELEMETRY(context -> new NetworkFaults(context).delayTelemetry()),
    EMPTY_DISK(context -> new DiskFaults(context).eraseDisk()),
    ROLLED_BACK_DISK(context -> new DiskFaults(context).rollBackDisk()),
    CORRUPT_LOG(context -> new DiskFaults(context).corruptStore("log")),
    CORRUPT_ARCHIVE(context -> new DiskFaults(context).corruptStore("archive")),
    BAD_DISK_SEQUENCE(context -> new DiskFaults(context).runBadDiskSequence()),
    LAG_STATIONS(context -> new FieldFaults(context).delayStations(false)),
    SILENCE_STATIONS(context -> new FieldFaults(context).delayStations(true)),
    RESTART_STATIONS(context -> new FieldFaults(context).restartStations()),
    DROP_STATION_LINKS(context -> new FieldFaults(context).dropLinks()),
    COMBINED(Fault::injectCombination),
    OVERLOAD(context -> new FieldFaults(context).overloadCluster()),
    DELAY_SCADA_EXECUTES(context -> new NetworkFaults(context).delayScadaExecutes()),
    ISOLATE_SITE(context -> new NetworkFaults(context).isolateSite()),
    LOSE_PACKETS(context -> new NetworkFaults(context).losePackets()),
    DELAY_LEADER(context -> new NetworkFaults(context).delayLeader()),
    STALL_REPLICAS(context -> new ProcessFaults(context).stallReplicas()),
    KILL_SUCCESSOR(context -> new ProcessFaults(context).killSuccessiveLeaders()),
    LOSE_SITE(context -> new ProcessFaults(context).loseSite());

    /** The faults that need only the simulator's control API. */
    public static final List<Fault> STATION_FAULTS =
            List.of(LAG_STATIONS, SILENCE_STATIONS, RESTART_STATIONS, DROP_STATION_LINKS);

    /** The faults that wait for a replica to start, which takes several times as long as any other fault. */
    static final Set<Fault> RESTARTING_FAULTS = Set.of(
            KILL_LEADER,
            KILL_FOLLOWER,
            KILL_MINORITY,
            KILL_MAJORITY,
            KILL_CLUSTER,
            RESTART_LEADER,
            REPLACE_REPLICA,
            EMPTY_DISK,
            ROLLED_BACK_DISK,
            CORRUPT_LOG,
            CORRUPT_ARCHIVE,
            BAD_DISK_SEQUENCE,
            KILL_SUCCESSOR,
            LOSE_SITE);

    /** The partitions among replicas, the losses of a majority, and overload: the faults that may delay an answer. */
    static final Set<Fault> DELAYING_FAULTS = Set.of(
            KILL_MAJORITY,
            KILL_CLUSTER,
            PAUSE_MAJORITY,
            ISOLATE_LEADER,
            ISOLATE_ALL,
            ISOLATE_SITE,
            DELAY_LEADER,
            PARTITION_MINORITY,
            PARTITION_ONE_LINK,
            ONE_WAY_LEADER,
            ONE_WAY_FOLLOWER,
            BAD_DISK_SEQUENCE,
            LOSE_SITE,
            COMBINED,
            OVERLOAD);

    private final Function<FaultContext, String> injector;

    Fault(Function<FaultContext, String> injector) {
        this.injector = injector;
    }

    /** Injects the fault, heals it, and returns what it hit. */
    String injectAndHeal(FaultContext context) {
        return injector.apply(context);
    }

    /** Overlaps a fault of some stations, one of a gateway and one of the leader. */
    private static String injectCombination(FaultContext context) {
        List<Fault> faults = List.of(
                context.pickElement(STATION_FAULTS),
                context.pickElement(List.of(KILL_GATEWAY, PAUSE_GATEWAY)),
                context.pickElement(List.of(KILL_LEADER, PAUSE_LEADER, PARTITION_MINORITY)));
        WorkloadContext.runConcurrently(faults, fault -> {
            Timing.sleepMs(context.random().nextInt(1_000));
            fault.injectAndHeal(context);
        });
        return faults.toString();
    }
}
