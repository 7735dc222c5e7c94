package io.interlock.systemtests.controlroom;

import static io.interlock.core.model.SwitchKind.BREAKER;
import static io.interlock.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.core.api.AdminAction;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Alarm;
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
