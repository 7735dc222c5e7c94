package io.interlock.cli.workload;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition;
import io.interlock.deployment.LocalCluster;
import io.interlock.deployment.LocalClusterOptions;
import io.interlock.protocol.codec.FileAccess;
import io.interlock.protocol.codec.ModelFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The directory and the cluster of one command. A temporary directory is deleted on close, also after Ctrl-C. */
final class ClusterWorkspace implements AutoCloseable {
    private final Path directory;
    private final boolean isTemporary;
    private volatile @Nullable LocalCluster cluster;

    /** Uses a temporary directory if {@code persistentDirectory} is null. */
    ClusterWorkspace(@Nullable Path persistentDirectory) {
        isTemporary = persistentDirectory == null;
        try {
            directory = persistentDirectory == null
                    ? Files.createTempDirectory("interlock-")
                    : Files.createDirectories(persistentDirectory);
        } catch (IOException error) {
            throw new UncheckedIOException("cannot create the cluster directory: " + error, error);
        }
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    Path getClusterDirectory() {
        return directory.resolve("cluster");
    }

    Path writeModel(ModelDefinition model) {
        Path file = directory.resolve("model.json");
        ModelFiles.write(file, model);
        return file;
    }

    LocalCluster startCluster(LocalClusterOptions options) {
        LocalCluster startedCluster = LocalCluster.start(options);
        cluster = startedCluster;
        return startedCluster;
    }

    @Override
    public synchronized void close() {
        if (cluster != null) {
            cluster.close();
        }
        if (isTemporary && Files.exists(directory)) {
            try {
                FileAccess.deleteRecursively(directory);
            } catch (InvalidInputException | UncheckedIOException error) {
                System.err.println("warning: " + error.getMessage());
            }
        }
    }
}
