package io.interlock.systemtests.controlroom;

import static io.interlock.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import io.interlock.core.model.Action;
import io.interlock.deployment.DeploymentDirectory;
import io.interlock.protocol.codec.Json;
import io.interlock.server.http.OidcSettings;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Sign-in, and the loss of replicas or of the network. */
abstract class ConnectionCases extends AbstractConsoleCases {
    private static final String ISSUER = "https://provider.example";
    private static final String NO_DATA_COLOR = "rgb(75, 84, 97)";
    private static final String BREAKER = "S1.132.L4.Q0";

    @Test
    void explainsTheLossOfTheQuorum() {
        browser.searchElement(BREAKER);
        browser.waitForElement(".reading [data-value=CLOSED]");
        List.of("r2", "r3").forEach(id -> cluster.sendSignal(id, "STOP"));
        try {
            browser.waitForElement("[data-freshness=stale] aside:not(:has(.reading, .preview))");
            browser.waitForText(".stale-banner", "quorum");
            assertThat(browser.getWireColors()).isEqualTo(List.of(NO_DATA_COLOR));
            browser.saveScreenshot("no-quorum");
            browser.clickElement("header .status");
            browser.waitForText("tbody:has([data-value=UNREACHABLE])", "quorum");
            assertThat(browser.countElements("[data-value=READY]")).isZero();
            browser.saveScreenshot("health-no-quorum");
            browser.clickElement(".stale-banner a");
            browser.waitForText(".last-known-summary", "on r1, up to");
            browser.typeText(".filters input", "S1\n");
            browser.waitForText("tbody:has(td)", "was closed");
            browser.saveScreenshot("last-known");
            browser.clickElement("header .status");
        } finally {
            List.of("r2", "r3").forEach(id -> cluster.sendSignal(id, "CONT"));
        }
        browser.waitForText("[data-freshness=current] main", "(active)");
        browser.saveScreenshot("health");
    }

    @Test
    void deliversANoticeThatArisesDuringANetworkCut() {
        browser.searchElement(BREAKER);
        String permitId = cluster.openSession("operator1")
                .requestPermit(BREAKER, Action.OPEN)
                .join()
                .permitId();
        browser.setOffline(true);
        cluster.openSession("supervisor1").cancelPermit(permitId).join();
        browser.waitForText("[data-freshness=stale] .stale-banner", "No replica responds to this browser");
        assertThat(browser.countElements(".reading, .permit, .notices .note")).isZero();

        browser.setOffline(false);
        browser.waitForText(".notices", "Cancelled by supervisor1.");
        browser.waitForElement("[data-freshness=current] .reading [data-value=CLOSED]");
        waitUntil(browser::getWireColors, colors -> colors.size() > 1 && !colors.contains(NO_DATA_COLOR));
    }

    @Test
    void signsInWithAJwtAfterAFailoverOverHttps() throws Exception {
        RSAKey key = new RSAKeyGenerator(2048).generate();
        HttpServer provider = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                0,
                "/keys",
                HttpHandlers.of(200, new Headers(), new JWKSet(key).toString()));
        provider.start();
        SignedJWT jwt = new SignedJWT(
                new JWSHeader(JWSAlgorithm.RS256),
                JWTClaimsSet.parse(Map.of(
                        "iss",
                        ISSUER,
                        "aud",
                        "interlock",
                        "sub",
                        "admin1",
                        "exp",
                        Instant.now().getEpochSecond() + 600)));
        jwt.sign(new RSASSASigner(key));
        configureProvider(new OidcSettings(
                ISSUER, "interlock", "http://127.0.0.1:" + provider.getAddress().getPort() + "/keys", null));

        assertThat(cluster.getUrl("r1")).startsWith("https:");
        cluster.getProcess("r1").kill();
        try {
            browser.waitForElement("[data-freshness=current] .status:is([title$=r2], [title$=r3])");
            browser.signInAgain(jwt.serialize());
            browser.waitForText(".user", "admin1");
            browser.openPage("administration?tab=Users");
            browser.waitForText("button:disabled ~ .obstacle", "you signed in with a JWT");
        } finally {
            provider.stop(0);
            cluster.getProcess("r1").restart();
        }
    }

    private void configureProvider(OidcSettings settings) {
        DeploymentDirectory directory = cluster.getLocalCluster().getDirectory();
        directory.readDeployment().replicas().stream()
                .map(directory::getReplicaFile)
                .forEach(file -> {
                    ObjectNode configuration = Json.read(file, ObjectNode.class);
                    configuration.withObjectProperty("http").putPOJO("oidc", settings);
                    Json.writeSecret(file, configuration);
                });
        cluster.getReplicaIds().forEach(id -> cluster.getProcess(id).restart());
        cluster.getReplicaIds().forEach(cluster.getLocalCluster()::waitUntilReady);
        browser.reloadPage();
    }
}
