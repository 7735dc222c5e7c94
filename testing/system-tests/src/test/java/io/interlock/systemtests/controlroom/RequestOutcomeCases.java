package io.interlock.systemtests.controlroom;

import static io.interlock.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Decision;
import io.interlock.core.model.Action;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** The operator learns the outcome of each request, and sends only the intended one. */
abstract class RequestOutcomeCases extends AbstractConsoleCases {
    private static final String BREAKER = "S12.132.D2B.Q0";

    /** Its opening is refused, because it interrupts a load. */
    private static final String FEEDER = "S5.33.F1.Q0";

    @Test
    void selectsTheActionOfAStepWhoseDeviceIsAlreadyInPosition() {
        Session other = cluster.openSession("operator2");
        String breaker = "S1.132.L4.Q0";
        String link = ".remedy a[href*='select=" + breaker + "']";
        browser.searchElement("S1.132.L4.Q9");
        browser.clickButton("Request permit");
        browser.waitForElement(link);
        String fragment = (String) browser.executeScript("return document.querySelector(arguments[0]).hash", link);
        moveDevice(other, breaker, Action.OPEN);
        try {
            browser.openPage(fragment);
            browser.waitForElement("aside .reading [data-value=OPEN]");

            browser.waitForText(".choice .active", "Open");
        } finally {
            moveDevice(other, breaker, Action.CLOSE);
        }
    }

    @Test
    void notifiesOfARefusalThatArrivesAfterAnotherSelection() {
        browser.searchElement(FEEDER);
        browser.holdRequests("/v1/commands");
        browser.clickButton("Open now");
        browser.searchElement("S5.400.BC.Q0");
        browser.restoreRequests();

        browser.waitForText(".notices:has([data-value=REFUSED])", "Your command to OPEN " + FEEDER);
    }

    @Test
    void keepsANoticeOfACommandWithoutAReplyUntilItIsDismissed() {
        browser.searchElement(FEEDER);
        browser.dropReplies("/v1/commands");
        browser.clickButton("Open now");

        browser.waitForText(".notices:has([data-value=UNKNOWN])", "Your command to OPEN " + FEEDER);
        browser.reloadPage();
        browser.clickElement(".notices .note:has([data-value=UNKNOWN]) button");
        browser.reloadPage();
        assertThat(browser.countElements(".notices [data-value=UNKNOWN]")).isZero();
    }

    @Test
    void followsADispatchWithoutAReplyAfterItsDialogIsClosed() {
        Session session = cluster.openSession("operator1");
        browser.openPage("permits");
        String permitId = session.requestPermit(BREAKER, Action.OPEN).join().permitId();
        browser.clickButton("Dispatch…");
        browser.dropReplies("/dispatch");
        browser.clickButton("Dispatch");
        try {
            browser.clickButton("Back");
            browser.waitForText(".notices:has([data-value=UNKNOWN])", "Your command to OPEN " + BREAKER);

            browser.restoreRequests();
            browser.waitForText(".notices:not(:has([data-value=UNKNOWN]))", "It was accepted");
        } finally {
            session.awaitFieldResult(permitId).join();
            moveDevice(session, BREAKER, Action.CLOSE);
        }
    }

    /** The delayed attempts stand for those that wait in the sockets of paused replicas. */
    @Test
    void neverExecutesACommandAfterGivingUpOnIt() {
        browser.searchElement(BREAKER);
        browser.executeScript("""
                const send = window.originalFetch = fetch;
                const delayedAttempts = [];
                window.releaseRequests = () => delayedAttempts.slice(0, 10).forEach(attempt => attempt());
                window.fetch = (url, options) => url.endsWith("/v1/commands")
                    ? Promise.reject(delayedAttempts.push(() => send(url, {...options, signal: null})))
                    : send(url, options);
                """);
        browser.clickButton("Open now");
        browser.waitForText(".notices:has([data-value=UNKNOWN])", "Your command to OPEN " + BREAKER);

        browser.restoreRequests();

        browser.waitForText(".notices:has([data-value=EXPIRED])", "will never be executed");
        browser.waitForElement("aside .reading [data-value=CLOSED]");
    }

    /** No original leaves the browser, as if every replica that it tries were paused. */
    @Test
    void showsTheAnswerOfTheLeaderToACopy() {
        cluster.openSession("admin1")
                .getAdministration()
                .transferLeadership("r2")
                .join();
        browser.searchElement(FEEDER);
        browser.executeScript("""
                const send = fetch;
                window.fetch = (url, options) => url.endsWith("/v1/commands") && !options.headers["interlock-copy"]
                    ? new Promise(() => {})
                    : send(url, options);
                """);
        browser.clickButton("Open now");

        browser.waitForElement("aside .decision [data-value=REFUSED]");
    }

    @Test
    void notifiesOfACommandThatAReloadInterrupted() {
        browser.searchElement(FEEDER);
        browser.holdRequests("/v1/commands");
        browser.clickButton("Open now");
        browser.waitForHeldRequest();
        browser.reloadPage();

        browser.waitForText(".notices:has([data-value=UNKNOWN])", "Your command to OPEN " + FEEDER);
    }

    @Test
    void replacesAnEndedPermitWithTheOutstandingOne() {
        browser.searchElement(BREAKER);
        browser.clickButton("Request permit");
        browser.clickButton("Cancel permit");
        browser.waitForElement(".permit [data-value=CANCELLED]");
        cluster.openSession("operator1").requestPermit(BREAKER, Action.OPEN).join();

        browser.waitForElement(".permit [data-value=ISSUED]");
        browser.clickButton("Cancel permit");
        browser.waitForText(".permit", "Permit to OPEN cancelled requested ");
    }

    @Test
    void showsTheRecordedVerdictOfADecisionInTheReplay() {
        Session session = cluster.openSession("operator2");
        String permitId = session.requestPermit(BREAKER, Action.OPEN).join().permitId();
        Decision dispatch = session.dispatchPermit(permitId).join();
        session.awaitFieldResult(permitId).join();
        Decision refusal = session.requestPermit(BREAKER, Action.OPEN).join();
        moveDevice(session, BREAKER, Action.CLOSE);

        Map.of("DISPATCHED", dispatch, "REFUSED", refusal).forEach((outcome, decision) -> {
            browser.openPage("journal?device=" + BREAKER);
            browser.clickElement("tr:has([title='" + decision.decisionId() + "']) a");
            browser.waitForText("aside .preview:has([data-value=" + outcome + "])", "operator2");
            browser.waitForText(".choice .active", "Open?");
        });
    }

    @Test
    void loadsTheReplayAfterAnOutage() {
        browser.dropReplies("/v1/replay?");
        browser.openPage("replay");
        browser.waitForText(".canvas .error-text", "No replica responds");
        browser.clickButton("Previous event");
        browser.waitForText(".notification", "No state is shown");
        browser.restoreRequests();

        browser.waitForText(".replay-banner", "Replay of");
    }

    @Test
    void offersPastedRowsForCorrection() {
        String rows = "device,action\nS99.Q0,open";
        browser.openPage("orders");
        pasteSchedule(rows);
        browser.waitForText("main [role=alert]", "S99.Q0");
        browser.clickButton("Paste rows…");

        browser.waitForText("textarea", rows);
    }

    @Test
    void proposesOneTokenWhenTheDialogIsFilledAgainAfterALostReply() {
        switchUser("admin1");
        browser.openPage("administration?tab=Users");
        browser.dropReplies("/v1/changes");
        proposeToken();
        waitUntil(this::listTokenProposals, proposals -> !proposals.isEmpty());
        browser.reloadPage();
        proposeToken();
        browser.waitForElement("dialog .secret");

        List<AdminChange> proposals = listTokenProposals();
        proposals.forEach(change -> cluster.openSession("admin1")
                .getAdministration()
                .rejectChange(change.id())
                .join());
        assertThat(proposals).hasSize(1);
    }

    private void proposeToken() {
        browser.clickRowButton("operator2", "Issue token…");
        browser.typeText("[name=label]", "laptop");
        browser.typeText("[name=justification]", "lost reply" + Keys.ENTER);
    }

    private List<AdminChange> listTokenProposals() {
        return cluster.openSession("admin1").getAdministration().listProposedChanges().join().stream()
                .filter(change -> change.justification().equals("lost reply"))
                .toList();
    }
}
