package io.interlock.faultharness.injection;

import io.interlock.faultharness.recording.RecordedObservation;
import io.interlock.faultharness.recording.Timing;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * Injects faults one after another, in shuffled rounds that contain each kind once. Of the slow kinds, OVERLOAD is in
 * the first round only, and those that restart a replica are in every second round.
 *
 * @param minDuration the workload continues for this long even if the faults end earlier
 */
public record FaultSchedule(List<Fault> kinds, int faultCount, Duration minDuration) {
    private static final int MAX_BURST_LEAD_MS = 400;
    private static final long FAULT_GAP_MS = 500;

    /** Runs the schedule, and then waits for a healthy cluster. It ends early if the cluster fails for good. */
    public void injectFaults(FaultContext context, PrintWriter progress) {
        long startNs = System.nanoTime();
        List<Fault> faults = drawFaults(context.random());
        try {
            for (int index = 0; index < faultCount; index++) {
                Timing.sleepUntil(startNs + minDuration.toNanos() / faultCount * index);
                Timing.sleepMs(FAULT_GAP_MS);
                String label = "fault %d at second %.0f: ".formatted(index + 1, (System.nanoTime() - startNs) / 1e9);
                injectFault(faults.get(index), label, context, progress);
            }
            Timing.sleepUntil(startNs + minDuration.toNanos());
            waitForRecovery(context);
        } catch (FaultContext.ClusterFailureException e) {
            progress.println(e.getMessage());
            context.shared()
                    .recorder()
                    .addObservation(new RecordedObservation.ProcessFailure(String.valueOf(e.getMessage())));
        }
    }

    private List<Fault> drawFaults(Random random) {
        List<Fault> faults = new ArrayList<>();
        for (int index = 0; faults.size() < faultCount; index++) {
            List<Fault> round = new ArrayList<>(kinds);
            if (index > 0 && Set.copyOf(kinds).size() > 1) {
                round.remove(Fault.OVERLOAD);
            }
            if (index % 2 == 1) {
                round.removeAll(Fault.RESTARTING_FAULTS);
            }
            Collections.shuffle(round, random);
            faults.addAll(round);
        }
        return faults;
    }

    private static void injectFault(Fault fault, String label, FaultContext context, PrintWriter progress) {
        progress.printf("%s%s ", label, fault);
        context.workload().startBurst();
        Timing.sleepMs(context.random().nextInt(MAX_BURST_LEAD_MS));
        long startNs = System.nanoTime();
        String detail = fault.injectAndHeal(context);
        long healedNs = System.nanoTime();
        if (context.localCluster() != null) {
            context.shared()
                    .recorder()
                    .addObservation(new RecordedObservation.HealedFault(
                            label + fault + " " + detail, startNs, healedNs, Fault.DELAYING_FAULTS.contains(fault)));
            waitForRecovery(context);
        }
        progress.printf(
                "%s (lasted %.1f s, then waited %.1f s)%n",
                detail, (healedNs - startNs) / 1e9, (System.nanoTime() - healedNs) / 1e9);
    }

    private static void waitForRecovery(FaultContext context) {
        context.waitUntil(
                "all replicas are ready and all stations fresh",
                context.shared().client()::isClusterHealthy);
        context.waitUntil("a command is permitted", context.workload()::probeService);
    }
}
