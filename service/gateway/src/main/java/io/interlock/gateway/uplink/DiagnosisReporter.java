package io.interlock.gateway.uplink;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reports link problems to the leader. Thread-safe. */
public final class DiagnosisReporter implements LeaderChannel.Listener {
    /** Limits the log entries that unstable links cause. */
    private static final long PROBLEM_REPORT_DELAY_NS = MILLISECONDS.toNanos(500);

    private final LeaderChannel leader;
    private final Map<String, String> problemsByStation = new TreeMap<>();
    private final Map<String, String> proxyProblemsByStation = new TreeMap<>();

    private boolean isProblemReportScheduled;

    public DiagnosisReporter(LeaderChannel leader) {
        this.leader = leader;
    }

    public void reportProblem(String station, @Nullable String problem) {
        leader.getLoop().execute(() -> setProblem(problemsByStation, station, problem));
    }

    /** Sets why commands of the station's SCADA get no decision, which is shown after any problem of the link. */
    public void reportProxyProblem(String station, @Nullable String problem) {
        leader.getLoop().execute(() -> setProblem(proxyProblemsByStation, station, problem));
    }

    @Override
    public void onNewLeader() {
        sendProblems();
    }

    @Override
    public void onMessage(ReplicaToGateway message) {}

    private void setProblem(Map<String, String> problems, String station, @Nullable String problem) {
        String previous = problem == null ? problems.remove(station) : problems.put(station, problem);
        if (!Objects.equals(previous, problem) && !isProblemReportScheduled) {
            isProblemReportScheduled = true;
            leader.getLoop().schedule(PROBLEM_REPORT_DELAY_NS, this::sendProblems);
        }
    }

    private void sendProblems() {
        isProblemReportScheduled = false;
        Map<String, String> problems = new TreeMap<>(problemsByStation);
        proxyProblemsByStation.forEach(
                (station, problem) -> problems.merge(station, problem, (first, second) -> first + "; " + second));
        leader.sendToLeader(new GatewayToReplica.LinkProblemReport(problems));
    }
}
