package io.interlock.faultharness.injection;

import io.interlock.faultharness.cluster.ReplicaDisk;
import io.interlock.faultharness.recording.Timing;
import java.util.List;

/** Restarts a replica with an empty, old or corrupt disk. Each method returns what it hit. */
record DiskFaults(FaultContext context) {
    private static final long WRITE_PERIOD_MS = 1_500;
    private static final long ELECTION_PERIOD_MS = 3_000;

    String eraseDisk() {
        String replica = context.pickElement(context.listMembers());
        context.getProcess(replica).kill();
        getDisk(replica).eraseData();
        context.startProcesses(List.of(replica));
        return replica;
    }

    String rollBackDisk() {
        String replica = context.pickElement(context.listMembers());
        saveCopy(replica);
        Timing.sleepMs(WRITE_PERIOD_MS);
        context.getProcess(replica).kill();
        getDisk(replica).restoreCopy();
        context.startProcesses(List.of(replica));
        return replica;
    }

    String corruptStore(String store) {
        // A log-only voter has no other store.
        String replica = context.pickElement(
                store.equals("log")
                        ? context.listMembers()
                        : context.shared().client().listReplicas());
        context.getProcess(replica).kill();
        String damage = getDisk(replica).corruptFile(store, context.random());
        context.startProcesses(List.of(replica));
        return replica + " " + damage;
    }

    /**
     * A bare majority commits decisions and dies. One of it returns with a bad disk, together with the minority that
     * missed those decisions. Plain Raft would elect a leader among them, and lose the decisions.
     */
    String runBadDiskSequence() {
        List<String> members = context.listLeaderFirst();
        int victimIndex = members.size() / 2;
        String victim = members.get(victimIndex);
        saveCopy(victim);
        members.subList(victimIndex + 1, members.size())
                .forEach(name -> context.getProcess(name).kill());
        Timing.sleepMs(WRITE_PERIOD_MS);
        members.subList(0, victimIndex + 1)
                .forEach(name -> context.getProcess(name).kill());
        boolean isErased = context.random().nextBoolean();
        if (isErased) {
            getDisk(victim).eraseData();
        } else {
            getDisk(victim).restoreCopy();
        }
        context.startProcesses(members.subList(victimIndex, members.size()));
        Timing.sleepMs(ELECTION_PERIOD_MS);
        context.startProcesses(members.subList(0, victimIndex));
        return victim + (isErased ? " empty" : " rolled back");
    }

    private void saveCopy(String replica) {
        context.getProcess(replica).pause();
        getDisk(replica).saveCopy();
        context.getProcess(replica).resume();
    }

    private ReplicaDisk getDisk(String replica) {
        return context.getCluster().getDisk(replica);
    }
}
