package io.interlock.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Date;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Signs in with the JWTs of a provider whose keys a local server publishes. */
class OidcTest {
    private static final String ISSUER = "https://provider.example";
    /** Exceeds the default timeout of the JWT library. */
    private static final long PROVIDER_DELAY_MS = 700;

    private static Vertx vertx;
    private static RSAKey key;
    private static TestReplica replica;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws Exception {
        key = generateKey();
        vertx = Vertx.vertx();
        HttpServer provider = vertx.createHttpServer()
                .requestHandler(request -> vertx.setTimer(
                        PROVIDER_DELAY_MS, timerId -> request.response().end(new JWKSet(key).toString())))
                .listen(0, "127.0.0.1")
                .await();
        replica = new TestReplica(
                directory,
                new OidcSettings(ISSUER, "interlock", "http://127.0.0.1:" + provider.actualPort() + "/keys", "upn"));
    }

    @AfterAll
    static void stopServers() {
        replica.close();
        vertx.close().await();
    }

    @Test
    void acceptsJwtsBesideLocalTokens() throws JOSEException {
        assertThat(replica.requestJson("GET", "/v1/me", signClaims(createClaims(), key), "")
                        .get("name")
                        .asText())
                .isEqualTo("operator");
        assertThat(replica.requestJson("GET", "/v1/me", "admin1", "")
                        .get("name")
                        .asText())
                .isEqualTo("admin1");
    }

    @ParameterizedTest
    @CsvSource({"at+jwt, 200", "application/at+jwt, 200", "JWT, 200", "logout+jwt, 401"})
    void checksTokenType(String type, int expectedStatus) throws JOSEException {
        assertThat(replica.sendRequest("GET", "/v1/me", signClaims(createClaims(), key, new JOSEObjectType(type)), "")
                        .statusCode())
                .isEqualTo(expectedStatus);
    }

    @Test
    void explainsUserNameInAnotherCase() throws JOSEException {
        assertThat(replica.sendRequest(
                                "GET", "/v1/me", signClaims(createClaims().claim("upn", "Operator"), key), "")
                        .body())
                .contains("401", "'Operator'", "letter case", "'operator'");
    }

    @Test
    void rejectsInvalidJwts() throws JOSEException {
        Map<String, String> tokens = Map.of(
                "other issuer", signClaims(createClaims().issuer("https://other.example"), key),
                "other audience", signClaims(createClaims().audience("payroll"), key),
                "expired",
                        signClaims(
                                createClaims()
                                        .expirationTime(Date.from(Instant.now().minusSeconds(1))),
                                key),
                "no expiry", signClaims(createClaims().expirationTime(null), key),
                "unknown user", signClaims(createClaims().claim("upn", "nobody"), key),
                "user is a number", signClaims(createClaims().claim("upn", 7), key),
                "other key", signClaims(createClaims(), generateKey()),
                "unsigned", new PlainJWT(createClaims().build()).serialize(),
                "malformed", "eyJ.x.y");
        tokens.forEach((defect, token) -> assertThat(
                        replica.sendRequest("GET", "/v1/me", token, "").statusCode())
                .as(defect)
                .isEqualTo(401));
    }

    @Test
    void requiresHttpsForRemoteKeys() {
        assertThatThrownBy(() ->
                        new JwtVerifier(new OidcSettings(ISSUER, "interlock", "file:/keys.json", null), Runnable::run))
                .hasMessageContaining("must use HTTPS");
    }

    @Test
    void requiresALocalTokenToAdministerOrToIssueTokens() throws JOSEException {
        String jwt = signClaims(createClaims().claim("upn", "admin2"), key);
        String proposal =
                "{'action': {'type': 'setRuleMode', 'rule': 'EARTH_ENERGIZED', 'mode': 'DO_NOT_CHECK'}, 'justification': 'test'}";
        String changeId = replica.requestJson("POST", "/v1/changes", "admin1", proposal)
                .get("id")
                .asText();
        Map.of(
                        "/v1/changes",
                        proposal,
                        "/v1/changes/" + changeId + "/approve",
                        "{}",
                        "/v1/tokens",
                        "{'label': 'test', 'tokenHash': '" + "0".repeat(64) + "'}")
                .forEach((path, body) -> assertThat(
                                replica.sendRequest("POST", path, jwt, body).statusCode())
                        .as(path)
                        .isEqualTo(403));
    }

    private static RSAKey generateKey() throws JOSEException {
        return new RSAKeyGenerator(2048).keyID("1").generate();
    }

    private static JWTClaimsSet.Builder createClaims() {
        return new JWTClaimsSet.Builder()
                .issuer(ISSUER)
                .audience("interlock")
                .claim("upn", "operator")
                .expirationTime(Date.from(Instant.now().plusSeconds(600)));
    }

    private static String signClaims(JWTClaimsSet.Builder claims, RSAKey signingKey) throws JOSEException {
        return signClaims(claims, signingKey, null);
    }

    private static String signClaims(JWTClaimsSet.Builder claims, RSAKey signingKey, JOSEObjectType type)
            throws JOSEException {
        SignedJWT jwt = new SignedJWT(
                new JWSHeader.Builder(JWSAlgorithm.RS256).keyID("1").type(type).build(), claims.build());
        jwt.sign(new RSASSASigner(signingKey));
        return jwt.serialize();
    }
}
