package io.interlock.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.interlock.client.ClientSettings;
import io.interlock.client.ClusterFile;
import io.interlock.core.InvalidInputException;
import io.interlock.protocol.codec.FileAccess;
import io.interlock.protocol.codec.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The options that select a cluster and a user. A token is never an argument, because other users can read those. */
final class ConnectionOptions {
    private static final String TOKEN_VARIABLE = "INTERLOCK_TOKEN";
    private static final long MAX_REPLICA_TIMEOUT_MS = 3000;
    private static final int MAX_TOKEN_BYTES = 16 << 10;

    /** A new JVM needs longer than the default delay to open its first connection. */
    private static final long RETRY_DELAY_MS = 1000;

    @Option(
            names = "--cluster",
            paramLabel = "PATH",
            scope = ScopeType.INHERIT,
            description = "The directory of 'interlock up', or its cluster.json. Default: INTERLOCK_CLUSTER.")
    private @Nullable Path clusterPath;

    @Option(
            names = "--user",
            paramLabel = "NAME",
            scope = ScopeType.INHERIT,
            description = "The user of cluster.json to act as. Default: operator1.")
    private @Nullable String user;

    @Option(
            names = "--url",
            paramLabel = "URL[,URL...]",
            scope = ScopeType.INHERIT,
            description = "The base URLs of the replicas. Default: INTERLOCK_URL.")
    private @Nullable String urls;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            scope = ScopeType.INHERIT,
            description = "A file with the bearer token. Default: the token in " + TOKEN_VARIABLE + ".")
    private @Nullable Path tokenFile;

    @Option(
            names = "--ca-certificate",
            paramLabel = "FILE",
            scope = ScopeType.INHERIT,
            description = "The PEM certificate to trust with --url. Default: INTERLOCK_CA_CERTIFICATE.")
    private @Nullable Path caCertificate;

    @Option(
            names = "--timeout-ms",
            paramLabel = "N",
            scope = ScopeType.INHERIT,
            description = "The timeout of a request, retries included. Default: ${DEFAULT-VALUE}.")
    private long timeoutMs = ClientSettings.DEFAULT_TIMEOUT_MS;

    ClientSettings getSettings() {
        return locateCluster().withTimeoutMs(timeoutMs).withRetryDelayMs(RETRY_DELAY_MS);
    }

    /** Returns the settings for asking only the replica at {@code url}, which may be down. */
    ClientSettings getReplicaSettings(String url) {
        return getSettings().withUrls(List.of(url)).withTimeoutMs(Math.min(timeoutMs, MAX_REPLICA_TIMEOUT_MS));
    }

    private ClientSettings locateCluster() {
        ClusterFile cluster = readClusterFile();
        if (cluster != null) {
            return ClientSettings.of(cluster);
        }
        String urlList = urls == null ? System.getenv("INTERLOCK_URL") : urls;
        if (urlList == null) {
            throw new InvalidInputException("no cluster is selected; pass --cluster DIRECTORY or --url URL");
        }
        return ClientSettings.of(List.of(urlList.split(",")), getPath(caCertificate, "INTERLOCK_CA_CERTIFICATE"));
    }

    String getToken() {
        String token = tokenFile == null
                ? System.getenv(TOKEN_VARIABLE)
                : new String(FileAccess.readBytes(tokenFile, MAX_TOKEN_BYTES), UTF_8);
        if (token != null && user == null) {
            if (!token.strip().matches("[!-~]+")) {
                throw new InvalidInputException("the token must be one word of ASCII characters");
            }
            return token.strip();
        }
        ClusterFile cluster = readClusterFile();
        if (cluster == null) {
            throw new InvalidInputException(
                    user == null
                            ? "no token is given; set " + TOKEN_VARIABLE + " or pass --token-file"
                            : "--user requires --cluster");
        }
        return cluster.getToken(requireNonNullElse(user, "operator1"));
    }

    private @Nullable ClusterFile readClusterFile() {
        if (urls != null && clusterPath != null) {
            throw new InvalidInputException("--cluster and --url exclude each other");
        }
        Path path = urls == null ? getPath(clusterPath, "INTERLOCK_CLUSTER") : null;
        return path == null
                ? null
                : Json.read(Files.isDirectory(path) ? path.resolve(ClusterFile.FILE_NAME) : path, ClusterFile.class);
    }

    private static @Nullable Path getPath(@Nullable Path option, String variable) {
        String value = System.getenv(variable);
        return option != null || value == null ? option : Path.of(value);
    }
}
