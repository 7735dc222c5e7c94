package io.interlock.systemtests.controlroom;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.core.api.AdminAction;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.model.Action;
import org.junit.jupiter.api.Test;

/** What the console shows and offers must end with its cause. */
abstract class StalePanelCases extends AbstractConsoleCases {
    private static final String BREAKER = "S12.132.D2B.Q0";

    @Test
    void replacesARefusalAndItsRemedyOnceTheStationReturns() {
        browser.searchElement("S5.400.L5.Q2");
        cluster.updateField("/stations/S5", "{'silent': true}");
        try {
            browser.waitForText(".reading", "Outdated");
            browser.clickButton("Request permit");
            browser.waitForElement(".decision ~ [data-code=POSITION_UNKNOWN] ~ .remedy");
        } finally {
            cluster.updateField("/stations/S5", "{'silent': false}");
        }

        browser.waitForElement(".outdated:not([open]) ~ .preview [data-value=PERMITTED]");
        assertThat(browser.countElements("aside > .reason, .remedy, .unknown-cause"))
                .isZero();
        browser.saveScreenshot("outdated-refusal");
    }

    @Test
    void offersACommandAgainAndKeepsItsResultAmongManyRefusals() {
        Session other = cluster.openSession("operator2");
        browser.searchElement(BREAKER);
        browser.clickButton("Open now");
        browser.waitForElement("aside:not(:has(.danger)) .permit [data-value=COMPLETED]");
        String permitId = moveDevice(other, BREAKER, Action.CLOSE);
        browser.waitForText("aside .danger", "Open now");

        for (int refusalCount = 0; refusalCount < 101; refusalCount++) {
            assertThat(other.requestPermit(BREAKER, Action.CLOSE).join().permitId())
                    .isNull();
        }
        browser.openPage("permits");
        browser.waitForElement("tr[data-key='" + permitId + "'] [data-value=COMPLETED]");
    }

    @Test
    void offersNoOverrideOfARuleThatIsNowLocked() {
        String feeder = "S13.33.F2.Q0";
        cluster.openSession("operator1").requestPermit(feeder, Action.OPEN).join();
        browser.openPage("history?device=" + feeder);
        browser.waitForText("tbody button", "Override…");

        applyChange(new AdminAction.SetRuleMode(ReasonCode.LOAD_INTERRUPTION, RuleMode.LOCKED, null, feeder));

        browser.waitForElement("tbody:has([data-value=REFUSED]):not(:has(button))");
    }
}
