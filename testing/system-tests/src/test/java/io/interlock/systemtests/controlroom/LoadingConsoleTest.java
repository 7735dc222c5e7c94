package io.interlock.systemtests.controlroom;

import static io.interlock.core.model.Position.CLOSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.systemtests.harness.ClusterLogReporter;
import io.interlock.systemtests.harness.Programs;
import io.interlock.systemtests.harness.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** The console on a grid with ratings and powers, in a real browser. */
@ExtendWith(ClusterLogReporter.class)
class LoadingConsoleTest {
    @Test
    void showsLoadingsRisksAndTheLimitsOfASupplyPlan(@TempDir Path directory) {
        Programs.requireProgram("chromium");
        Programs.requireProgram("chromedriver");
        ModelDefinition model = new TestNetworkBuilder()
                .addSource("G", "a", 2_000)
                .addBreaker("A1", "a", "a1", CLOSED)
                .addBreaker("A2", "a", "a2", CLOSED)
                .selectStation("B")
                .addBreaker("B1", "b1", "b", CLOSED)
                .addBreaker("B2", "b2", "b", CLOSED)
                .addBreaker("F1", "b", "d1", CLOSED)
                .addLoad("D1", "d1", 84, 1)
                .addBreaker("F2", "b", "d2", CLOSED)
                .addLoad("D2", "d2", 40, 2)
                .addRatedLine("L1", "a1", "b1", 10, 100)
                .addRatedLine("L2", "a2", "b2", 10, 100)
                .buildDefinition();
        try (Browser browser = new Browser();
                TestCluster cluster = TestCluster.start(directory, model, options -> options.withGateways(1))) {
            browser.signIn(cluster.getUrl("r1"), cluster.getClusterFile().getToken("operator1"));
            browser.waitForText(".loadings [data-loading=normal]", "≤ 65%");
            browser.openPage("station?id=A&select=A1");
            browser.waitForText("aside .reason[data-code=BRANCH_OVERLOAD]", "line L2");
            browser.waitForText("aside .risk[data-kind=SINGLE_FEED]", "a trip of line L2 would cut off: D1, D2");
            browser.waitForText("aside .loadings", "% of 100 MW");
            browser.saveScreenshot("overload-preview");

            List.of("F2", "A1").forEach(id -> cluster.updateField("/devices/" + id, "{'position': 'OPEN'}"));
            browser.openPage("grid");
            browser.waitForText(".figures", "40 MW Power off");
            browser.waitForElement(".lines [data-id=L2][data-loading=high]");
            browser.saveScreenshot("line-loading");
            browser.openPage("plans?tab=Releases");
            browser.clickRowButton("F2", "Release…");
            browser.typeText("[name=justification]", "Patrolled" + Keys.ENTER);
            browser.waitForText("tbody", "operator1");
            browser.openPage("plans?tab=Supply&scope=grid");
            browser.waitForText("tr:has([data-value=BRANCH_OVERLOAD])", "line L2");
            browser.waitForText(".figures", "40 MW Not restored");
            browser.saveScreenshot("supply-overload");
            browser.typeText("[name=maxStepPercent]", "1.5" + Keys.ENTER);
            browser.waitForText("tr:has([data-value=STEP_LIMIT])", "over 1.5% of it");

            browser.clickButton("Sources");
            browser.clickButton("Mark unavailable…");
            browser.typeText("[name=justification]", "Turbine fault" + Keys.ENTER);
            browser.waitForText("tr:has([data-value=UNAVAILABLE])", "operator1: Turbine fault");
            browser.saveScreenshot("sources");
            browser.openPage("plans?tab=Supply&scope=grid");
            browser.waitForText("tr:has([data-value=SOURCE_UNAVAILABLE])", "Turbine fault");
            assertThat(browser.getScriptErrors()).isEmpty();
        }
    }
}
