package io.interlock.systemtests.controlroom;

import static io.interlock.core.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.core.api.Request;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.model.Action;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** The journal and the replay. */
abstract class ReplayCases extends AbstractConsoleCases {
    private static final String BREAKER = "S20.33.F1.Q0";
    private static final String SYMBOL = ".symbol[data-id='" + BREAKER + "']";

    @Test
    void reconstructsAnIncidentFromTheJournal(@TempDir Path downloads) {
        Session operator = cluster.openSession("operator2");
        cluster.updateField("/devices/" + BREAKER, "{'position': 'OPEN'}");
        waitUntil(
                () -> operator.getSupervision()
                        .listAlarms(Map.of("station", "S20"))
                        .join(),
                alarms -> alarms.size() == 2);
        operator.getSupervision()
                .releaseSwitches(new Request.ReleaseSwitches(null, List.of(BREAKER), false, null, MARKUP))
                .join();
        Tag tag = operator.addTag(
                        new Request.AddTag("replay", TagKind.DO_NOT_OPERATE, BREAKER, null, null, "crew at the tower"))
                .join();
        operator.requestPermit(BREAKER, Action.CLOSE).join();
        operator.removeTag(tag.id()).join();
        operator.submitCommand(new Request.Command("replay-close", BREAKER, Action.CLOSE, false, null, true))
                .join();

        browser.clickElement("nav [href='#journal']");
        browser.typeText("[name=device]", BREAKER + Keys.ENTER);
        browser.waitForText("tr:has([data-value=RELEASED])", "Justification: " + MARKUP);
        browser.waitForText("tr:has([data-value=CLOSED])", "operator2");
        browser.saveScreenshot("journal");
        browser.setDownloadDirectory(downloads);
        browser.clickButton("Export CSV");
        waitUntil(() -> Files.exists(downloads.resolve("journal.csv")), exists -> exists);
        assertThat(downloads.resolve("journal.csv"))
                .content(UTF_8)
                .contains("crew at the tower", "opened without a command");

        browser.typeText("[name=event]", "refused" + Keys.ENTER);
        browser.waitForElement("tbody:has([data-value=REFUSED]):not(:has([data-value=CLOSED]))");
        browser.clickElement("tr:has([data-value=REFUSED]) a");
        browser.waitForText(".replay-banner", "NOT LIVE");
        browser.waitForElement(SYMBOL + ".tripped.tagged.selected[data-reading=OPEN]");
        browser.waitForText("aside .preview", "The command of operator2 was refused");
        browser.waitForText("aside .tags", "crew at the tower");
        browser.waitForText("aside .alarms", "trip");
        browser.saveScreenshot("replay-station");
        assertThat(browser.executeScript(
                        "return [...document.querySelectorAll('aside button')].map(button => button.textContent)"))
                .isEqualTo(List.of("Open?", "Close?"));

        browser.clickButton("Next event");
        browser.waitForText("aside .record", "refused");
        browser.waitForText("aside .preview", "Would have been refused");
        browser.clickButton("Next event");
        browser.waitForText("aside .preview", "Would have been permitted");
        browser.waitForElement("[data-status=ready] " + SYMBOL + ":not(.tagged)");
        browser.reloadPage();
        browser.waitForElement(SYMBOL + ".selected[data-reading=OPEN]");

        browser.clickButton("Whole grid");
        browser.waitForElement(".replay-page .markers [data-id=S20][data-state=PARTIAL]");
        browser.saveScreenshot("replay-grid");
        browser.clickElement(".markers [data-id=S20]");
        browser.waitForElement(".replay-page " + SYMBOL + "[data-reading=OPEN]");
        browser.typeText("[type=range]", Keys.END.toString());
        browser.waitForElement(".replay-page " + SYMBOL + "[data-reading=CLOSED]");
        browser.clickElement(".live-link");
        browser.waitForElement("main:not(:has(.replay-banner)) " + SYMBOL);
    }

    @Test
    void findsTheTagsAndReleasesOfALineByItsName() {
        Session operator = cluster.openSession("operator2");
        String breaker = "S2.132.L1.Q0";
        cluster.updateField("/devices/" + breaker, "{'position': 'OPEN'}");
        browser.searchElement(breaker);
        browser.waitForElement(".symbol.tripped[data-id='" + breaker + "']");
        operator.getSupervision()
                .releaseSwitches(new Request.ReleaseSwitches(null, List.of(breaker), false, null, "line patrolled"))
                .join();
        cluster.updateField("/devices/" + breaker, "{'position': 'CLOSED'}");
        Tag hold = operator.addTag(new Request.AddTag("line-hold", TagKind.HOLD, null, null, "L1", "tree felling"))
                .join();

        browser.openPage("tags?text=FELLING+hold");
        browser.waitForText("tbody:not(:has(tr + tr))", "tree felling");
        browser.replaceText("[name=text]", "felling nowhere");
        browser.waitForText("main h2", "none");
        operator.removeTag(hold.id()).join();

        browser.openPage("journal?device=l1+");
        browser.waitForText("tr:has([data-value=RELEASED])", "(line L1 ");
        browser.waitForText("tr:has([data-value=REMOVED])", "HOLD on line L1 ");
        browser.replaceText("[name=device]", "L2");
        browser.waitForElement("main:not(:has([data-value=RELEASED], [role=alert]))");
    }

    @Test
    void saysThatAnEmptyPageIsNotTheEndOfASearch() {
        browser.executeScript("""
                const send = window.fetch;
                window.fetch = (url, options) => url.includes('/v1/journal') && !url.includes('cursor')
                    ? Promise.resolve(Response.json({records: [], nextCursor: '1-0'})) : send(url, options);
                """);
        browser.openPage("journal");

        browser.waitForText(".table-title", "Older records have not been searched yet.");
        browser.clickButton("Older");
        browser.waitForElement(".table-title:not(:has(span))");
    }

    @Test
    void showsNoStateForATimeThatIsNotRetained() {
        browser.openPage("replay?at=2001-01-01T00:00:00Z");

        browser.waitForText(".canvas .error-text", "history starts at");
        browser.waitForText(".replay-banner", "No state is shown.");
        browser.clickButton("+1 min");
        browser.waitForElement(".replay-page .markers");
    }

    @Test
    void warnsOfAHoldOnALiveSection() {
        browser.searchElement("S16.33.BB1");
        browser.clickButton("Add hold…");
        browser.typeText("[name=note]", "Painting" + Keys.ENTER);

        browser.waitForText(".notification.error", "The section was live when this hold was placed.");
        browser.waitForText("aside .error-text", "A hold does not isolate or earth it.");
        browser.clickButton("Remove…");
        browser.clickButton("Remove");
        browser.waitForElement("aside:not(:has(.error-text))");
    }
}
