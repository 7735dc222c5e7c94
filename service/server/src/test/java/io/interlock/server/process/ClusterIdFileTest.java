package io.interlock.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.protocol.codec.FileAccess;
import io.interlock.protocol.codec.Json;
import io.interlock.replication.consensus.ReplicatedLogs;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterIdFileTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"8, 8", ", not set"})
    void refusesToStartOnTheDataOfAnotherCluster(Long clusterId, String expectedText) {
        ClusterIdFile.verifyOrCreate(createConfiguration(7L));

        assertThatThrownBy(() -> ReplicaProcess.start(createConfiguration(clusterId)))
                .hasMessageContaining("holds the data of cluster 7, but clusterId is " + expectedText);
    }

    @Test
    void identifiesUnmarkedDataByItsIncarnation() {
        ReplicaConfiguration withoutId = createConfiguration(null);
        ReplicatedLogs.bootstrap(withoutId.createLogStorage(), "r1", 7, withoutId.peers(), null);
        ClusterIdFile.verifyOrCreate(withoutId);

        assertThatThrownBy(() -> ClusterIdFile.verifyOrCreate(createConfiguration(8L)))
                .hasMessageContaining("cluster 7");
        ClusterIdFile.verifyOrCreate(createConfiguration(7L));
        ReplicatedLogs.forceRecovery(withoutId.createLogStorage(), 9);
        ClusterIdFile.verifyOrCreate(createConfiguration(7L));
    }

    private ReplicaConfiguration createConfiguration(Long clusterId) {
        Path file = directory.resolve("replica.json");
        FileAccess.writeAtomically(file, """
                {"id": "r1", "dataDirectory": "data", "tlsDirectory": "tls", "peers": {"r1": "127.0.0.1:0"},
                 "gatewayAddress": "127.0.0.1:0", "http": {"address": "127.0.0.1:0", "peerUrls": []}, "clusterId": %s}
                """.formatted(clusterId).getBytes(UTF_8));
        return Json.read(file, ReplicaConfiguration.class);
    }
}
