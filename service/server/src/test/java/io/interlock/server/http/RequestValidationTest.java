package io.interlock.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RequestValidationTest {
    private static TestReplica replica;

    @BeforeAll
    static void startReplica(@TempDir Path directory) throws IOException {
        replica = new TestReplica(directory, null);
    }

    @AfterAll
    static void stopReplica() {
        replica.close();
    }

    @Test
    void acceptsTheKeyOfAnOrderInTheQuery() {
        String order = "{'title': 'outage', 'steps': [{'device': 'Q0', 'action': 'OPEN'}]}";

        assertThat(replica.requestJson("POST", "/v1/orders?requestId=key", "operator", order))
                .isEqualTo(replica.requestJson("POST", "/v1/orders?requestId=key", "operator", order));
    }

    @Test
    void rejectsABodyThatARouteWouldIgnore() {
        assertThat(replica.sendRequest("POST", "/v1/cluster/leadership-transfer", "admin1", "{'target': 'r1'}")
                        .body())
                .contains("400", "takes no body", "target");
        assertThat(replica.sendRequest("POST", "/v1/cluster/leadership-transfer?target=r1", "admin1", "{ }\n")
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void rejectsAUserWhoseNameDiffersOnlyInSpaces() {
        assertThat(proposeChange("{'type': 'createUser', 'user': {'name': 'operator\u00a0', 'roles': ['VIEWER']}}"))
                .contains("409", "already exists");
    }

    @Test
    void rejectsAModeForTheSubstituteOfNewerRules() {
        assertThat(proposeChange("{'type': 'setRuleMode', 'rule': 'UNRECOGNIZED', 'mode': 'LOCKED'}"))
                .contains("400", "no configurable mode");
    }

    private static String proposeChange(String action) {
        return replica.sendRequest(
                        "POST", "/v1/changes", "admin1", "{'action': " + action + ", 'justification': 'test'}")
                .body();
    }
}
