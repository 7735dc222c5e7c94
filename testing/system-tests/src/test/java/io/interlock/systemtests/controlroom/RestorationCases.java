package io.interlock.systemtests.controlroom;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.core.api.Decision;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.model.Action;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** The network diagram, alarms, and the restoration of supply. */
abstract class RestorationCases extends AbstractConsoleCases {
    @Test
    void showsAndRestoresTrippedFeeders() {
        browser.waitForElement(".markers [data-id=S15][data-state=ENERGIZED]");
        List.of("S15.33.F1.Q0", "S15.33.F2.Q0")
                .forEach(id -> cluster.updateField("/devices/" + id, "{'position': 'OPEN'}"));
        browser.waitForText("[data-id=S15][data-state=PARTIAL]:has(.trip-mark) title", "2 trips · 2 loads off");

        browser.clickElement("nav [href='#alarms']:not([data-count='0'])");
        browser.typeText("[name=text]", "s15. ");
        // A later occurrence would stay unacknowledged.
        browser.waitForText("tr:has([data-value=TRIP])", "S15.33.F2.Q0");
        browser.waitForText("tr:has([data-value=LOADS_LOST]) a[href*='select=S15.F2']", "feeder F2");
        browser.clickButton("Acknowledge all…");
        browser.clickButton("Acknowledge all");
        browser.waitForText("tr:has([data-value=TRIP]):has([data-value=ACTIVE])", "Acknowledged by operator1");
        browser.waitForText("tr:has([data-value=TRIP])", "S15.33.F1.Q0 (load ");
        browser.saveScreenshot("acknowledged-alarms");
        browser.openPage("station?id=S15");
        browser.waitForElement(".symbol.tripped[data-id='S15.33.F2.Q0']");
        browser.waitForText("aside .trips", "S15.33.F2.Q0 (load ");
        browser.saveScreenshot("station-trips");
        browser.openPage("alarms");
        browser.clickButton("Uncommanded movements");
        browser.waitForText("tbody", "OPEN S15.33.F2.Q0");
        browser.saveScreenshot("uncommanded-movements");
        browser.openPage("plans?tab=Releases");
        browser.waitForText("tbody", "S15.33.F2.Q0tripped");
        browser.saveScreenshot("releases");

        browser.openPage("plans?tab=Supply&scope=station&name=s15");
        browser.waitForText("main", "has tripped, and no operator has released it");
        browser.clickButton("Release all trips…");
        browser.typeText("[name=justification]", "Patrolled" + Keys.ENTER);
        browser.clickButton("Store as orders…");
        browser.clickButton("Store");
        browser.clickElement("tr:last-child a[href^='#orders?id']");
        runOrder();
        browser.openPage("grid");
        browser.waitForElement(".markers [data-id=S15][data-state=ENERGIZED]:not(:has(.trip-mark))");
        browser.openPage("alarms?text=s15.");
        browser.waitForText("main h2", "none");
    }

    @Test
    void marksASilentStationAndClearsAnAlarmWithTwoOperators() {
        cluster.updateField("/sensors/S18.33.BB1.VT", "{'kv': 0}");
        cluster.updateField("/stations/S19", "{'silent': true}");
        try {
            browser.waitForText("[data-id=S19][data-state=SILENT] title", "3 loads unknown");
            browser.clickElement(".station-group[data-key=SILENT] summary");
            browser.waitForElement(".station-group a[href$='id=S19']");

            browser.openPage("alarms?code=LINK_LOST&text=S19");
            browser.waitForElement("tr:has([data-value=MEDIUM]):has([data-value=ACTIVE])");
            browser.openPage("alarms?code=VOLTAGE_CONTRADICTS_TOPOLOGY");
            browser.clickButton("Acknowledge…");
            browser.clickButton("Acknowledge");
            signClearing();
            browser.waitForText("tbody .obstacle", "A second operator must sign.");
            browser.saveScreenshot("alarms");
            switchUser("operator2");
            browser.waitForElement(".notices [data-value=ALARM_SIGNATURE]");
            browser.clickButton("Clear…");
            browser.waitForText("dialog .signature", "operator1: Fuse failed");
            browser.clickButton("Back");
            signClearing();
            browser.waitForText("main h2", "none");
        } finally {
            cluster.updateField("/sensors/S18.33.BB1.VT", "{'kv': 33}");
            cluster.updateField("/stations/S19", "{'silent': false}");
        }
        browser.openPage("alarms?code=LINK_LOST&text=S19");
        browser.waitForElement("tr:has([data-value=RETURNED])");
        browser.clickButton("Acknowledge…");
        browser.clickButton("Acknowledge");
        browser.waitForText("main h2", "none");
    }

    @Test
    void showsALateOpeningAsInDoubtAndRefusesItsCloseAfterAWithdrawal() throws InterruptedException {
        String breaker = "S11.33.F1.Q0";
        String row = "tr:has(a[href*='" + breaker + "']) ";
        Session session = cluster.openSession("operator2");
        cluster.updateField("/stations/S11", "{'silent': true}");
        try {
            browser.waitForElement("[data-id=S11][data-state=SILENT]");
            Decision opening = submitCommand(session, breaker, Action.OPEN);
            assertThat(session.awaitFieldResult(opening.permitId()).join().state())
                    .isEqualTo(PermitState.IN_DOUBT);
            // A report within the operating window would be attributed to the command.
            Thread.sleep(15_000);
        } finally {
            cluster.updateField("/stations/S11", "{'silent': false}");
        }

        browser.openPage("plans?tab=Releases");
        browser.waitForText(row, "the command of operator2 to open it");
        browser.clickElement(row + "button:last-child");
        browser.typeText("[name=justification]", "Conductor down" + Keys.ENTER);
        browser.waitForText(row, "Conductor down");
        Reason reason = submitCommand(session, breaker, Action.CLOSE).reasons().getFirst();
        assertThat(reason.code()).isEqualTo(ReasonCode.WITHDRAWN_CIRCUIT);
        assertThat(reason.message()).contains("operator1", "Conductor down");

        browser.clickElement(row + "button");
        browser.typeText("[name=justification]", "Repaired" + Keys.ENTER);
        browser.waitForText(row, "Withdraw…");
        moveDevice(session, breaker, Action.CLOSE);
    }

    private static Decision submitCommand(Session session, String device, Action action) {
        return session.submitCommand(
                        new Request.Command(UUID.randomUUID().toString(), device, action, false, null, true))
                .join();
    }

    private void signClearing() {
        browser.clickButton("Clear…");
        browser.typeText("[name=justification]", "Fuse failed" + Keys.ENTER);
    }
}
