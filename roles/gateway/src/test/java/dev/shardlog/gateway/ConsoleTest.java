package dev.shardlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.documents.writes.Rejection;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import java.io.File;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.logging.Level;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

@Tag("slow")
class ConsoleTest {
    @AutoClose
    private final Served served = new Served();

    @Test
    void onlyTheFilesThemselvesNeedNoToken() {
        Served.Answer page =
                served.start("GET", "/_console", new byte[0], "Accept", "*/*").join();
        assertThat(page.status()).isEqualTo(200);
        assertThat(page.response()
                        .headers()
                        .firstValue("Content-Security-Policy")
                        .orElseThrow())
                .startsWith("default-src 'none'")
                .doesNotContain("unsafe");
        for (String path :
                List.of("/_console/../_log/history", "/_console/Console.class", "/_console?token=" + Served.TOKEN)) {
            served.start("GET", path, new byte[0], "Accept", "*/*").join().isRefusal(401, "token");
        }
    }

    /** It needs {@code chromium} and {@code chromedriver} on the path. */
    @Nested
    @Tag("outside")
    class InChromium {
        private static final String MARKUP = "<img src=x onerror=alert(1)>";

        @AutoClose("quit")
        private ChromeDriver browser;

        @BeforeEach
        void open() {
            ChromeOptions options = new ChromeOptions()
                    .setBinary(onPath("chromium"))
                    .addArguments(
                            "--headless",
                            "--disable-gpu",
                            "--disable-quic",
                            "--no-first-run",
                            "--disable-background-networking",
                            "--disable-component-update",
                            "--disable-sync",
                            "--disable-dev-shm-usage",
                            "--window-size=1400,1000");
            if (new UnixSystem().getUid() == 0) {
                options.addArguments("--no-sandbox");
            }
            browser = new ChromeDriver(
                    new ChromeDriverService.Builder()
                            .usingDriverExecutable(onPath("chromedriver"))
                            .build(),
                    options);
            browser.manage().timeouts().implicitlyWait(Duration.ofMinutes(1));
            browser.get(served.url + "/_console");
        }

        private static File onPath(String program) {
            return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                    .map(folder -> new File(folder, program))
                    .filter(File::canExecute)
                    .findFirst()
                    .orElseThrow(() -> new AssertionError(program + " is not on the path"));
        }

        private WebElement find(String selector) {
            return browser.findElement(By.cssSelector(selector));
        }

        private void awaitText(String id, String text) {
            browser.findElement(By.xpath("//*[@id='" + id + "'][contains(., '" + text + "')]"));
        }

        private void signIn() {
            signInAndAwait("legend", "4 on brokers");
        }

        private void assertNothingWentWrong() {
            assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
                    .filteredOn(entry -> entry.getLevel().equals(Level.SEVERE))
                    .extracting(LogEntry::getMessage)
                    .isEmpty();
        }

        @Test
        void aWrongTokenIsRefusedAndNoTokenReachesTheAddress() {
            find("#token").sendKeys("wrong", Keys.ENTER);
            awaitText("sign-in-error", "does not accept");
            assertThat(find("#board").isDisplayed()).isFalse();
            signIn();
            assertThat(browser.getCurrentUrl()).isEqualTo(served.url + "/_console");
        }

        @Test
        void anOperatorChecksStartsPausesResumesAndRollsBack() {
            signIn();
            find("#to option[value=objects]").click();
            find("#canary").sendKeys("1");
            assertThat(find("#start").isEnabled()).isFalse();
            find("#check").click();
            awaitText("outcome", "4 shards would move to objects, in 2 waves");
            find("#start:enabled").click();
            awaitText("legend", "3 in later waves");
            awaitText("plans", "Shards 0-3 from brokers");

            served.change(cluster -> {
                cluster.apply(new OrderCommand.Clear(1, List.of(0)));
                cluster.fill(0, 5);
                cluster.cut(0, "objects");
                cluster.checkpoint(0);
            });
            awaitText("plans", "1 of 4 shards");
            awaitText("chain", "objects · open");
            find("#grid [title='Shard 0, on objects']").sendKeys(Keys.ARROW_RIGHT);
            awaitText("chain-title", "shard 1");
            find("[data-action=pause]").click();
            find("[data-action=resume]").click();
            find("[data-action=pause]");
            find("[data-action=rollback]").click();
            browser.switchTo().alert().accept();
            awaitText("history", "#1 rolled back");

            assertThat(served.api.shards().join().shards())
                    .allMatch(shard -> shard.desired().equals("brokers"));
            assertNothingWentWrong();
        }

        @Test
        void aSlowIndexerStandsOut() {
            served.change(cluster -> {
                cluster.conditions.put(
                        "writer-1",
                        new Condition(
                                "",
                                Map.of(
                                        "searches_per_s",
                                        40L,
                                        "failed_searches_per_s",
                                        2L,
                                        "search_p99_micros",
                                        900_000L,
                                        "indexer_p99_micros:indexer-1",
                                        8000L,
                                        "indexer_p99_micros:indexer-2",
                                        700_000L)));
                for (String indexer : List.of("indexer-1", "indexer-2")) {
                    cluster.conditions.put(
                            indexer,
                            new Condition(
                                    "",
                                    Map.of("lag_millis", 30L),
                                    List.of(),
                                    List.of(),
                                    List.of(new Condition.Copy(0, true, true, 1, 1, 1, 0))));
                }
            });
            signIn();

            awaitText("search-now", "40 a second · p99 900 ms · 2 a second fail");
            assertThat(browser.findElements(By.cssSelector("#copies tr")))
                    .map(WebElement::getText)
                    .containsExactly("0 indexer-2 slow 30 ms 700 ms", "0 indexer-1 serving 30 ms 8.0 ms");
            assertNothingWentWrong();
        }

        @Test
        void aTokenThatIsLimitedToIndexesIsToldSo() {
            String token = served.send("PUT", "/_tokens/shop", "{'rights': ['read'], 'indexes': ['shop']}")
                    .json()
                    .get("token")
                    .asString();
            find("#token").sendKeys(token, Keys.ENTER);
            assertThat(find("#sign-in-error:not(:empty)").getText())
                    .contains("is valid", "cannot use")
                    .doesNotContain("does not accept");
        }

        @Test
        void aRollbackDoesNotCallShardsBackThatNeverLeft() {
            served.send("POST", "/_log/switch", "{'to': 'objects', 'pace': {'canary': 1}}");
            served.send("POST", "/_log/switch/_rollback", "{'order': 1}");
            signIn();
            awaitText("plans", "rolled back");
            assertThat(find("#plans").getText()).contains("4 of 4 shards are where the order found them");
        }

        @Test
        void searchesThatAllHangAreNotShownAsSound() {
            served.change(cluster -> cluster.conditions.put(
                    "writer-1",
                    new Condition(
                            "",
                            Map.of("searches_per_s", 0L, "failed_searches_per_s", 0L, "search_p99_micros", 900_000L))));
            signIn();
            assertThat(find("#search-now").getText()).isEqualTo("None is answered · they have waited 900 ms");
        }

        private void reject(int writes) {
            served.change(cluster -> {
                IntStream.range(cluster.rejections.size(), writes)
                        .forEach(at -> cluster.rejections.add(new Rejection(0, at, "shop", "sku-" + at, "no number")));
                cluster.conditions.put(
                        "indexer-1",
                        new Condition(
                                "",
                                Map.of(),
                                List.of(),
                                List.of(),
                                List.of(new Condition.Copy(0, true, true, 1, 1, 1, writes))));
            });
        }

        @Test
        void everyRejectionCanBeReachedAndANewOneKeepsThePage() {
            reject(150);
            signIn();
            awaitText("rejected", "sku-99");
            assertThat(find("#rejected-note").getText()).isEqualTo("100 of 150, by shard and position");
            find("#rejected-next").click();
            awaitText("rejected", "sku-149");
            reject(151);
            awaitText("rejected", "sku-150");
            find("#rejected-next").click();
            awaitText("rejected", "sku-99");
            assertNothingWentWrong();
        }

        @ParameterizedTest
        @ValueSource(ints = {375, 768, 1024})
        void onASmallScreenTheReasonForRedStaysInView(int width) {
            browser.executeCdpCommand(
                    "Emulation.setDeviceMetricsOverride",
                    Map.of("width", width, "height", 667, "deviceScaleFactor", 1, "mobile", true));
            signIn();
            served.change(cluster ->
                    cluster.conditions.put("writer-1", new Condition("", Map.of(), List.of(), List.of(0, 1, 2, 3))));
            awaitText("reason", "no writes are taken");

            assertThat(browser.executeScript("""
 scrollTo(0, 1000);
 const box = document.getElementById("reason").getBoundingClientRect();
 return [box.top >= 0, box.width > 300, document.documentElement.scrollWidth <= arguments[0]];
 """, width)).isEqualTo(List.of(true, true, true));
        }

        private void checkAnOrder() {
            find("#to option[value=objects]").click();
            find("#canary").sendKeys("1");
            find("#check").click();
            find("#start:enabled");
        }

        @Test
        void aDoubleClickOnPausePausesAndKeepsTheFocus() {
            signIn();
            checkAnOrder();
            find("#start").click();
            WebElement pause = find("[data-action=pause]");
            new Actions(browser).click(pause).perform();
            awaitText("plans", "paused");
            new Actions(browser).click().perform();
            served.change(cluster -> cluster.apply(new ConsumerCommand.Subscribe("later")));
            awaitText("consumers", "later");
            assertThat(served.api.history().join().history().getLast().what()).isEqualTo("paused");
            assertThat(browser.switchTo().activeElement()).isEqualTo(pause);
            assertNothingWentWrong();
        }

        @Test
        void aFrozenNodeIsShownWhateverIsClickedAndAnOrdersOutcomeIsUnknown() {
            signIn();
            checkAnOrder();
            CompletableFuture<Done> thaw = served.freeze();
            try {
                find("#start").click();
                for (int click = 0; !find("#health").getText().equalsIgnoreCase("no answer"); click++) {
                    assertThat(click).isLessThan(200);
                    find("#grid button[value='" + click % 4 + "']").click();
                    new Actions(browser).pause(Duration.ofMillis(50)).perform();
                }
                awaitText("outcome", "may still take effect");
            } finally {
                thaw.complete(Done.DONE);
            }
        }

        @Test
        void whatWasNotMeasuredIsNotDrawn() {
            served.change(cluster -> cluster.conditions.replaceAll(
                    (name, ready) -> new Condition("", Map.of(Condition.CPU_MICROS, 1L))));
            signIn();
            awaitText("rate-now", "0");
            served.change(cluster -> cluster.metadataDown = true);
            awaitText("rate-now", "unknown");
            awaitText("chain-facts", "unknown");
            served.change(cluster -> cluster.metadataDown = false);
            awaitText("rate-now", "0");
            assertThat(browser.findElements(By.cssSelector("#rate .area.tint-0")))
                    .hasSizeGreaterThan(1);
        }

        @Test
        void whatIsUnknownIsNotShownAsZeroOrAsCurrent() {
            served.api.registerConsumer("store").join();
            served.change(cluster -> cluster.down("indexer-1", "indexer-2"));
            signIn();
            checkAnOrder();
            awaitText("layout", "Documents: unknown");
            awaitText("rejections", "not known");
            served.api.orderSwitch("objects", "0", 0).join();
            awaitText("outcome", "Another order has come");
            served.change(cluster -> cluster.silent.add("writer-2"));
            awaitText("consumers", "unknown");
            CompletableFuture<Done> thaw = served.freeze();
            try {
                awaitText("nodes", "? of 2 up");
            } finally {
                thaw.complete(Done.DONE);
            }
        }

        @Test
        void theSearchesOfAStoppedOrSilentNodeAreNotShownAsCurrent() {
            served.change(cluster -> List.of("writer-1", "indexer-1")
                    .forEach(node -> cluster.conditions.put(
                            node,
                            new Condition("", Map.of("searches_per_s", 20L, "indexer_p99_micros:indexer-1", 8000L)))));
            signIn();
            awaitText("search-now", "40 a second");
            served.change(cluster -> cluster.down("indexer-1"));
            awaitText("search-now", "20 a second");
            assertThat(find("#copies").getText()).doesNotContain("8.0 ms");
            CompletableFuture<Done> thaw = served.freeze();
            try {
                awaitText("health", "no answer");
                assertThat(List.of("#search-now", "#rate-now", "#chain-facts"))
                        .allMatch(figure -> find(figure).getText().equals("unknown"));
            } finally {
                thaw.complete(Done.DONE);
            }
        }

        @Test
        void aFinishedOrderWhoseShardsHaveFallenBackSaysSoAndTheHistoryHasDates() {
            served.api.orderSwitch("objects", "0", 0).join();
            served.change(cluster -> {
                cluster.apply(new OrderCommand.Clear(1, List.of(0)));
                cluster.fill(0, 5);
                cluster.cut(0, "objects");
                cluster.checkpoint(0);
                cluster.apply(new OrderCommand.Steer(1, 0, OrderCommand.Steer.Turn.ADVANCE, ""));
            });
            signInAndAwait("plans", "done");
            served.change(cluster -> {
                cluster.fill(0, 5);
                cluster.cut(0, "brokers");
                cluster.checkpoint(0);
            });
            awaitText("plans", "0 of 1 shards");
            assertThat(find("#plans .pill").getText()).isEqualToIgnoringCase("fallen back");
            assertThat(find("#history td").getText()).containsPattern("\\d{4} \\d\\d:");
        }

        private void signInAndAwait(String id, String text) {
            find("#token").sendKeys(Served.TOKEN, Keys.ENTER);
            awaitText(id, text);
        }

        @Test
        void aPageOfRejectionsThatCleanupHasTakenGivesWayToTheFirst() {
            reject(150);
            signIn();
            awaitText("rejected", "sku-99");
            find("#rejected-next").click();
            awaitText("rejected", "sku-149");
            served.change(cluster -> cluster.rejections.subList(20, 150).clear());
            reject(20);
            awaitText("rejected", "sku-19no");
        }

        @Test
        void anIndexersLagIsTheAgeOfItsSearches() {
            served.change(
                    cluster -> cluster.conditions.put("indexer-1", new Condition("", Map.of("lag_millis", 29_000L))));
            signIn();
            awaitText("consumers", "indexer-129");
            served.change(cluster -> cluster.down("indexer-1"));
            awaitText("consumers", "indexer-1unknown");
        }

        @Test
        void anOrderThatMovesNothingSaysSoAndOffersNoRollback() {
            served.api.orderSwitch("brokers", "0-3", 0).join();
            signIn();
            awaitText("plans", "It moves no shard");
            assertThat(find("#plans button:last-child").getDomAttribute("aria-disabled"))
                    .isEqualTo("true");
        }

        @Test
        void aLongChainOpensAndFitsANarrowWindow() {
            served.change(cluster -> IntStream.range(0, 9).forEach(cut -> {
                cluster.fill(0, 5);
                cluster.cut(0, "brokers");
            }));
            browser.manage().window().setSize(new Dimension(500, 900));
            signIn();
            find("#earlier:not([hidden])").click();
            find("#chain li:nth-child(10)");
            assertThat(
                            browser.executeScript(
                                    "return [...document.querySelectorAll('#chain, #chain li')].some(each => each.scrollWidth > each.clientWidth)"))
                    .isEqualTo(false);
        }

        @Test
        void aMangledTokenIsNamedAndNothingIsLeftForTheNextUser() {
            find("#token").sendKeys("\u201c" + Served.TOKEN, Keys.ENTER);
            awaitText("sign-in-error", "curly quote");
            signIn();
            checkAnOrder();
            find("#sign-out").click();
            find("#sign-in:not([hidden])");
            signIn();
            assertThat(find("#start").isEnabled()).isFalse();
            assertThat(find("#outcome").getText()).isEmpty();
        }

        @Test
        void whatOthersWroteStaysText() {
            served.change(cluster -> {
                cluster.apply(new ConsumerCommand.Subscribe(MARKUP));
                cluster.apply(new Command.Signed(MARKUP, 1, new OrderCommand.Exclude("objects", true)));
                cluster.conditions.put("broker-1", new Condition(MARKUP, Map.of()));
            });
            signIn();
            List.of("consumers", "history", "reasons").forEach(id -> awaitText(id, MARKUP));
            assertThat(browser.findElements(By.tagName("img")))
                    .as("only the logo")
                    .hasSize(1);
            assertNothingWentWrong();
        }
    }
}
