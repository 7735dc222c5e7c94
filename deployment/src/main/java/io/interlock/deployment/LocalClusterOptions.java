package io.interlock.deployment;

import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The builder of the settings of a {@link LocalCluster}. */
public final class LocalClusterOptions {
    final Path modelFile;
    final Path directory;

    @Nullable
    Path rulesFile;

    @Nullable
    Integer replicaCount;

    @Nullable
    Integer gatewayCount;

    @Nullable
    Integer leaderTimeoutMs;

    int updateRate;
    int stationsPerProcess = SimulatedField.Settings.DEFAULT_STATIONS_PER_PROCESS;
    int iec104StationCount;
    boolean isManualField;
    boolean isHttps;
    boolean isFieldRecorded;
    String classPath = System.getProperty("java.class.path");
    Consumer<DeploymentDirectory> configurationEditor = files -> {};

    private LocalClusterOptions(Path modelFile, Path directory) {
        this.modelFile = modelFile;
        this.directory = directory.toAbsolutePath();
    }

    public static LocalClusterOptions of(Path modelFile, Path directory) {
        return new LocalClusterOptions(modelFile, directory);
    }

    public LocalClusterOptions withRules(@Nullable Path file) {
        rulesFile = file;
        return this;
    }

    public LocalClusterOptions withReplicas(@Nullable Integer count) {
        replicaCount = count;
        return this;
    }

    public LocalClusterOptions withGateways(@Nullable Integer count) {
        gatewayCount = count;
        return this;
    }

    public LocalClusterOptions withLeaderTimeoutMs(@Nullable Integer timeoutMs) {
        leaderTimeoutMs = timeoutMs;
        return this;
    }

    public LocalClusterOptions withUpdateRate(int updatesPerSecond) {
        updateRate = updatesPerSecond;
        return this;
    }

    public LocalClusterOptions withStationsPerProcess(int count) {
        stationsPerProcess = count;
        return this;
    }

    /** Makes the first {@code count} stations of the model speak IEC 104. */
    public LocalClusterOptions withIec104Stations(int count) {
        iec104StationCount = count;
        return this;
    }

    public LocalClusterOptions withManualField(boolean isManual) {
        isManualField = isManual;
        return this;
    }

    public LocalClusterOptions withHttps(boolean isEnabled) {
        isHttps = isEnabled;
        return this;
    }

    /** Makes each simulator process record its events in {@code field/NAME.jsonl}. */
    public LocalClusterOptions withFieldRecord(boolean isEnabled) {
        isFieldRecorded = isEnabled;
        return this;
    }

    /** Sets the class path of the child processes. */
    public LocalClusterOptions withClassPath(String path) {
        classPath = path;
        return this;
    }

    /** Sets a callback that may change the configuration files before the processes start. */
    public LocalClusterOptions withConfigurationEditor(Consumer<DeploymentDirectory> editor) {
        configurationEditor = editor;
        return this;
    }
}
