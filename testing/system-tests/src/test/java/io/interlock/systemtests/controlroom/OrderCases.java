package io.interlock.systemtests.controlroom;

import static io.interlock.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Request;
import io.interlock.core.api.Role;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.User;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.model.Action;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** Schedules, plans and switching orders. */
abstract class OrderCases extends AbstractConsoleCases {
    private static final String BREAKER = "S12.132.D1A.Q0";
    private static final String DISCONNECTOR = "S12.132.D1A.Q1";

    @Test
    void isolatesEquipmentAndReversesTheOrder(@TempDir Path directory) throws IOException {
        browser.openPage("plans");
        browser.clickElement("option[value=TRANSFORMER]");
        browser.typeText("[name=id]", "s12.t1 " + Keys.ENTER);
        browser.waitForText(".study", "safe");
        browser.reloadPage();
        browser.clickButton("Store as order…");
        browser.clickElement("[name=requireApproval]");
        browser.clickButton("Store");
        browser.waitForText("aside .obstacle", "A second operator must approve it.");
        switchUser("operator2");
        browser.clickButton("Approve");
        runOrder();

        browser.setDownloadDirectory(directory);
        browser.clickButton("Export CSV");
        Path export =
                directory.resolve("order-" + browser.executeScript("return location.hash.split('=')[1]") + ".csv");
        waitUntil(() -> export, Files::exists);
        assertThat(Files.readString(export)).contains("S12.33.T1.Q8", "operator2");
        browser.executeScript("dispatchEvent(new Event('beforeprint'))");
        browser.waitForText(".print-only", "CLOSE S12.33.T1.Q8");

        browser.clickButton("Reverse");
        storeOrder();
        browser.waitForText("main", "reverses the approved order");
        switchUser("operator1");
        browser.clickButton("Approve");
        runOrder();
        assertThat(cluster.openSession("operator1")
                        .getSupervision()
                        .listOpenSwitches("S12")
                        .join()
                        .switches())
                .isEmpty();
    }

    @Test
    void runsAScheduleThroughAnOverride() {
        browser.openPage("orders");
        pasteSchedule("device,action\nS13.33.F1.Q0,open\nS13.33.F1.Q0,close");
        browser.waitForText(".study", "needs override for step 1");
        storeOrder();
        browser.clickButton("Start");
        browser.waitForText("aside .obstacle", "Step 1 needs an override.");
        browser.clickButton("Request permit");
        browser.clickButton("Override…");
        browser.typeText("[name=justification]", "agreed" + Keys.ENTER);
        browser.waitForElement(".override [data-value=REQUESTED]");
        Session approver = cluster.openSession("operator2");
        approver.approveOverride(approver.listOverrides().join().getLast().id()).join();
        browser.clickButton("Request with override");
        browser.waitForElement(".permit [data-value=ISSUED]");
        browser.reloadPage();
        browser.clickButton("Dispatch");
        browser.waitForText("aside h2", "Step 2: CLOSE");
        runRemainingSteps();
    }

    @Test
    void showsALateUnsafeStepAndKeepsNothingRunnableAfterARejection(@TempDir Path directory) throws IOException {
        String safeRows = "device,action\n" + (BREAKER + ",open\n" + BREAKER + ",close\n").repeat(125);
        browser.openPage("orders");
        uploadSchedule(directory.resolve("unsafe.csv"), safeRows + "S12.33.F1.Q8,close\n");
        browser.waitForText("tr.current", "251");
        browser.reloadPage();
        browser.waitForElement(".refused-step[open] [data-code=EARTH_NOT_ISOLATED]");
        browser.waitForText(".primary:disabled + .obstacle", "Each step must be safe");
        browser.saveScreenshot("unsafe-schedule");

        uploadSchedule(directory.resolve("safe.csv"), safeRows);
        browser.waitForElement(".primary:enabled");
        uploadSchedule(directory.resolve("invalid.csv"), "device,action\nS99.Q0,open\n");
        browser.waitForText("main [role=alert]", "S99.Q0");
        assertThat(browser.countElements("main .primary, main tr")).isZero();
    }

    @Test
    void followsTagsAndOtherOperatorsThroughAFailoverAndAHandover() {
        openOrder(
                createStep(BREAKER, Action.OPEN),
                createStep(DISCONNECTOR, Action.OPEN),
                createStep(DISCONNECTOR, Action.CLOSE),
                createStep(BREAKER, Action.CLOSE));
        Session other = cluster.openSession("operator2");
        String tagId = other.addTag(new Request.AddTag(null, TagKind.DO_NOT_OPERATE, DISCONNECTOR, null, null, "Work"))
                .join()
                .id();
        browser.waitForText("aside .obstacle", "Step 2 is unsafe.");
        other.removeTag(tagId).join();
        browser.clickButton("Start");
        browser.waitForText("aside h2", "Step 1");
        other.submitCommand(new Request.Command("elsewhere", BREAKER, Action.OPEN, false, null, true))
                .join();
        browser.waitForText("tbody tr", "operator2");
        browser.saveScreenshot("order");

        cluster.getProcess("r1").kill();
        try {
            browser.waitForElement("[data-freshness=current] .status:is([title$=r2], [title$=r3])");
            browser.clickButton("Hand over…");
            browser.clickElement("option[value=operator2]");
            browser.clickButton("Hand over");
            browser.waitForText("aside", "operator2 runs this order.");
            browser.waitForText(".toolbar", "Only operator2 or a supervisor");
            browser.openPage("tags");
            switchUser("operator2");
            browser.waitForText(".notices", "operator1 handed you the order '" + MARKUP);
            browser.clickElement(".notices [data-value=HANDOVER] + a");
            runRemainingSteps();
            browser.waitForElement(".notices:not(:has([data-value=HANDOVER]))");
        } finally {
            cluster.getProcess("r1").restart();
        }
    }

    @Test
    void stopsARunAtAFailedStep() {
        String breaker = "S12.132.D2B.Q0";
        cluster.updateField("/devices/" + breaker, "{'stuck': 'AT_START'}");
        openOrder(createStep(breaker, Action.OPEN), createStep(breaker, Action.CLOSE));
        browser.clickButton("Start");
        browser.clickButton("Run all steps…");
        browser.clickButton("Run all steps");
        browser.waitForElement(".permit [data-value=FAILED]");
        browser.waitForText("aside", "The run has stopped. Step 1 has not completed.");
        cluster.updateField("/devices/" + breaker, "{'stuck': 'NONE'}");
        runRemainingSteps();
    }

    @Test
    void showsSideEffectsToAnApproverWhoRejectsTheOrder() {
        String id = cluster.openSession("operator2")
                .getOrders()
                .createOrder(MARKUP, List.of(createStep("S13.33.F1.Q0", Action.OPEN)), true, List.of())
                .join()
                .id();
        browser.clickElement(".notices [data-value=ORDER_APPROVAL] + a[href$='" + id + "']");
        browser.waitForText("main section", "Loads that lose supply");
        browser.saveScreenshot("order-approval");
        browser.clickButton("Reject…");
        browser.typeText("[name=reason]", MARKUP + Keys.ENTER);
        browser.waitForText(".stop-reason", MARKUP);
        browser.waitForText("tbody", "S13.33.F1.Q0");
        browser.waitForElement(".notices:not(:has([data-value=ORDER_APPROVAL]))");

        String ownId = cluster.openSession("operator1")
                .getOrders()
                .createOrder(MARKUP, List.of(createStep(BREAKER, Action.OPEN)), true, List.of())
                .join()
                .id();
        cluster.openSession("operator2")
                .getOrders()
                .cancelOrder(ownId, "wrong bay")
                .join();
        browser.waitForText(".notices", "cancelled by operator2: wrong bay");
    }

    @Test
    void showsAStopAndKeepsTheStepsOfACancelledOrder() {
        String second = "S12.132.D2B.Q0";
        String id = openOrder(
                createStep(BREAKER, Action.OPEN),
                createStep(DISCONNECTOR, Action.OPEN),
                createStep(second, Action.OPEN));
        browser.clickButton("Start");
        browser.clickButton("Request permit");
        browser.waitForText(".under-way", "Step 1");
        switchUser("operator2");
        browser.waitForText(".under-way", "Step 1");
        browser.waitForElement(".study [data-value=SAFE]");
        switchUser("operator1");
        browser.clickButton("Dispatch");
        browser.waitForText("aside h2", "Step 2");
        browser.clickButton("Request permit");
        browser.waitForElement(".permit [data-value=ISSUED]");

        cluster.updateField("/devices/" + BREAKER, "{'position': 'CLOSED'}");
        browser.waitForText("tbody .interruption", "was closed again without a permit");
        browser.waitForElement(".heading [data-value=STOPPED]");
        browser.waitForElement(".notices [data-value=CANCELLED]");
        browser.saveScreenshot("order-stopped");
        assertThat(browser.isPrinted(".notices")).isFalse();
        assertThat(
                        browser.evaluateNumber(
                                "document.querySelector('.notices').getBoundingClientRect().top - document.querySelector('main').getBoundingClientRect().bottom"))
                .isNotNegative();
        browser.clickButton("Resume…");
        browser.typeText("[name=justification]", "closed for a test" + Keys.ENTER);
        browser.waitForText("tbody .interruption", "Resolved by operator1");

        cluster.openSession("operator2")
                .submitCommand(new Request.Command("out of turn", second, Action.OPEN, false, null, true))
                .join();
        browser.waitForText("tbody", "operator2, out of turn");
        cluster.openSession("operator1").getOrders().cancelOrder(id).join();
        browser.reloadPage();
        browser.waitForText("tbody", "operator2, out of turn");
        browser.clickButton("Reverse");
        browser.waitForText("tbody", "CLOSE " + second);
        storeOrder();
        runOrder();
    }

    @Test
    void warnsOfMissingAuthorityBeforeTheFirstStep() {
        applyChange(new AdminAction.UpdateUser(
                new User("operator9", List.of(Role.OPERATOR), false, List.of("S12"), false)));
        switchUser("operator9");
        openOrder(createStep(BREAKER, Action.OPEN), createStep("S13.33.F1.Q0", Action.OPEN));
        browser.clickButton("Start…");
        browser.waitForText("dialog", "You have no authority for step 2.");
        browser.clickButton("Start");
        browser.clickButton("Cancel order…");
        browser.clickButton("Cancel order");
        browser.waitForText("main", "cancelled by operator9");
    }

    private static ScheduleStep createStep(String device, Action action) {
        return new ScheduleStep(device, action, false, MARKUP);
    }

    private String openOrder(ScheduleStep... steps) {
        browser.openPage("orders");
        SwitchingOrder order = cluster.openSession("operator1")
                .getOrders()
                .createOrder(MARKUP, List.of(steps), false, List.of())
                .join();
        browser.clickElement("tr[data-key='" + order.id() + "'] a");
        browser.waitForElement(".study");
        return order.id();
    }

    private void uploadSchedule(Path file, String content) throws IOException {
        browser.typeText("[type=file]", Files.writeString(file, content).toString());
        browser.waitForText("h1", file.getFileName().toString());
    }
}
