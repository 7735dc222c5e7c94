package io.interlock.systemtests.controlroom;

import static io.interlock.core.testing.Polling.waitUntil;

import io.interlock.systemtests.harness.Programs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.InvalidElementStateException;
import org.openqa.selenium.Keys;
import org.openqa.selenium.NoSuchElementException;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.chromium.ChromiumNetworkConditions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** One signed-in console in headless Chromium. Every lookup waits for its element. */
final class Browser implements AutoCloseable {
    private static final Duration DOUBLE_CLICK_INTERVAL = Duration.ofMillis(200);
    private static final int MAX_TAB_PRESS_COUNT = 200;

    private final ChromeDriver driver;

    Browser() {
        ChromeOptions options = new ChromeOptions()
                .setBinary(Programs.requireProgram("chromium").toFile())
                .addArguments(
                        "--headless",
                        "--window-size=1280,900",
                        "--disable-gpu",
                        "--disable-quic",
                        "--disable-dev-shm-usage")
                .addArguments(
                        "--no-first-run",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync");
        // The cluster's certificate authority exists only for this test.
        options.setAcceptInsecureCerts(true);
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(
                                Programs.requireProgram("chromedriver").toFile())
                        .build(),
                options);
    }

    void signIn(String url, String token) {
        driver.get(url);
        submitToken(token);
    }

    void signInAgain(String token) {
        clickButton("Sign out");
        submitToken(token);
    }

    private void submitToken(String token) {
        typeText("[name=token]", token + Keys.ENTER);
        waitForElement("[data-freshness=current]");
    }

    /** Opens the page whose URL has {@code fragment}, and waits for its first heartbeat. */
    void openPage(String fragment) {
        driver.executeAsyncScript("location.hash = arguments[0]; setTimeout(arguments[1], 50)", fragment);
        waitForElement("[data-freshness=current]");
    }

    void reloadPage() {
        driver.navigate().refresh();
        waitForElement("[data-freshness=current]");
    }

    /** Writes {@code name}.png to the directory in the environment variable SCREENSHOT_DIRECTORY, if that is set. */
    void saveScreenshot(String name) {
        String directory = System.getenv("SCREENSHOT_DIRECTORY");
        try {
            if (directory != null) {
                Files.write(Path.of(directory, name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Object executeScript(String script, Object... arguments) {
        return driver.executeScript(script, arguments);
    }

    /** Opens the station of an element through the search box, which also selects the element. */
    void searchElement(String id) {
        typeText("[type=search]", id + Keys.ENTER);
        waitForElement("[data-freshness=current] .selected[data-id='" + id + "']");
    }

    void clickButton(String label) {
        interactWith(locateButton("", label), WebElement::click);
    }

    void clickRowButton(String cellText, String label) {
        interactWith(locateButton("//tr[td='" + cellText + "']", label), WebElement::click);
    }

    /** The interval lets the reply to the first click change the page before the second. */
    void doubleClickButton(String label) {
        interactWith(
                locateButton("", label),
                button -> new Actions(driver)
                        .click(button)
                        .pause(DOUBLE_CLICK_INTERVAL)
                        .click()
                        .perform());
    }

    /** Returns the number of key presses that move the focus to the element with the text {@code label}. */
    int pressTabUntil(String label) {
        int pressCount = 0;
        while (pressCount < MAX_TAB_PRESS_COUNT
                && !label.equals(executeScript("return document.activeElement.textContent"))) {
            new Actions(driver).sendKeys(Keys.TAB).perform();
            pressCount++;
        }
        return pressCount;
    }

    /** Also aborts the open requests, which Chromium's offline mode leaves running. */
    void setOffline(boolean isOffline) {
        ChromiumNetworkConditions conditions = new ChromiumNetworkConditions();
        conditions.setOffline(isOffline);
        driver.setNetworkConditions(conditions);
        executeScript("window.stop()");
    }

    /** Delays each request whose URL ends with {@code suffix} until {@link #restoreRequests}. */
    void holdRequests(String suffix) {
        executeScript("""
                const send = window.originalFetch = fetch;
                const released = new Promise(resolve => window.releaseRequests = resolve);
                window.fetch = async (url, options) => {
                    if (url.endsWith(arguments[0])) {
                        window.heldRequest = {url, signal: options.signal};
                        await released;
                    }
                    return send(url, options);
                };
                """, suffix);
    }

    /** Returns the URL of the request that {@link #holdRequests} delays. */
    String waitForHeldRequest() {
        return waitUntil(() -> (String) executeScript("return window.heldRequest?.url ?? ''"), url -> !url.isEmpty());
    }

    /** Discards the reply to each request whose URL ends with {@code suffix}, until {@link #restoreRequests} or a reload. */
    void dropReplies(String suffix) {
        executeScript("""
                const send = window.originalFetch = fetch;
                window.fetch = (url, options) => send(url, options).then(reply => url.endsWith(arguments[0]) ? Promise.reject() : reply);
                """, suffix);
    }

    void restoreRequests() {
        executeScript("window.fetch = originalFetch; window.releaseRequests?.()");
    }

    void runAllSteps() {
        runStepsUntil("All steps are completed.");
    }

    /** Runs the displayed order until its panel has {@code expected}. A run that stale data stops is confirmed again. */
    void runStepsUntil(String expected) {
        clickButton("Run all steps…");
        waitUntil(() -> (String) executeScript("""
                        const panel = document.querySelector('aside');
                        if (document.body.dataset.freshness === 'current') {
                            const restartButton = panel.textContent.includes('The console had no current data.')
                                ? [...panel.querySelectorAll('button:not([aria-disabled])')].find(button => button.textContent === 'Run all steps…')
                                : null;
                            (document.querySelector('dialog[open] .primary') ?? restartButton)?.click();
                        }
                        return panel.textContent;
                        """), text -> text.contains(expected));
    }

    void setWindowWidth(int width) {
        driver.manage().window().setSize(new Dimension(width, 900));
    }

    void setDownloadDirectory(Path directory) {
        driver.executeCdpCommand(
                "Browser.setDownloadBehavior", Map.of("behavior", "allow", "downloadPath", directory.toString()));
    }

    /** Returns whether the element of {@code selector} is displayed under the style sheets for paper. */
    boolean isPrinted(String selector) {
        driver.executeCdpCommand("Emulation.setEmulatedMedia", Map.of("media", "print"));
        try {
            return driver.findElement(By.cssSelector(selector)).isDisplayed();
        } finally {
            driver.executeCdpCommand("Emulation.setEmulatedMedia", Map.of("media", ""));
        }
    }

    boolean hasHorizontalOverflow(String selector) {
        return (Boolean) executeScript(
                "const element = document.querySelector(arguments[0]); return element.scrollWidth > element.clientWidth",
                selector);
    }

    private static By locateButton(String ancestorPath, String label) {
        return By.xpath(ancestorPath + "//button[not(@disabled or @aria-disabled) and .='" + label + "']");
    }

    void clickElement(String selector) {
        interactWith(By.cssSelector(selector), WebElement::click);
    }

    void typeText(String selector, String text) {
        interactWith(By.cssSelector(selector), element -> element.sendKeys(text));
    }

    /** Sends {@code keys} to whatever has the focus. */
    void pressKeys(Keys... keys) {
        new Actions(driver).sendKeys(keys).perform();
    }

    void replaceText(String selector, String text) {
        typeText(selector, Keys.chord(Keys.CONTROL, "a") + text + Keys.ENTER);
    }

    double evaluateNumber(String expression) {
        return ((Number) executeScript("return " + expression)).doubleValue();
    }

    void waitForElement(String selector) {
        interactWith(By.cssSelector(selector), element -> {});
    }

    void waitForText(String selector, String expected) {
        waitUntil(
                () -> String.valueOf(
                        driver.executeScript("return document.querySelector(arguments[0])?.textContent", selector)),
                text -> text.contains(expected));
    }

    int countElements(String selector) {
        return driver.findElements(By.cssSelector(selector)).size();
    }

    /** Returns the distinct colors in which the diagram's wires are painted. */
    List<?> getWireColors() {
        return (List<?>)
                driver.executeScript(
                        "return [...new Set([...document.querySelectorAll('.wire')].map(wire => getComputedStyle(wire).stroke))]");
    }

    /** Returns script errors and violations of the content security policy. Failed requests are expected. */
    List<String> getScriptErrors() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .filter(message -> !message.contains("Failed to load resource"))
                .toList();
    }

    @Override
    public void close() {
        driver.quit();
    }

    private void interactWith(By locator, Consumer<WebElement> action) {
        waitUntil(
                () -> {
                    try {
                        action.accept(driver.findElement(locator));
                        return "";
                    } catch (NoSuchElementException | StaleElementReferenceException | InvalidElementStateException e) {
                        return e.getRawMessage() + " in: " + driver.executeScript("return document.body.innerText");
                    }
                },
                String::isEmpty);
    }
}
