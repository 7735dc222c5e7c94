package io.interlock.systemtests.controlroom;

import static io.interlock.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.core.api.AdminAction;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Decision;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Request;
import io.interlock.core.model.Action;
import io.interlock.systemtests.harness.TestCluster;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/**
 * Cases that {@link ConsoleTest} runs on its cluster, each with {@link #browser} signed in as operator1. Line L1 is
 * tapped, with ends at S1, S2 and S3. The name of S1 is {@link #MARKUP}.
 */
abstract class AbstractConsoleCases {
    static final String MARKUP = "<b class=injected>Ashby</b>";

    static final String PROXIED_STATION = "S7";

    TestCluster cluster;
    Browser browser;

    @BeforeEach
    void openConsole() {
        cluster = ConsoleTest.getCluster();
        cluster.getReplicaIds()
                .forEach(id -> waitUntil(
                        () -> cluster.openSession("operator1", id).getStatus().join(),
                        status -> status.ready() && status.freshStationCount() == status.stationCount()));
        browser = new Browser();
        browser.signIn(cluster.getUrl("r1"), cluster.getClusterFile().getToken("operator1"));
    }

    void pasteSchedule(String rows) {
        browser.clickButton("Paste rows…");
        browser.typeText("textarea", rows);
        browser.clickButton("Check");
    }

    void storeOrder() {
        browser.clickButton("Store as order…");
        browser.clickButton("Store");
    }

    void runOrder() {
        browser.clickButton("Start");
        runRemainingSteps();
    }

    void runRemainingSteps() {
        browser.runAllSteps();
    }

    AdminChange proposeChange(AdminAction action) {
        return cluster.openSession("admin1")
                .getAdministration()
                .proposeChange(action, MARKUP)
                .join();
    }

    void applyChange(AdminAction action) {
        cluster.openSession("admin2")
                .getAdministration()
                .approveChange(proposeChange(action).id(), null)
                .join();
    }

    /** Returns the id of the completed permit. */
    static String moveDevice(Session session, String device, Action action) {
        Decision decision = session.submitCommand(
                        new Request.Command(UUID.randomUUID().toString(), device, action, false, null, true))
                .join();
        assertThat(session.awaitFieldResult(decision.permitId()).join().state()).isEqualTo(PermitState.COMPLETED);
        return decision.permitId();
    }

    void switchUser(String user) {
        browser.signInAgain(cluster.getClusterFile().getToken(user));
    }

    @AfterEach
    void closeConsole() {
        try (Browser closing = browser) {
            assertThat(closing.countElements(".injected")).isZero();
            assertThat(closing.getScriptErrors()).isEmpty();
        }
    }
}
