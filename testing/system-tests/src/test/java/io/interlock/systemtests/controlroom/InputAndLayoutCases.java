package io.interlock.systemtests.controlroom;

import static io.interlock.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.model.Action;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** Input that must not be lost, the keyboard focus, and legible diagrams. */
abstract class InputAndLayoutCases extends AbstractConsoleCases {
    private static final String BREAKER = "S12.132.D2B.Q0";

    @Test
    void keepsASecretUntilItIsConfirmedAsCopied() {
        browser.openPage("administration?tab=Tokens");
        browser.clickButton("Create own token…");
        browser.typeText("[name=label]", "spare" + Keys.ENTER);
        browser.waitForElement("dialog[open] .secret");

        browser.pressKeys(Keys.ENTER, Keys.ENTER, Keys.ESCAPE, Keys.ESCAPE);

        browser.clickElement("dialog[open] .secret + label [name=isCopied]");
        browser.clickButton("Done");
        browser.waitForElement("body:not(:has(dialog)) main :focus");
    }

    @Test
    void appliesADateWithoutATime() {
        Decision refusal = cluster.openSession("operator7")
                .requestPermit(BREAKER, Action.CLOSE)
                .join();
        LocalDate date = LocalDate.ofInstant(Instant.ofEpochMilli(refusal.wallTimeMs()), ZoneId.systemDefault());
        for (String page : List.of("history", "journal")) {
            browser.openPage("%s?user=operator7&from=%s&to=%s".formatted(page, date, date));
            browser.waitForElement("tbody [data-value=REFUSED]");
            browser.replaceText("[name=from]", "");
            browser.replaceText("[name=to]", date.minusDays(1).toString());
            browser.waitForText("main:not(:has([role=alert])) h2", "none");
            browser.replaceText("[name=to]", "2026-02-30");
            browser.waitForText("main [role=alert]", "is not a time");
        }
        browser.openPage("replay");
        browser.waitForElement("[data-status=ready]");
        browser.replaceText("[name=time]", "2001-01-01");
        browser.waitForText(".canvas .error-text", "history starts at");
    }

    @Test
    void keepsTheNotesColumnOfASchedule() {
        browser.openPage("orders");
        pasteSchedule("Device,Action,Notes,Remarks\n" + BREAKER + ",open," + MARKUP + ",call first");

        browser.waitForText("tbody", MARKUP + "; call first");
    }

    @Test
    void keepsTheFocusInThePanelWithoutDispatchingOnASecondEnter() {
        browser.searchElement(BREAKER);
        browser.pressTabUntil("Request permit");
        browser.pressKeys(Keys.ENTER);
        browser.waitForElement("aside:focus-within:not(:has(button:focus)) .permit [data-value=ISSUED]");

        browser.pressKeys(Keys.ENTER);
        assertThat(browser.pressTabUntil("Cancel permit")).isOne();
        browser.pressKeys(Keys.ENTER);

        browser.waitForElement("aside:focus-within .permit [data-value=CANCELLED]");
    }

    @Test
    void showsTheWholeUserNameBesideLargeCounters() {
        browser.executeScript(
                "document.styleSheets[0].insertRule('nav [href=\"#alarms\"], nav [href=\"#permits\"] { min-width: 125px }', document.styleSheets[0].cssRules.length)");

        assertThat(browser.hasHorizontalOverflow("header .user")).isFalse();
        assertThat(browser.hasHorizontalOverflow("header")).isFalse();
    }

    @Test
    void opensStationsWithLegibleLabels() {
        for (String page : List.of("station?id=S1", "station?id=S5", "station?id=S12", "replay?id=S5")) {
            browser.openPage(page);
            browser.waitForElement(".minimap rect[width]");
            waitUntil(() -> browser.evaluateNumber("""
                    Math.min(...[...document.querySelectorAll('text[data-style]')]
                        .map(label => parseFloat(getComputedStyle(label).fontSize) * label.getScreenCTM().a))"""), pixels -> pixels > 10.5);
            browser.saveScreenshot(page.replace("?id=", "-"));
        }
    }
}
