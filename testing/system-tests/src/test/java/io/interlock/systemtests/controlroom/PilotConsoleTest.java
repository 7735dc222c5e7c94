package io.interlock.systemtests.controlroom;

import static io.interlock.core.model.SwitchKind.DISCONNECTOR;
import static io.interlock.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Role;
import io.interlock.core.api.User;
import io.interlock.generator.GridGenerator;
import io.interlock.systemtests.harness.ClusterLogReporter;
import io.interlock.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** The pilot report and commissioning in a real browser. Station S1 uses IEC 60870-5-104, in shadow mode. */
@ExtendWith(ClusterLogReporter.class)
class PilotConsoleTest {
    private static final String DISCONNECTOR = "S1.33.F1.Q9";

    @Test
    void reportsAMistakeAndVerifiesTheStation(@TempDir Path directory) throws IOException {
        try (Browser browser = new Browser();
                TestCluster cluster = TestCluster.start(
                        directory,
                        GridGenerator.generate(20, 1),
                        options ->
                                options.withIec104Stations(1).withShadow(true).withGateways(1))) {
            browser.signIn(cluster.getUrl("r1"), cluster.getClusterFile().getToken("operator1"));
            browser.setDownloadDirectory(directory);
            cluster.updateField("/devices/" + DISCONNECTOR, "{'position': 'OPEN'}");
            browser.openPage("pilot");
            browser.waitForText(".figures", "1 Would be refused");
            browser.saveScreenshot("pilot");
            assertThat(exportFile(browser, directory.resolve("pilot-report.csv")))
                    .contains("DISCONNECTOR_");
            browser.clickElement("tbody a");
            browser.waitForText("tr:has([data-value=REFUSED])", DISCONNECTOR);
            browser.saveScreenshot("observations");
            assertThat(exportFile(browser, directory.resolve("observations.csv")))
                    .contains(DISCONNECTOR, "REFUSED");

            browser.openPage("commissioning");
            browser.clickElement("tbody a");
            browser.clickRowButton(DISCONNECTOR, "Verify…");
            browser.typeText("[name=justification]", "Site test" + Keys.ENTER);
            browser.waitForText("tr[data-key='" + DISCONNECTOR + "']", "A second operator must sign.");
            browser.saveScreenshot("commissioning-station");
            User signer = cluster.openSession("operator1").getUser().join();
            updateUser(cluster, new User(signer.name(), List.of(Role.VIEWER), false, List.of(), false));
            browser.waitForText("tr[data-key='" + DISCONNECTOR + "']", "operator1 (void");
            assertThat(cluster.openSession("operator2")
                            .getSupervision()
                            .getCommissioning("S1")
                            .join()
                            .signedCount())
                    .isZero();
            updateUser(cluster, signer);
            browser.waitForText("tr[data-key='" + DISCONNECTOR + "']", "A second operator must sign.");
            verifyStation(browser);
            browser.signInAgain(cluster.getClusterFile().getToken("operator2"));
            verifyStation(browser);
            var progress = cluster.openSession("operator1")
                    .getSupervision()
                    .getCommissioning("S1")
                    .join();
            assertThat(progress.verifiedCount()).isEqualTo(progress.pointCount());
            assertThat(browser.getScriptErrors()).isEmpty();
        }
    }

    private static void updateUser(TestCluster cluster, User user) {
        AdminChange change = cluster.openSession("admin1")
                .getAdministration()
                .proposeChange(new AdminAction.UpdateUser(user), "New role")
                .join();
        cluster.openSession("admin2")
                .getAdministration()
                .approveChange(change.id(), null)
                .join();
    }

    private static void verifyStation(Browser browser) {
        browser.clickButton("Verify station…");
        browser.waitForText("dialog .signature", "Signed by operator1");
        browser.typeText("[name=justification]", "Site test" + Keys.ENTER);
        browser.waitForText(".heading .obstacle", "No point awaits your signature.");
    }

    private static String exportFile(Browser browser, Path file) throws IOException {
        browser.clickButton("Export CSV");
        waitUntil(() -> file, Files::exists);
        return Files.readString(file);
    }
}
