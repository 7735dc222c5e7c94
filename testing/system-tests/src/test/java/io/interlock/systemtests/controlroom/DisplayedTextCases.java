package io.interlock.systemtests.controlroom;

import static io.interlock.core.model.SwitchKind.BREAKER;
import static io.interlock.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.core.api.AdminAction;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Alarm;
import io.interlock.core.api.User;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.model.Action;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Texts that must stay true while the state changes. */
abstract class DisplayedTextCases extends AbstractConsoleCases {
    private static final String BREAKER = "S12.132.D2B.Q0";

    @Test
    void namesTheBreakerThatKeepsATripAlarmActive() {
        String stillOpen = "S9.33.F1.Q0";
        String reclosed = "S9.33.F2.Q0";
        browser.openPage("alarms");
        try {
            for (String breaker : List.of(stillOpen, reclosed)) {
                cluster.updateField("/devices/" + breaker, "{'position': 'OPEN'}");
                browser.waitForText("tbody", breaker + " (load");
            }
            cluster.updateField("/devices/" + reclosed, "{'position': 'CLOSED'}");

            browser.waitForText("tbody", "Still active for " + stillOpen + ".");
        } finally {
            cluster.updateField("/devices/" + stillOpen, "{'position': 'CLOSED'}");
        }
        Session session = cluster.openSession("operator1");
        waitUntil(
                () -> session.getSupervision()
                        .listAlarms(Map.of("station", "S9"))
                        .join(),
                alarms -> alarms.stream().noneMatch(alarm -> alarm.state() == Alarm.State.ACTIVE));
    }

    @Test
    void countsAStepThatWasDoneOutOfTurn() {
        Session session = cluster.openSession("operator1");
        List<ScheduleStep> steps = Stream.of("S1.132.L4.Q0", BREAKER)
                .map(device -> new ScheduleStep(device, Action.OPEN, false, null))
                .toList();
        String id = session.getOrders()
                .createOrder("Out of turn", steps, false, List.of())
                .join()
                .id();
        session.getOrders().startOrder(id, false).join();
        moveDevice(session, BREAKER, Action.OPEN);
        try {
            browser.openPage("orders?id=" + id);

            browser.waitForText(".heading", "1 of 2");
        } finally {
            session.getOrders().cancelOrder(id).join();
            moveDevice(session, BREAKER, Action.CLOSE);
        }
    }

    @Test
    void showsAProposalOfOnesOwnAsWithdrawn() {
        AdminChange change = proposeChange(new AdminAction.SuspendSensor("S1.132.L1.VT", 60));
        cluster.openSession("admin1")
                .getAdministration()
                .rejectChange(change.id())
                .join();
        browser.openPage("administration");

        browser.waitForText("tr:has([data-value=WITHDRAWN])", "S1.132.L1.VT");
    }

    @Test
    void showsNoPreviewWhileACommandAwaitsItsReply() {
        browser.searchElement("S5.33.F1.Q0");
        browser.waitForElement("aside .preview");
        browser.holdRequests("/v1/commands");
        browser.clickButton("Open now");
        browser.waitForHeldRequest();

        assertThat(browser.countElements("aside .preview")).isZero();
        browser.restoreRequests();
        browser.waitForElement(".decision [data-value=REFUSED]");
    }

    @Test
    void removesTheNoteAboutAnOverrideWithItsStep() {
        String feeder = "S10.33.F1.Q0";
        Session session = cluster.openSession("operator1");
        List<ScheduleStep> steps = List.of(
                new ScheduleStep(BREAKER, Action.OPEN, false, null),
                new ScheduleStep(feeder, Action.OPEN, false, null),
                new ScheduleStep(BREAKER, Action.CLOSE, false, null));
        String id = session.getOrders()
                .createOrder("Override", steps, false, List.of())
                .join()
                .id();
        session.getOrders().startOrder(id, false).join();
        browser.openPage("orders?id=" + id);
        browser.runStepsUntil("Step 2 needs an override.");
        cluster.updateField("/devices/" + feeder, "{'position': 'OPEN'}");
        try {
            browser.waitForText("aside h2", "Step 3");

            assertThat(browser.executeScript("return document.querySelector('aside').textContent"))
                    .asString()
                    .doesNotContain("needs an override");
        } finally {
            session.getOrders().cancelOrder(id).join();
            moveDevice(session, feeder, Action.CLOSE);
            moveDevice(session, BREAKER, Action.CLOSE);
        }
    }

    @Test
    void showsNoEmptyAdviceForASwitchThatIsInPosition() {
        browser.searchElement(BREAKER);
        browser.clickButton("Close");
        browser.clickButton("Request permit");
        browser.waitForElement(".decision ~ [data-code=ALREADY_IN_POSITION]");
        waitUntil(
                () -> (String) browser.executeScript("return document.querySelector('aside').textContent"),
                text -> !text.contains("What would clear this?"));

        assertThat(browser.countElements(".remedy")).isZero();
    }

    @Test
    void namesTheWindingOfAPortableEarthInItsDialog() {
        browser.executeScript("""
                return import('/console/tag-actions.js').then(actions => document.querySelector('main').prepend(
                    actions.createTagActions(
                        {id: 't', kind: 'PORTABLE_EARTH', transformer: 'S2.T1', node: 'S2.132.T1', owners: ['operator1']})));
                """);
        browser.clickButton("Remove…");

        browser.waitForText("dialog h2", "winding S2.132.T1");
    }

    @Test
    void updatesTheAreaInTheTooltipOfTheHeader() {
        User user = cluster.openSession("operator1").getUser().join();
        browser.waitForElement("header .user[title$='all stations']");
        applyChange(new AdminAction.UpdateUser(new User(user.name(), user.roles(), false, List.of(), false)));
        try {
            browser.waitForElement("header .user[title$='no station']");
        } finally {
            applyChange(new AdminAction.UpdateUser(user));
        }
    }

    @Test
    void includesTheSecondOfTheEndTime() {
        Object spanMs = browser.executeScript("""
                return import('/console/local-time.js')
                    .then(time => time.parseLocalTime('03:12:05', true) - time.parseLocalTime('03:12:05'));
                """);

        assertThat(spanMs).isEqualTo(1_000L);
    }

    @Test
    void fitsTheHeaderIntoANarrowWindow() {
        browser.setWindowWidth(1024);

        waitUntil(() -> browser.evaluateNumber("innerWidth") <= 1024);
        assertThat(browser.evaluateNumber("document.querySelector('header > button').getBoundingClientRect().right"))
                .isLessThanOrEqualTo(1024);
    }
}
