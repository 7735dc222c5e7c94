package io.interlock.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.interlock.archive.store.RocksDbStore;
import io.interlock.systemtests.harness.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The service among the monitoring and hardening of a utility's hosts. */
class OperationsTest {
    private static final String MOUNT_NOEXEC =
            "unshare -rm sh -c 'mount -t tmpfs -o noexec tmpfs \"$0\" && exec \"$@\"' \"$0\" \"$@\"";

    static final class StoreOpener {
        private StoreOpener() {}

        public static void main(String[] arguments) {
            RocksDbStore.open(Path.of(arguments[0])).close();
        }
    }

    @Test
    void firesAlerts() throws Exception {
        assertSucceeds(
                Programs.requireProgram("promtool").toString(), "test", "rules", "../../operations/alerts.test.yml");
    }

    @Test
    void opensStoreWithNoexecTemporaryDirectory(@TempDir Path directory) throws Exception {
        String temporaryDirectory =
                Files.createDirectory(directory.resolve("tmp")).toString();
        assumeTrue(
                new ProcessBuilder("sh", "-c", MOUNT_NOEXEC, temporaryDirectory, "true")
                                .start()
                                .waitFor()
                        == 0,
                "mount namespaces are not available");
        Path dataDirectory = directory.resolve("data");
        assertSucceeds(
                "sh",
                "-c",
                MOUNT_NOEXEC,
                temporaryDirectory,
                System.getProperty("java.home") + "/bin/java",
                "-Djava.io.tmpdir=" + temporaryDirectory,
                "-cp",
                System.getProperty("java.class.path"),
                StoreOpener.class.getName(),
                dataDirectory.resolve("archive").toString());
        assertThat(dataDirectory.toFile().list()).containsExactly("archive");
    }

    private static void assertSucceeds(String... command) throws Exception {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
