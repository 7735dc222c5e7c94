package io.interlock.systemtests.controlroom;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.systemtests.harness.Cli;
import io.interlock.systemtests.harness.ClusterLogReporter;
import io.interlock.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Downloads to an {@code --output} that is not a regular file. */
@ExtendWith(ClusterLogReporter.class)
class DownloadOutputTest {
    @TempDir
    private static Path directory;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(
                directory,
                new TestNetworkBuilder()
                        .addSource("G", "bus")
                        .addBreaker("Q0", "bus", "bay", Position.OPEN)
                        .buildDefinition(),
                options -> options.withGateways(1));
    }

    @AfterAll
    static void stopCluster() {
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    void replacesTheTargetOfASymbolicLink() throws IOException {
        Path target = Files.writeString(directory.resolve("target.csv"), "previous");
        Path link = Files.createSymbolicLink(directory.resolve("link.csv"), target.getFileName());

        exportDecisions(link);

        assertThat(link).isSymbolicLink();
        assertThat(target).hasSameTextualContentAs(exportDecisions(directory.resolve("beside-link.csv")));
    }

    @Test
    void writesToAFifo() throws IOException {
        Path fifo = directory.resolve("fifo.csv");
        assertThat(Cli.runProcess(new ProcessBuilder("mkfifo", fifo.toString())).exitCode())
                .isZero();
        Path received = directory.resolve("received.csv");
        Process reader = new ProcessBuilder("cat", fifo.toString())
                .redirectOutput(received.toFile())
                .start();
        try {
            exportDecisions(fifo);

            assertThat(Files.isRegularFile(fifo)).isFalse();
            reader.onExit().join();
            assertThat(received).hasSameTextualContentAs(exportDecisions(directory.resolve("beside-fifo.csv")));
        } finally {
            reader.destroy();
        }
    }

    private static Path exportDecisions(Path file) {
        Cli.runSuccessfully("decisions", "export", "--output", file, "--cluster", directory);
        return file;
    }
}
