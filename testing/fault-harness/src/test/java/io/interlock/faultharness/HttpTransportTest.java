package io.interlock.faultharness;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.interlock.faultharness.client.HttpTransport;
import io.interlock.faultharness.recording.JsonFiles;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class HttpTransportTest {
    @Test
    void prefersTheEmbeddedCertificateToAFileOfAnotherMachine() {
        JsonNode cluster =
                JsonFiles.createObject().put("caCertificate", "missing.pem").put("caCertificatePem", "no certificate");

        assertThatThrownBy(() -> new HttpTransport(cluster, Path.of("cluster.json")))
                .hasMessage("cannot load the CA certificate in cluster.json");
    }
}
