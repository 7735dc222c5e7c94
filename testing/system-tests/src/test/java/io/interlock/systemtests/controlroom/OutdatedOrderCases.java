package io.interlock.systemtests.controlroom;

import static io.interlock.core.model.SwitchKind.BREAKER;
import static io.interlock.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.client.SwitchingOrders;
import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Request;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.User;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.model.Action;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** Confirmations and results on the order and plan pages whose state has changed since it was shown. */
abstract class OutdatedOrderCases extends AbstractConsoleCases {
    private static final String TITLE = "Concurrent changes";
    private static final String BREAKER = "S12.132.D2B.Q0";
    private static final String SECOND_BREAKER = "S1.132.L4.Q0";

    @AfterEach
    void cancelOrders() {
        cancelActiveOrders(TITLE);
    }

    @Test
    void startsNoRunWithoutCurrentData() {
        String id = openStartedOrder(BREAKER);
        browser.clickButton("Run all steps…");
        browser.setOffline(true);
        browser.waitForElement("[data-freshness=stale]");
        browser.clickButton("Run all steps");
        browser.setOffline(false);

        browser.waitForText("[data-freshness=current] dialog [role=alert]", "The run was not started");
        browser.clickButton("Back");
        browser.waitForText("aside", "Run all steps…");
        assertThat(getOrder(id).steps().getFirst().permitId()).isNull();
    }

    @Test
    void resumesOnlyForTheCausesInTheDialog() {
        String id = openStartedOrder(BREAKER, SECOND_BREAKER, "S12.132.D1A.Q0");
        Stream.of(BREAKER, SECOND_BREAKER)
                .forEach(device -> moveDevice(cluster.openSession("operator1"), device, Action.OPEN));
        cluster.updateField("/devices/" + BREAKER, "{'position': 'CLOSED'}");
        browser.clickButton("Resume…");
        cluster.updateField("/devices/" + SECOND_BREAKER, "{'position': 'CLOSED'}");
        browser.waitForElement("tbody tr:nth-child(2) .interruption");
        browser.typeText("[name=justification]", "patrolled" + Keys.ENTER);

        browser.waitForText("dialog [role=alert]", "Step 2");
        assertThat(getOrder(id).steps().get(1).hasUnresolvedInterruption()).isTrue();
        browser.waitForText("dialog .long-list", "Step 2");
        browser.typeText("[name=justification]", "both patrolled" + Keys.ENTER);
        browser.waitForText("aside h2", "Step 3");
    }

    @Test
    void rejectsNoOrderThatHasStartedMeanwhile() {
        String id = createOrder(true, BREAKER);
        switchUser("operator2");
        browser.openPage("orders?id=" + id);
        browser.clickButton("Reject…");
        getOrders("operator2").approveOrder(id).join();
        getOrders("operator2").startOrder(id, false).join();
        browser.waitForElement(".heading [data-value=IN_PROGRESS]");
        browser.typeText("[name=reason]", "wrong bay" + Keys.ENTER);

        browser.waitForText("dialog [role=alert]", "IN_PROGRESS");
        assertThat(getOrder(id).state()).isEqualTo(SwitchingOrder.State.IN_PROGRESS);
    }

    @Test
    void cancelsNoStartedOrderWithTheUnstartedOnes() {
        String id = createOrder(false, BREAKER);
        createOrder(false, SECOND_BREAKER);
        browser.openPage("orders?text=concurrent");
        browser.clickButton("Cancel my unstarted orders…");
        getOrders("operator1").startOrder(id, false).join();
        browser.clickButton("Cancel orders");

        browser.waitForText("dialog [role=alert]", "IN_PROGRESS");
        assertThat(getOrder(id).state()).isEqualTo(SwitchingOrder.State.IN_PROGRESS);
    }

    @Test
    void marksAnOverdueCheckAndRepeatsItOnAnotherReplica() {
        String id = openStartedOrder(BREAKER);
        browser.holdRequests("/check");
        String url = browser.waitForHeldRequest();
        browser.waitForText("main [role=alert]", "The check of this order is overdue");
        assertThat(browser.countElements("[data-value=SAFE]")).isZero();
        String replica = cluster.getReplicaIds().stream()
                .filter(other -> url.startsWith(cluster.getUrl(other) + "/"))
                .findFirst()
                .orElseThrow();
        getOrders("operator1").cancelOrder(id).join();
        cluster.sendSignal(replica, "STOP");
        try {
            browser.restoreRequests();

            browser.waitForElement(".heading [data-value=CANCELLED]");
            assertThat(browser.executeScript("return heldRequest.signal.reason.name"))
                    .as("the attempt has not waited for its timeout")
                    .isEqualTo("AbortError");
        } finally {
            cluster.sendSignal(replica, "CONT");
        }
    }

    @Test
    void showsAFailedStepAfterAReload() {
        cluster.updateField("/devices/" + BREAKER, "{'stuck': 'AT_START'}");
        try {
            openStartedOrder(BREAKER);
            browser.clickButton("Request permit");
            browser.clickButton("Dispatch");
            browser.waitForElement(".permit [data-value=FAILED]");
        } finally {
            cluster.updateField("/devices/" + BREAKER, "{'stuck': 'NONE'}");
        }
        browser.reloadPage();

        browser.waitForText(".failed-step:has([data-value=FAILED])", "step 1");
    }

    @Test
    void notifiesOfAStopOnAnotherPageThroughAReload() {
        openStartedOrder(BREAKER, SECOND_BREAKER);
        browser.openPage("tags");
        moveDevice(cluster.openSession("operator1"), BREAKER, Action.OPEN);
        cluster.updateField("/devices/" + BREAKER, "{'position': 'CLOSED'}");

        browser.waitForText(".notices:has([data-value=STOPPED])", TITLE);
        browser.reloadPage();
        browser.waitForText(".notices:has([data-value=STOPPED])", TITLE);
        switchUser("operator2");
        assertThat(browser.countElements(".notices [data-value=STOPPED]")).isZero();
    }

    @Test
    void marksAPlanAfterANewTagOrAMovement() {
        Session other = cluster.openSession("operator2");
        browser.openPage("plans?goal=ISOLATE_AND_EARTH&equipment=LINE&id=L4");
        browser.waitForElement(".study");
        String tagId = other.addTag(
                        new Request.AddTag(null, TagKind.DO_NOT_OPERATE, SECOND_BREAKER, null, null, "Work"))
                .join()
                .id();
        try {
            browser.waitForElement(".study-warning [data-value=OUTDATED]");
        } finally {
            other.removeTag(tagId).join();
        }
        waitUntil(
                () -> {
                    browser.clickButton("Plan again");
                    browser.waitForElement(".study");
                    return browser.countElements(".study-warning *");
                },
                count -> count == 0);

        moveDevice(other, SECOND_BREAKER, Action.OPEN);
        moveDevice(other, SECOND_BREAKER, Action.CLOSE);
        browser.waitForElement(".study-warning [data-value=OUTDATED]");
    }

    @Test
    void listsAnOrderAsAwaitingApprovalOnceItsApproverHasLostAuthority() {
        String id = createOrder(true, BREAKER);
        User approver = cluster.openSession("operator6").getUser().join();
        getOrders(approver.name()).approveOrder(id).join();
        String row = "tr[data-key='" + id + "'] ";
        browser.openPage("orders");
        browser.waitForElement(row + "[data-value=READY]");

        applyChange(new AdminAction.UpdateUser(new User(approver.name(), approver.roles(), false, List.of(), false)));
        try {
            browser.waitForElement(row + "[data-value=AWAITING_APPROVAL]");
            browser.openPage("orders?show=awaiting+approval");
            browser.waitForElement(row);
        } finally {
            applyChange(new AdminAction.UpdateUser(approver));
        }
    }

    @Test
    void marksAPlanAfterTheWithdrawalOfARelease() {
        browser.openPage("plans?goal=ISOLATE_AND_EARTH&equipment=LINE&id=L4");
        waitUntil(
                () -> {
                    browser.clickButton("Plan again");
                    browser.waitForElement(".study");
                    return browser.countElements(".study-warning *");
                },
                count -> count == 0);

        // The switch is closed, so the request changes nothing else that could mark the plan.
        submitRelease(/* withdraws= */ true);

        browser.waitForElement(".study-warning [data-value=OUTDATED]");
        // The withdrawal would refuse the closes of other cases.
        submitRelease(/* withdraws= */ false);
    }

    @Test
    void keepsTheNoticeOfAnUnansweredCommandThroughAnExpiredSignIn() {
        browser.executeScript("""
                return Promise.all([import('/console/notice-store.js'), import('/console/api.js')]).then(([store, api]) => {
                    store.registerCommand({action: 'OPEN', device: '%s', station: 'S1'});
                    api.signOut('Your token has expired.');
                });
                """.formatted(SECOND_BREAKER));

        browser.typeText("[name=token]", cluster.getClusterFile().getToken("operator1") + Keys.ENTER);

        browser.waitForText(".notices", "No reply arrived");
    }

    @Test
    void repeatsAnUnansweredRequestWithItsIdAfterAnExpiredSignIn() {
        String script = """
                return import('/console/api.js').then(async api => {
                    const originalFetch = window.fetch;
                    let requestId;
                    window.fetch = async (url, options) => {
                        if (!url.endsWith('/v1/tags') || options.method !== 'POST') {
                            return originalFetch(url, options);
                        }
                        requestId = JSON.parse(options.body).requestId;
                        return new Response('{"detail": "test"}', {status: %d});
                    };
                    await api.submitRequest('POST', '/v1/tags', {note: 'crew'}).catch(() => {});
                    window.fetch = originalFetch;
                    return requestId;
                });
                """;
        Object firstId = browser.executeScript(script.formatted(429));
        assertThat(browser.executeScript(script.formatted(401))).isNotNull().isEqualTo(firstId);
        browser.typeText("[name=token]", cluster.getClusterFile().getToken("operator1") + Keys.ENTER);
        waitUntil(
                () -> browser.executeScript("return sessionStorage.getItem('interlock-token') !== null"),
                Boolean.TRUE::equals);

        assertThat(browser.executeScript(script.formatted(409))).isEqualTo(firstId);
        assertThat(browser.executeScript(script.formatted(409))).isNotEqualTo(firstId);
    }

    @Test
    void warnsOfASupplyPlanThatWasStoredMeanwhile() {
        String feeder = "S16.33.F1.Q0";
        Session other = cluster.openSession("operator2");
        cluster.updateField("/devices/" + feeder, "{'position': 'OPEN'}");
        waitUntil(
                () -> other.getSupervision().listOpenSwitches("S16").join().switches(),
                switches -> !switches.isEmpty());
        other.getSupervision()
                .releaseSwitches(new Request.ReleaseSwitches(null, List.of(feeder), false, null, "Patrolled"))
                .join();
        browser.openPage("plans?tab=Supply&scope=station&name=S16");
        browser.clickButton("Store as orders…");
        String title = (String) browser.executeScript("""
                return import('/console/api.js')
                    .then(api => api.postQuery('/v1/supply-plans', {station: 'S16'}, {timeoutMs: 60000}))
                    .then(plan => plan.orders[0].title);
                """);
        other.getOrders()
                .createOrder(title, List.of(new ScheduleStep(feeder, Action.CLOSE, false, null)), false, List.of())
                .join();
        try {
            browser.clickButton("Store");

            browser.waitForText("dialog [role=alert]", "of operator2 already has the title");
            assertThat(other.getOrders().listOrders().join())
                    .filteredOn(
                            order -> order.state().isActive() && order.title().equals(title))
                    .hasSize(1);
        } finally {
            cancelActiveOrders(title);
            moveDevice(other, feeder, Action.CLOSE);
        }
    }

    @Test
    void listsUnknownLoadsApartFromDarkOnes() {
        cluster.updateField("/stations/S16", "{'silent': true}");
        try {
            browser.waitForElement("[data-id=S16][data-state=SILENT]");
            browser.openPage("plans?tab=Supply&scope=station&name=S16");

            browser.waitForText("main", "Loads whose supply is unknown");
            browser.waitForText(".figures", "0 Loads not restored");
        } finally {
            cluster.updateField("/stations/S16", "{'silent': false}");
        }
    }

    private void cancelActiveOrders(String title) {
        SwitchingOrders orders = getOrders("supervisor1");
        orders.listOrders().join().stream()
                .filter(order -> order.state().isActive() && order.title().equals(title))
                .forEach(order -> orders.cancelOrder(order.id()).join());
    }

    private void submitRelease(boolean withdraws) {
        cluster.openSession("operator2")
                .getSupervision()
                .releaseSwitches(new Request.ReleaseSwitches(null, List.of(SECOND_BREAKER), withdraws, null, "Patrol"))
                .join();
    }

    private SwitchingOrders getOrders(String user) {
        return cluster.openSession(user).getOrders();
    }

    private SwitchingOrder getOrder(String id) {
        return getOrders("operator1").getOrder(id).join();
    }

    private String createOrder(boolean requiresApproval, String... openedDevices) {
        List<ScheduleStep> steps = Stream.of(openedDevices)
                .map(device -> new ScheduleStep(device, Action.OPEN, false, null))
                .toList();
        return getOrders("operator1")
                .createOrder(TITLE, steps, requiresApproval, List.of())
                .join()
                .id();
    }

    private String openStartedOrder(String... openedDevices) {
        String id = createOrder(false, openedDevices);
        getOrders("operator1").startOrder(id, false).join();
        browser.openPage("orders?id=" + id);
        browser.waitForElement(".study");
        return id;
    }
}
