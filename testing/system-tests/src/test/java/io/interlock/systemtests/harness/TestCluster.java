package io.interlock.systemtests.harness;

import static io.interlock.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.interlock.client.ClientSettings;
import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.client.Session;
import io.interlock.core.api.StationLink;
import io.interlock.core.model.ModelDefinition;
import io.interlock.deployment.ChildProcess;
import io.interlock.deployment.LocalCluster;
import io.interlock.deployment.LocalClusterOptions;
import io.interlock.protocol.codec.ModelFiles;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/** A cluster of real processes, with clients and fault injection. */
public final class TestCluster implements AutoCloseable {
    private static final long CLIENT_TIMEOUT_MS = 60_000;

    private final LocalCluster cluster;
    private final Map<List<String>, InterlockClient> clientsByUrls = new ConcurrentHashMap<>();

    private TestCluster(LocalCluster cluster) {
        this.cluster = cluster;
    }

    public static TestCluster start(Path directory, ModelDefinition model) {
        return start(directory, model, options -> options);
    }

    public static TestCluster start(
            Path directory, ModelDefinition model, UnaryOperator<LocalClusterOptions> configurer) {
        Path modelFile = directory.resolve("model.json");
        ModelFiles.write(modelFile, model);
        ClusterLogReporter.setClusterDirectory(directory);
        return new TestCluster(LocalCluster.start(configurer.apply(LocalClusterOptions.of(modelFile, directory))));
    }

    public LocalCluster getLocalCluster() {
        return cluster;
    }

    public ClusterFile getClusterFile() {
        return cluster.getClusterFile();
    }

    public Path getDirectory() {
        return cluster.getDirectory().root();
    }

    public ChildProcess getProcess(String name) {
        return cluster.getProcess(name);
    }

    public List<String> getReplicaIds() {
        return getClusterFile().replicas().stream().map(ClusterFile.Replica::id).toList();
    }

    public String getUrl(String replicaId) {
        return getClusterFile().getReplicaUrls().get(getReplicaIds().indexOf(replicaId));
    }

    /** Returns a client that fails over between all replicas. */
    public InterlockClient getClient() {
        return getClient(getClusterFile().getReplicaUrls());
    }

    private InterlockClient getClient(List<String> urls) {
        return clientsByUrls.computeIfAbsent(
                urls,
                key -> InterlockClient.connect(
                        ClientSettings.of(getClusterFile()).withUrls(urls).withTimeoutMs(CLIENT_TIMEOUT_MS)));
    }

    public Session openSession(String user) {
        return getClient().openSession(getClusterFile().getToken(user));
    }

    /** Returns a session that uses only one replica. */
    public Session openSession(String user, String replicaId) {
        return getClient(List.of(getUrl(replicaId)))
                .openSession(getClusterFile().getToken(user));
    }

    public String findLeader() {
        return waitUntil(
                () -> openSession("operator1").getStatus().join().leaderId(),
                id -> id != null && getProcess(id).isAlive());
    }

    /** Waits until every station is fresh and linked to both gateways. */
    public void waitForAllLinks() {
        waitUntil(
                () -> openSession("operator1").listLinks().join(),
                links -> links.stream()
                        .allMatch(link -> link.status() == StationLink.Status.FRESH
                                && link.gateways().size() == 2));
    }

    /** Waits until every replica has applied all entries that are committed now, by a linearizable read on each. */
    public void waitForReplication() {
        getReplicaIds().forEach(id -> openSession("operator1", id).listLinks().join());
    }

    /** Sends a signal such as STOP or CONT to a process. */
    public void sendSignal(String processName, String signal) {
        Cli.Result result = Cli.runProcess(new ProcessBuilder(
                "sh", "-c", "kill -" + signal + " " + getProcess(processName).getPid()));
        assertThat(result.exitCode()).as(result.output()).isZero();
        File statusFile = new File("/proc/" + getProcess(processName).getPid() + "/status");
        if (signal.equals("STOP") && statusFile.exists()) {
            // The other threads keep running until the one that received the signal is scheduled.
            waitUntil(() -> contentOf(statusFile), status -> status.contains("(stopped)"));
        }
    }

    /** Sends a PUT request to the simulator's control API. Single quotes in {@code body} stand for double quotes. */
    public void updateField(String path, String body) {
        sendFieldRequest("PUT", path, body);
    }

    /** Restarts a simulated station, which then has forgotten its commands. */
    public void restartStation(String station) {
        sendFieldRequest("POST", "/stations/" + station + "/restart", "{}");
    }

    private void sendFieldRequest(String method, String path, String body) {
        RawHttp.Response response = RawHttp.sendUntilAnswered(
                method, getClusterFile().simulatorUrl() + path, getClusterFile().simulatorToken(), body);
        assertThat(response.status()).as(response.body()).isBetween(200, 299);
    }

    @Override
    public void close() {
        clientsByUrls.values().forEach(InterlockClient::close);
        cluster.close();
    }
}
