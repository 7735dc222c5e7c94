package io.interlock.systemtests.controlroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** Commands, overrides and tags in a station. */
abstract class SwitchingCases extends AbstractConsoleCases {
    private static final String EARTHING_SWITCH = "S1.132.L1.Q8";
    private static final String FEEDER_BREAKER = "S1.33.F1.Q0";

    @Test
    void earthsATappedLineOnlyWhileItsRemoteEndsAreFresh() {
        browser.searchElement("L1");
        browser.clickButton("Plan isolation");
        storeOrder();
        browser.clickButton("Start");
        // The first six steps open the breaker and the disconnector of each end.
        for (int step = 1; step <= 6; step++) {
            browser.waitForText("aside h2", "Step " + step + ": OPEN");
            browser.clickButton("Request permit");
            browser.clickButton("Dispatch");
        }
        browser.waitForText("aside h2", "Step 7: CLOSE");

        cluster.updateField("/stations/S2", "{'silent': true}");
        browser.searchElement(EARTHING_SWITCH);
        browser.waitForElement(".symbol[data-id=L1][data-certainty=POSSIBLE]");
        browser.clickButton("Request permit");
        browser.waitForElement(".decision [data-value=REFUSED]");
        browser.waitForText("[data-code=EARTH_NOT_ISOLATED]", MARKUP);
        browser.clickElement(".reason .links a[href$='id=S2']");
        browser.waitForElement(".unknown-cause.on-path[data-id='S2.132.L1.Q9']");
        browser.waitForElement(".halo.on-path");
        browser.waitForText(".remote-selection", MARKUP);
        assertThat(browser.countElements("aside button")).isZero();
        browser.saveScreenshot("remote-selection");

        cluster.updateField("/stations/S2", "{'silent': false}");
        browser.waitForElement(".title [data-value=FRESH]");
        browser.waitForElement("aside:not(:has(.reason))");
        browser.clickElement(".remote-selection a");
        browser.waitForElement(".halo[data-color=EARTHED]");
        browser.clickButton("Request permit");
        browser.waitForText(".permit .countdown", " s");
        browser.clickButton("Dispatch");
        browser.waitForElement(".permit [data-value=COMPLETED]");
        browser.waitForElement(".symbol[data-id=L1][data-color=EARTHED][data-certainty=CERTAIN]");
    }

    @Test
    void completesATwoUserOverrideThroughAReplicaKill() {
        browser.searchElement(FEEDER_BREAKER);
        browser.waitForText("aside", "Loads lost (1)");
        browser.clickButton("Request permit");
        browser.clickButton("Override…");
        browser.typeText("[name=justification]", MARKUP + Keys.ENTER);
        try (Browser second = new Browser()) {
            second.signIn(cluster.getUrl("r2"), cluster.getClusterFile().getToken("operator2"));
            second.clickElement("nav [href='#overrides'][data-count='1']");
            second.waitForText("tbody", MARKUP);
            second.clickButton("Approve…");
            second.clickButton("Approve");
            browser.waitForElement(".override [data-value=APPROVED]");
        }
        cluster.getProcess("r1").kill();
        try {
            browser.clickButton("Request with override");
            browser.clickButton("Dispatch");
            browser.waitForElement("[data-freshness=current] [data-id='" + FEEDER_BREAKER + "'][data-reading=OPEN]");
        } finally {
            cluster.getProcess("r1").restart();
        }
    }

    @Test
    void showsATagOnEveryPageThatItAffects() {
        browser.searchElement("S1.132.L2.Q8");
        browser.clickButton("Add do not operate…");
        browser.typeText("[name=note]", "Work order 17" + Keys.ENTER);
        browser.waitForElement(".tagged.selected");
        browser.clickButton("Request permit");
        browser.waitForElement(".decision ~ [data-code=TAGGED]");

        browser.openPage("orders");
        pasteSchedule("Device;Action\nS1.132.L2.Q8;open");
        browser.waitForElement(".refused-step [data-code=TAGGED]");

        Map.of("history", "Work order 17", "health", "leader", "administration", "Proposed changes", "grid", MARKUP)
                .forEach((page, text) -> {
                    browser.openPage(page);
                    browser.waitForElement("nav .active[href='#" + page + "']");
                    browser.waitForText("main", text);
                    assertThat(browser.countElements(".injected")).isZero();
                });
        browser.clickElement("nav [href='#tags']");
        browser.clickButton("Remove…");
        browser.clickButton("Remove");
        browser.waitForText("main h2", "none");
    }
}
