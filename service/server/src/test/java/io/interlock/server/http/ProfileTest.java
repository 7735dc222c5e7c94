package io.interlock.server.http;

import static io.interlock.core.testing.Polling.waitUntil;
import static io.interlock.protocol.http.RequestPhase.APPLYING;
import static io.interlock.protocol.http.RequestPhase.BATCHING;
import static io.interlock.protocol.http.RequestPhase.DECIDING;
import static io.interlock.protocol.http.RequestPhase.ENCODING;
import static io.interlock.protocol.http.RequestPhase.QUEUED;
import static io.interlock.protocol.http.RequestPhase.RECEIVING;
import static io.interlock.protocol.http.RequestPhase.REPLICATING;
import static io.interlock.protocol.http.RequestPhase.REPLYING;
import static io.interlock.protocol.http.RequestPhase.ROUTING;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.protocol.codec.Json;
import io.interlock.protocol.http.ReplicaProfile;
import io.interlock.protocol.http.ReplicaProfile.PhaseTime;
import io.interlock.protocol.http.ReplicaProfile.Span;
import io.interlock.protocol.http.ReplicaProfile.SpanKind;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Fails if a change of the request path drops the mark of a phase. */
class ProfileTest {
    @Test
    void commandPassesEveryPhaseOfTheLeader(@TempDir Path directory) throws IOException {
        try (TestReplica replica = new TestReplica(directory, null)) {
            replica.requestJson("POST", "/v1/commands", "operator", "{'requestId':'a','device':'Q0','action':'OPEN'}");

            ReplicaProfile profile = waitUntil(
                    () -> Json.read(
                            replica.sendRequest("GET", "/v1/profile", "admin1", "")
                                    .body()
                                    .getBytes(UTF_8),
                            ReplicaProfile.class),
                    candidate -> candidate.traces().stream()
                            .anyMatch(trace -> trace.phases().size() > 3));

            assertThat(profile.traces()).allMatch(trace -> trace.requestId().equals("a") && !trace.isForwarded());
            assertThat(profile.traces())
                    .flatExtracting(ReplicaProfile.Trace::phases)
                    .extracting(PhaseTime::phase)
                    .contains(
                            RECEIVING, ROUTING, QUEUED, DECIDING, BATCHING, ENCODING, REPLICATING, APPLYING, REPLYING);
            assertThat(profile.spans()).extracting(Span::kind).contains(SpanKind.LOG_WRITE, SpanKind.LEADER_CHANGE);
            assertThat(profile.threads()).anyMatch(thread -> thread.name().equals("state") && thread.cpuUs() > 0);
            assertThat(replica.sendRequest("GET", "/metrics", "", "").body())
                    .containsPattern("interlock_request_phase_seconds_count\\{phase=\"deciding\"} [1-9]");
            assertThat(replica.sendRequest("GET", "/v1/profile", "operator", "").statusCode())
                    .isEqualTo(403);
        }
    }
}
