package io.interlock.faultharness.injection;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.faultharness.client.ServiceClient;
import io.interlock.faultharness.cluster.ProxiedCluster;
import io.interlock.faultharness.cluster.ServiceProcess;
import io.interlock.faultharness.recording.JsonFiles;
import io.interlock.faultharness.recording.Timing;
import io.interlock.faultharness.workload.WorkloadContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Kills, pauses and replaces processes, and steps their wall clocks. Each method returns what it hit. */
record ProcessFaults(FaultContext context) {
    private static final int STALL_COUNT = 10;
    private static final int STALL_MS = 100;
    private static final int MAX_STALL_GAP_MS = 600;
    private static final List<Integer> CLOCK_OFFSETS_SECONDS = List.of(-86_400, -40, -3, 3, 40, 86_400);

    String killProcesses(Scope scope) {
        List<String> names = context.selectProcesses(scope);
        WorkloadContext.runConcurrently(names, name -> context.getProcess(name).kill());
        context.holdFault();
        context.startProcesses(names);
        return names.toString();
    }

    String pauseProcesses(Scope scope) {
        List<String> names = context.selectProcesses(scope);
        names.forEach(name -> context.getProcess(name).pause());
        context.holdFault();
        names.forEach(name -> context.getProcess(name).resume());
        return names.toString();
    }

    String stallReplicas() {
        for (int count = 0; count < STALL_COUNT; count++) {
            ServiceProcess process = context.getProcess(context.pickElement(context.listMembers()));
            process.pause();
            Timing.sleepMs(STALL_MS);
            process.resume();
            Timing.sleepMs(context.random().nextInt(MAX_STALL_GAP_MS));
        }
        return STALL_COUNT + " times for " + STALL_MS + " ms";
    }

    /** Kills each new leader as soon as it is known, until a bare majority is left. */
    String killSuccessiveLeaders() {
        List<String> names = new ArrayList<>();
        while (names.size() < context.listMembers().size() / 2) {
            context.waitUntil(
                    "a new leader",
                    () -> findLiveLeader(names).filter(names::add).isPresent());
            context.getProcess(names.getLast()).kill();
        }
        context.holdFault();
        context.startProcesses(names);
        return names.toString();
    }

    private Optional<String> findLiveLeader(List<String> killedNames) {
        ServiceClient client = context.shared().client();
        return client.listReplicas().stream()
                .filter(name -> !killedNames.contains(name))
                .filter(name -> client.getStatus(name).path("role").asText().equals("LEADER"))
                .findFirst();
    }

    /** Kills the replicas at the site of r1. If they are two, a survivor restarts after their demotion, and service must resume. */
    String loseSite() {
        ServiceClient client = context.shared().client();
        List<String> names = client.listReplicas().stream()
                .filter(name -> context.getCluster().shareSite(name, "r1"))
                .limit(context.listMembers().size() / 2)
                .toList();
        WorkloadContext.runConcurrently(names, name -> context.getProcess(name).kill());
        String survivor = context.pickElement(client.listReplicas().stream()
                .filter(name -> !names.contains(name))
                .toList());
        if (names.size() == 2) {
            context.waitUntil(
                    names + " are demoted",
                    () -> Collections.frequency(
                                    client.getStatus(survivor).path("members").findValuesAsText("isVoter"), "false")
                            == 2);
            // A permit is committed after the second demotion.
            context.waitUntil("a command is permitted", context.workload()::probeService);
            context.getProcess(survivor).terminate();
            context.startProcesses(List.of(survivor));
            context.waitUntil(survivor + " is ready", () -> context.isReady(survivor));
            context.waitUntil("a command is permitted without " + names, context.workload()::probeService);
        } else {
            context.holdFault();
        }
        context.startProcesses(names);
        return names + (names.size() == 2 ? ", then " + survivor : "");
    }

    String restartLeader() {
        String leader = context.listLeaderFirst().getFirst();
        context.getProcess(leader).terminate();
        context.startProcesses(List.of(leader));
        return leader;
    }

    /** Adds the spare and removes a member, which gets requests for a while longer and then becomes the spare. */
    String replaceReplica() {
        ProxiedCluster cluster = context.getCluster();
        ServiceClient client = context.shared().client();
        List<String> members = context.listMembers();
        String removed = context.pickElement(client.listReplicas());
        String added = cluster.listReplicas().stream()
                .filter(id -> !members.contains(id))
                .findFirst()
                .orElseThrow();
        client.addReplica(added, cluster.getUrl(added));
        context.startProcesses(List.of(added));
        ObjectNode address = JsonFiles.createObject().put("address", cluster.getPeerAddress(added));
        context.waitUntil(
                added + " is added",
                () -> client.sendRequest("admin1", "PUT", "/v1/cluster/members/" + added, address)
                        .isPresent());
        context.waitUntil(added + " is ready", () -> context.isReady(added));
        context.waitUntil(removed + " is removed", () -> requestRemoval(removed, added));
        context.holdFault();
        client.removeReplica(removed);
        context.getProcess(removed).kill();
        cluster.getDisk(removed).eraseData();
        return removed + " by " + added;
    }

    /** Returns whether {@code observer} no longer lists {@code replica} as a member. */
    private boolean requestRemoval(String replica, String observer) {
        ServiceClient client = context.shared().client();
        JsonNode status = client.getStatus(observer);
        if (status.path("leaderId").asText().equals(replica)) {
            client.sendAttempt(observer, "admin1", "POST", "/v1/cluster/leadership-transfer", NullNode.getInstance());
        }
        client.sendAttempt(observer, "admin1", "DELETE", "/v1/cluster/members/" + replica, NullNode.getInstance());
        return status.has("members")
                && !status.path("members").findValuesAsText("replicaId").contains(replica);
    }

    /** Gives every process another offset and pauses the leader, so that its successor has a different wall clock. */
    String stepClocks() {
        Map<String, Integer> offsets = new TreeMap<>();
        Stream.of(Scope.CLUSTER, Scope.FIELD)
                .flatMap(scope -> context.selectProcesses(scope).stream())
                .forEach(name -> offsets.put(name, context.pickElement(CLOCK_OFFSETS_SECONDS)));
        offsets.forEach((name, offsetSeconds) -> context.getProcess(name).setClockOffset(offsetSeconds));
        Timing.sleepMs(ServiceProcess.CLOCK_STEP_DELAY_MS);
        pauseProcesses(Scope.LEADER);
        offsets.keySet().forEach(name -> context.getProcess(name).setClockOffset(0));
        Timing.sleepMs(ServiceProcess.CLOCK_STEP_DELAY_MS);
        return offsets.toString();
    }
}
