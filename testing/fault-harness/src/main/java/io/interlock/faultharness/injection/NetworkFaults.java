package io.interlock.faultharness.injection;

import io.interlock.faultharness.cluster.ProxiedCluster;
import io.interlock.faultharness.recording.RecordedObservation;
import io.interlock.faultharness.recording.Timing;
import java.util.List;

/** Partitions and delays between replicas and gateways. Clients reach every replica throughout. */
record NetworkFaults(FaultContext context) {
    private static final long TELEMETRY_DELAY_MS = 3_000;
    private static final long DELAY_STEP_MS = 50;
    private static final long LONG_FAULT_MS = 6_500;
    private static final long LEADER_DELAY_MS = 100;
    private static final int LOSS_PERCENT = 1;

    String isolateProcesses(Scope scope) {
        List<String> names = context.selectProcesses(scope);
        return partitionGroups(names, context.selectProcesses(Scope.CLUSTER));
    }

    String isolateSite() {
        String leader = context.listLeaderFirst().getFirst();
        context.getCluster().isolateSite(leader);
        context.holdFault();
        context.getCluster().healLinks(context.random().nextBoolean());
        return "of " + leader;
    }

    String losePackets() {
        context.getCluster().setLossPercent(LOSS_PERCENT);
        Timing.sleepMs(LONG_FAULT_MS);
        context.getCluster().setLossPercent(0);
        return LOSS_PERCENT + "% between sites";
    }

    /** The leader's keepalives continue, so it is slow but never silent. */
    String delayLeader() {
        String leader = context.listLeaderFirst().getFirst();
        for (long delayMs = 1; delayMs <= LEADER_DELAY_MS; delayMs++) {
            context.getCluster().delayProcess(leader, delayMs);
            Timing.sleepMs(2);
        }
        context.holdFault();
        context.getCluster().healLinks(false);
        return leader + " by " + LEADER_DELAY_MS + " ms";
    }

    /** The deposed leader keeps its gateways. */
    String partitionMinority() {
        List<String> members = context.listLeaderFirst();
        return partitionGroups(
                members.subList(0, members.size() / 2), members.subList(members.size() / 2, members.size()));
    }

    String partitionOneLink() {
        List<String> members = context.listLeaderFirst();
        return partitionGroups(members.subList(0, 1), members.subList(1, 2));
    }

    String blockOneDirection(Scope scope) {
        List<String> names = context.selectProcesses(scope);
        List<String> all = context.selectProcesses(Scope.CLUSTER);
        return context.random().nextBoolean() ? blockTraffic(names, all) : blockTraffic(all, names);
    }

    /** Delivers commands to the gateways after their deadline. */
    String holdDispatches() {
        context.getCluster().setDelay(context.listMembers(), ProxiedCluster.GATEWAYS, ProxiedCluster.BLOCKED_MS);
        Timing.sleepMs(LONG_FAULT_MS);
        context.getCluster().healLinks(false);
        return "for " + LONG_FAULT_MS + " ms";
    }

    /** Builds a backlog behind the gateways, where the stations' links look healthy. */
    String delayTelemetry() {
        context.getCluster().setDelay(ProxiedCluster.GATEWAYS, context.listMembers(), TELEMETRY_DELAY_MS);
        long startNs = System.nanoTime();
        Timing.sleepMs(LONG_FAULT_MS);
        context.shared()
                .recorder()
                .addObservation(
                        new RecordedObservation.TelemetryDelay(null, startNs, System.nanoTime(), TELEMETRY_DELAY_MS));
        context.getCluster().healLinks(false);
        return "by " + TELEMETRY_DELAY_MS + " ms";
    }

    /** Makes the SCADA's executes reach the leader after their deadline. A sudden delay would cancel the selections. */
    String delayScadaExecutes() {
        context.workload().runBetweenSelectAndExecute(() -> {
            for (long delayMs = DELAY_STEP_MS; delayMs <= TELEMETRY_DELAY_MS; delayMs += DELAY_STEP_MS) {
                context.getCluster().setDelay(ProxiedCluster.GATEWAYS, context.listMembers(), delayMs);
                Timing.sleepMs(2 * DELAY_STEP_MS);
            }
        });
        Timing.sleepMs(TELEMETRY_DELAY_MS / 2);
        context.getCluster().healLinks(false);
        return "by " + TELEMETRY_DELAY_MS + " ms";
    }

    private String partitionGroups(List<String> first, List<String> second) {
        context.getCluster().setDelay(second, first, ProxiedCluster.BLOCKED_MS);
        return blockTraffic(first, second) + " and back";
    }

    private String blockTraffic(List<String> senders, List<String> receivers) {
        context.getCluster().setDelay(senders, receivers, ProxiedCluster.BLOCKED_MS);
        context.holdFault();
        context.getCluster().healLinks(context.random().nextBoolean());
        return senders + " to " + receivers;
    }
}
