package io.interlock.systemtests.controlroom;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Request;
import io.interlock.core.api.Role;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.Tokens;
import io.interlock.core.api.User;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** Users, tokens and rule modes, and what each role is offered. */
abstract class AdministrationCases extends AbstractConsoleCases {
    @Test
    void createsAnOperatorWithAnAreaAndRevokesTheToken() {
        switchUser("admin1");
        browser.openPage("administration?tab=Users");
        browser.clickButton("Create user…");
        browser.typeText("[name=name]", "regional ");
        browser.typeText("[name=area]", "FAIRCROFT \ns3");
        browser.saveScreenshot("create-user");
        browser.typeText("[name=justification]", "New area" + Keys.ENTER);
        browser.waitForText(".notification", "Proposed");
        approveChange("admin2");
        browser.waitForText("tr:has([data-value=APPLIED])", "[S2, S3]; enabled)New areaadmin1applied by admin2");
        browser.saveScreenshot("changes");

        browser.clickButton("Users");
        browser.clickRowButton("regional", "Issue token…");
        browser.typeText("[name=label]", "desk");
        browser.typeText("[name=justification]", "First token" + Keys.ENTER);
        String firstShare = readSecret();
        approveChange("admin1");
        String token = Tokens.joinShares(firstShare, readSecret());

        try (Browser regional = new Browser()) {
            regional.signIn(cluster.getUrl("r2"), token);
            regional.searchElement("S2.132.L2.Q0");
            regional.waitForElement("aside .primary:enabled");
            regional.searchElement("S1.132.L2.Q0");
            regional.waitForText("aside .primary:disabled ~ .obstacle", "Your area does not include " + MARKUP);

            browser.clickButton("Tokens");
            browser.clickRowButton("regional", "Revoke…");
            browser.clickButton("Revoke");
            regional.waitForText(".sign-in", "your token was revoked");
        }
    }

    @Test
    void setsARuleModeForANamedSwitch() {
        browser.openPage("administration?tab=Rules");
        browser.waitForText("button:disabled ~ .obstacle", "Needs the administrator role.");
        switchUser("admin1");
        browser.clickButton("Set a mode…");
        browser.clickElement("option[value=EARTH_SPREAD]");
        browser.clickElement("option[value=DO_NOT_CHECK]");
        browser.typeText("[name=scope]", "breaker 132-l2-q0 at Faircroft ");
        browser.typeText("[name=justification]", "Trial" + Keys.ENTER);
        browser.waitForText(".notification", "Proposed");
        approveChange("admin2");
        browser.clickButton("Rules");
        browser.waitForText("tbody", "earth spreaddo not checkdevice S2.132.L2.Q0");
        browser.saveScreenshot("rules");

        browser.searchElement("S2.132.BB1");
        browser.waitForText("aside", "busbar at Faircroft");
        browser.waitForText("button:disabled ~ .obstacle", "Needs the operator role; you are administrator.");
    }

    @Test
    void showsAProposalWithItsEffectsToTheSecondAdministrator() {
        Session crew = cluster.openSession("operator8");
        Tag tag = crew.addTag(
                        new Request.AddTag(null, TagKind.DO_NOT_OPERATE, "S13.33.F2.Q0", null, null, "Crew on site"))
                .join();
        switchUser("admin2");
        proposeChange(new AdminAction.UpdateUser(
                new User("operator8", List.of(Role.OPERATOR), false, List.of("S13"), false)));
        browser.clickElement(".notices [data-value=CHANGE_APPROVAL] + a");
        browser.clickButton("Approve…");
        browser.waitForText("dialog tbody", "areaall stationsS13");
        browser.waitForText("dialog .signature", "admin1: " + MARKUP);
        browser.waitForText("dialog .note", "tags: 1");
        browser.saveScreenshot("change-approval");
        browser.clickButton("Approve");
        browser.waitForText("main h2", "none");

        proposeChange(new AdminAction.RemoveTagOwner(tag.id(), "operator8"));
        browser.clickButton("Approve…");
        browser.waitForText("dialog tbody", "(Crew on site)operator8none");
        browser.waitForText("dialog .note", "no longer protects S13.33.F2.Q0");
        browser.clickButton("Approve");
        browser.waitForText("main h2", "none");
        browser.waitForElement(".notices:not(:has(.note))");
    }

    @Test
    void rejectsAnAreaWhileAllStationsIsTicked() {
        switchUser("admin1");
        browser.openPage("administration?tab=Users");
        browser.clickRowButton("operator2", "Change…");
        browser.typeText("[name=area]", "s3");
        browser.typeText("[name=justification]", "Smaller area" + Keys.ENTER);

        browser.waitForText("dialog .error-text", "Untick it, or empty the list.");
    }

    @Test
    void showsASuspendedSensorAsOutOfServiceInsteadOfItsReading() {
        switchUser("admin1");
        browser.searchElement("S17.33.BB1.VT");
        browser.clickButton("Take out of service…");
        browser.typeText("[name=justification]", "Fuse failed" + Keys.ENTER);
        browser.waitForText(".notification", "Proposed");
        browser.openPage("administration");
        approveChange("admin2");

        browser.searchElement("S17.33.BB1.VT");
        browser.waitForText("aside .reading", "out of service Its reading proves nothing.");
        browser.waitForElement("[data-id='S17.33.BB1.VT'][data-reading=BAD_QUALITY]");
    }

    @Test
    void fitsTheHeaderInOneRow() {
        browser.waitForText(".status", " fresh");
        browser.executeScript("document.querySelector('.user').textContent = 'W'.repeat(80)");
        assertThat(browser.hasHorizontalOverflow("header")).isFalse();
        assertThat((Long) browser.executeScript("return document.querySelector('header').offsetHeight"))
                .isLessThan(60);
    }

    @Test
    void reachesEveryRowOfALongTable() {
        browser.executeScript("""
                return import('/console/live-table.js').then(({createLiveTable}) => {
                  const table = createLiveTable('Rows', {Index: String}, () => [...Array(450).keys()], {isCurrentRow: row => row === 310});
                  document.querySelector('main').replaceChildren(table.element);
                  return table.reloadRows();
                });
                """);
        browser.waitForText("tr.current", "310");
        browser.clickButton("Next");
        browser.waitForText("main h2", "401–450 of 450");
        browser.clickButton("Show all");
        assertThat(browser.countElements("tbody tr")).isEqualTo(450);
    }

    private void approveChange(String administrator) {
        switchUser(administrator);
        browser.clickButton("Changes");
        browser.clickButton("Approve…");
        browser.clickButton("Approve");
    }

    private String readSecret() {
        browser.waitForElement(".secret");
        String secret = (String) browser.executeScript("return document.querySelector('.secret').textContent");
        browser.clickElement("[name=isCopied]");
        browser.clickButton("Done");
        return secret;
    }
}
