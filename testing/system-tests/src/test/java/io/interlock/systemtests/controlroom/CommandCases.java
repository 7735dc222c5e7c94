package io.interlock.systemtests.controlroom;

import static io.interlock.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.interlock.client.Session;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Request;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.model.Action;
import io.interlock.protocol.codec.ModelFiles;
import io.interlock.simulator.scada.ScadaMaster;
import io.interlock.simulator.scada.ScadaSystem;
import io.interlock.transport.NettyNetwork;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** The outcomes of commands, and work in progress that must survive the page. */
abstract class CommandCases extends AbstractConsoleCases {
    @Test
    void showsAFailedCommandInEveryList(@TempDir Path downloadDirectory) {
        String breaker = "S2.132.L4.Q0";
        cluster.updateField("/devices/" + breaker, "{'stuck': 'AT_START'}");
        browser.searchElement(breaker);
        browser.clickButton("Open now");
        browser.waitForElement(".permit [data-value=FAILED]");
        cluster.updateField("/devices/" + breaker, "{'stuck': 'NONE'}");
        browser.waitForElement(".notices [data-value=FAILED]");
        Permit permit = cluster.openSession("operator1")
                .searchDecisions(Map.of("device", breaker, "limit", "1"))
                .join()
                .currentPermits()
                .values()
                .iterator()
                .next();
        assertThat(permit.detail()).isNotBlank();

        browser.openPage("permits");
        browser.waitForText("tr[data-key='" + permit.id() + "']:has([data-value=FAILED])", permit.detail());
        browser.saveScreenshot("commands");

        browser.openPage("history");
        browser.typeText("[name=user]", "OPERATOR1 " + Keys.ENTER);
        browser.typeText("[name=device]", "132-l4-q0" + Keys.ENTER);
        browser.waitForText("main [role=alert]", "matches 2 elements");
        browser.typeText("[name=station]", " faircroft " + Keys.ENTER);
        browser.reloadPage();
        browser.waitForText("tr:has([data-value=FAILED])", permit.detail());
        browser.setDownloadDirectory(downloadDirectory);
        browser.clickButton("Export CSV");
        File export = downloadDirectory.resolve("decisions.csv").toFile();
        waitUntil(export::length, byteCount -> byteCount > 0);
        assertThat(contentOf(export)).contains(permit.id(), "FAILED").hasLineCount(2);
        browser.typeText("[name=user]", "x" + Keys.ENTER);
        browser.waitForText("main [role=alert]", "There is no user");
        browser.openPage("history");
        browser.waitForElement("tbody tr");
        browser.saveScreenshot("history");
    }

    @Test
    void keepsAPermitThroughADoubleClickAReselectionAndAReload() {
        String breaker = "S1.132.L4.Q0";
        Session crew = cluster.openSession("operator2");
        Tag tag = crew.addTag(new Request.AddTag("double-click", TagKind.DO_NOT_OPERATE, breaker, null, null, "test"))
                .join();
        browser.openPage("station?id=S1");
        browser.typeText(".symbol[data-id='" + breaker + "']", Keys.ENTER.toString());
        assertThat(browser.pressTabUntil("Request permit")).isLessThanOrEqualTo(6);
        browser.typeText(":focus", Keys.ENTER.toString());
        browser.waitForText(".remedy", "operator2");
        crew.removeTag(tag.id()).join();
        browser.doubleClickButton("Request again");
        browser.waitForElement(".permit [data-value=ISSUED]");

        browser.clickElement(".symbol[data-id='S1.132.L4.Q9']");
        browser.clickElement(".symbol[data-id='" + breaker + "']");
        browser.waitForElement(".permit [data-value=ISSUED]");
        browser.reloadPage();
        browser.waitForText("aside .danger", "Dispatch");
        browser.waitForElement("aside .basis");
        browser.saveScreenshot("permit");
        browser.clickButton("Cancel permit");
        browser.waitForElement(".permit [data-value=CANCELLED]");
        assertThat(browser.countElements(".notices .note")).isZero();
    }

    @Test
    void listsTheStepsThatClearARefusal() {
        browser.searchElement("S5.400.L5.Q8");
        browser.clickButton("Request permit");
        browser.waitForText(".remedy", "OPEN S5.400.L5.Q9");
        browser.waitForText(".remedy a[href*='select=S5.400.L5.Q9']", "S5.400.L5.Q9 at ");
        browser.saveScreenshot("console");
        browser.clickElement("aside > .reason .lead a[href*='select=S2.400.D2A.Q0']");
        browser.waitForElement(".selected[data-id='S2.400.D2A.Q0']");
    }

    @Test
    void namesTheDisconnectorWhoseBypassAnOpeningRemoves() {
        cluster.updateField("/devices/S5.400.L5.Q2", "{'position': 'INTERMEDIATE'}");
        cluster.updateField("/devices/S5.400.T1.Q1", "{'position': 'BAD_QUALITY'}");
        try {
            browser.searchElement("S5.400.BC.Q0");
            browser.waitForText(".preview:has([data-value=PERMITTED]) ~ .note", "400-L5-Q2");
            cluster.updateField("/devices/S5.400.T1.Q1", "{'position': 'OPEN'}");
            browser.waitForText("[data-code=BYPASS_REMOVAL]", "400-L5-Q2");
        } finally {
            List.of("S5.400.L5.Q2", "S5.400.T1.Q1")
                    .forEach(id -> cluster.updateField("/devices/" + id, "{'position': 'OPEN'}"));
        }
    }

    @Test
    void keepsAnOverrideThroughAReloadUntilItIsRejectedOrWithdrawn() {
        Session approver = cluster.openSession("operator2");
        browser.searchElement("S5.33.F1.Q0");
        String overrideId = requestOverride();
        approver.approveOverride(overrideId).join();
        browser.waitForElement(".notices [data-value=APPROVED]");
        browser.reloadPage();
        browser.waitForText("aside .primary", "Request with override");
        approver.cancelOverride(overrideId, MARKUP).join();
        browser.waitForText(".override", "rejected by operator2: " + MARKUP);

        requestOverride();
        browser.clickButton("Withdraw…");
        browser.clickButton("Withdraw");
        browser.waitForElement(".override [data-value=WITHDRAWN]");
    }

    @Test
    void addsOneTagWhenARequestIsRepeatedAfterALostReply() {
        Session session = cluster.openSession("operator1");
        browser.searchElement("S2.T1");
        browser.dropReplies("/v1/tags");
        addHold("Oil sample");
        Tag tag = waitUntil(() -> session.listTags().join(), tags -> !tags.isEmpty())
                .getFirst();
        browser.reloadPage();
        addHold("Oil sample");
        browser.waitForElement("body:not(:has(dialog)) .tagged.selected");
        assertThat(session.listTags().join()).extracting(Tag::transformer).containsExactly("S2.T1");
        assertThat(browser.countElements(".symbol.tagged[data-id='S2.T1']")).isEqualTo(2);
        session.removeTag(tag.id()).join();
    }

    @Test
    void asksBeforeANewOpeningAfterOneWhoseReplyWasLost() {
        String breaker = "S12.132.D2B.Q0";
        Session other = cluster.openSession("operator2");
        browser.searchElement(breaker);
        browser.dropReplies("/v1/commands");
        browser.clickButton("Open now");
        browser.waitForElement("aside .reading [data-value=OPEN]");
        browser.reloadPage();
        String closePermitId = moveDevice(other, breaker, Action.CLOSE);
        browser.waitForElement("aside .reading [data-value=CLOSED]");

        browser.clickButton("Open");
        browser.clickButton("Open now");
        browser.waitForText("aside [role=alert]", "no new command was sent");
        assertThat(other.searchDecisions(Map.of("device", breaker, "limit", "1"))
                        .join()
                        .decisions())
                .extracting(Decision::permitId)
                .containsExactly(closePermitId);

        browser.clickButton("Open now");
        browser.waitForElement("aside .reading [data-value=OPEN]");
        moveDevice(other, breaker, Action.CLOSE);
    }

    @Test
    void repeatsAnOpeningThatIsInDoubt() {
        String breaker = "S12.132.D2B.Q0";
        browser.searchElement(breaker);
        cluster.updateField("/stations/S12", "{'silent': true}");
        browser.clickButton("Open now");
        browser.waitForElement(".permit [data-value=IN_DOUBT]");
        browser.openPage("permits");
        browser.waitForText("tr:has([data-value=IN_DOUBT])", "Open again…");
        browser.reloadPage();
        browser.waitForElement(".notices [data-value=IN_DOUBT]");

        browser.searchElement(breaker);
        browser.clickButton("Open again");
        Session session = cluster.openSession("operator1");
        waitUntil(
                () -> session.searchDecisions(Map.of("device", breaker, "limit", "2"))
                        .join()
                        .decisions(),
                decisions -> decisions.size() == 2
                        && decisions.stream()
                                .allMatch(decision -> decision.action() == Action.OPEN && decision.permit() != null));
        cluster.updateField("/stations/S12", "{'silent': false}");
        waitUntil(
                () -> session.listOutstandingPermits().join(),
                permits -> permits.stream().noneMatch(permit -> permit.device().equals(breaker)));
        browser.waitForElement(".notices:not(:has([data-value=IN_DOUBT]))");
        moveDevice(session, breaker, Action.CLOSE);
    }

    @Test
    void showsTheTagsOfAWireAtTheFarEndOfItsLine() {
        browser.searchElement("S1.132.L4");
        addHold("x".repeat(400));
        // The hold appears above the buttons, and moves them.
        browser.waitForElement("aside [data-value=HOLD]");
        browser.clickButton("Add portable earth…");
        browser.typeText("[name=note]", "Tower 4" + Keys.ENTER);
        browser.waitForText("dialog [role=alert]", "record it with \"A crew has already applied this earth\".");
        browser.clickElement("[name=alreadyApplied]");
        browser.clickButton("Add");
        browser.waitForText("aside", "Applied where earthing was refused");

        browser.openPage("station?id=S2&select=L4");
        browser.waitForElement("aside [data-value=HOLD]");
        browser.waitForElement(".symbol.tagged[data-id=L4]");
        browser.saveScreenshot("line");
        browser.openPage("tags");
        browser.waitForText("tbody", "Tower 4");
        browser.saveScreenshot("tags");
        assertThat(browser.hasHorizontalOverflow(".page")).isFalse();
        Session session = cluster.openSession("operator1");
        session.listTags().join().forEach(tag -> session.removeTag(tag.id()).join());
    }

    @Test
    void marksLastKnownValuesAndTellsTheHolderWhoPreemptedAPermit() {
        String coupler = "S5.400.BC.Q0";
        browser.searchElement("S5.400.L5.Q2");
        browser.clickButton("Request permit");
        browser.waitForElement(".permit [data-value=ISSUED]");
        browser.searchElement("S5.33.F1.Q0");
        cluster.updateField("/stations/S5", "{'silent': true}");
        try {
            browser.waitForText(".reading", "Outdated: was closed");
            browser.waitForText(".unknown-readings .age", " s");
            Session other = cluster.openSession("operator2");
            Decision opening = other.requestPermit(coupler, Action.OPEN).join();
            other.cancelPermit(opening.permitId()).join();
            browser.waitForText(".notices:has([data-value=VOIDED])", "operator2");
            browser.waitForText(".notices", "400-BC-Q0");
            browser.saveScreenshot("silent-station");
        } finally {
            cluster.updateField("/stations/S5", "{'silent': false}");
        }
        browser.waitForElement("aside:not(:has(.last-known)) .reading [data-value=CLOSED]");
    }

    @Test
    void overridesTheRefusalOfAScadaCommand() {
        String breaker = PROXIED_STATION + ".33.F1.Q0";
        try (ScadaSystem scada = new ScadaSystem(
                ModelFiles.read(cluster.getDirectory().resolve("model.json")),
                NettyNetwork.createPlain(),
                cluster.getClusterFile().listProxyAddresses(),
                station -> asdu -> {})) {
            waitUntil(() -> selectOpening(scada, breaker), "NEGATIVE"::equals);
            browser.waitForText(".notices", "The SCADA's command to OPEN " + breaker);
            browser.saveScreenshot("scada-refusal");
            browser.clickButton("Override…");
            browser.typeText("[name=justification]", "Customer agreed" + Keys.ENTER);
            browser.waitForText(".notification", "Override requested");

            switchUser("operator2");
            browser.openPage("overrides");
            browser.waitForText("tbody", "operator1 for scada");
            browser.saveScreenshot("overrides");
            browser.clickButton("Approve…");
            browser.waitForElement("dialog .effects a[href*='select=" + PROXIED_STATION + ".F1']");
            browser.waitForText("dialog .effects", "from energized to dead");
            browser.waitForText("dialog .signature", "operator1: Customer agreed");
            browser.saveScreenshot("override-approval");
            browser.clickButton("Approve");
            browser.waitForElement("tbody [data-value=APPROVED]");
            assertThat(selectOpening(scada, breaker)).isEqualTo("POSITIVE");
        }
        waitUntil(
                () -> cluster.openSession("operator1").listOutstandingPermits().join(), List::isEmpty);
    }

    private static String selectOpening(ScadaSystem scada, String device) {
        return scada.sendCommand(ScadaMaster.Step.SELECT, device, false, false)
                .confirmation()
                .join()
                .name();
    }

    private void addHold(String note) {
        browser.clickButton("Add hold…");
        browser.typeText("[name=note]", note + Keys.ENTER);
    }

    private String requestOverride() {
        browser.clickButton("Request permit");
        browser.clickButton("Override…");
        browser.typeText("[name=justification]", "Customer agreed" + Keys.ENTER);
        browser.waitForElement(".override [data-value=REQUESTED]");
        return cluster.openSession("operator2").listOverrides().join().getLast().id();
    }
}
