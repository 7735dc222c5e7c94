package io.interlock.server.http;

import static java.util.Objects.requireNonNullElse;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import io.interlock.core.InvalidInputException;
import io.interlock.server.http.routing.Authentication;
import io.interlock.server.http.routing.ProblemException;
import io.interlock.transport.Addresses;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Verifies the signature, issuer, audience and lifetime of an OpenID Connect provider's JWTs. Thread-safe. */
final class JwtVerifier {
    private static final int MAX_CACHED_TOKENS = 4096;
    private static final Duration CACHE_LIFETIME = Duration.ofMinutes(1);

    /** The library's default of 500 ms is too short for a distant or busy provider. */
    private static final int PROVIDER_TIMEOUT_MS = 5_000;

    /** RFC 7515 lets a producer keep the prefix of the media type. */
    private static final DefaultJOSEObjectTypeVerifier<SecurityContext> TYPE_VERIFIER =
            new DefaultJOSEObjectTypeVerifier<>(
                    JOSEObjectType.JWT,
                    new JOSEObjectType("application/jwt"),
                    new JOSEObjectType("at+jwt"),
                    new JOSEObjectType("application/at+jwt"),
                    null);

    record VerifiedToken(String user, Instant expiry, Instant validUntil) {}

    private final SigningKeyCache signingKeys;
    private final DefaultJWTClaimsVerifier<SecurityContext> claimsVerifier;
    private final Map<String, VerifiedToken> cache = new ConcurrentHashMap<>();
    private final String userClaim;
    private final Executor workers;

    JwtVerifier(OidcSettings settings, Executor workers) {
        this.workers = workers;
        userClaim = requireNonNullElse(settings.userClaim(), "sub");
        var retriever = new DefaultResourceRetriever(
                PROVIDER_TIMEOUT_MS, PROVIDER_TIMEOUT_MS, JWKSourceBuilder.DEFAULT_HTTP_SIZE_LIMIT);
        URL keysUrl = parseKeysUrl(settings.jwksUrl());
        signingKeys = new SigningKeyCache(
                () -> JWKSet.parse(retriever.retrieveResource(keysUrl).getContent()), System::nanoTime);
        claimsVerifier = new DefaultJWTClaimsVerifier<>(
                settings.audience(),
                new JWTClaimsSet.Builder().issuer(settings.issuer()).build(),
                Set.of("exp", userClaim));
    }

    /** Downloads the keys in the background. A failure is reported to the requests that need them. */
    void refreshKeys() {
        var unused = signingKeys.refreshKeys();
    }

    /** Local tokens are hexadecimal. A JWT starts with the Base64 form of its header's opening brace and quote. */
    static boolean isJwt(String token) {
        return token.startsWith("eyJ");
    }

    /** Returns the claims of {@code token}. For a recently verified token, the future is already complete. */
    CompletableFuture<VerifiedToken> verifyToken(String token) {
        VerifiedToken cached = cache.get(token);
        if (cached != null && Instant.now().isBefore(cached.validUntil())) {
            return CompletableFuture.completedFuture(cached);
        }
        return CompletableFuture.supplyAsync(() -> parseToken(token), workers).thenCompose(jwt -> {
            String keyId = jwt.getHeader().getKeyID();
            return signingKeys
                    .getKeys(keys -> keyId == null || keys.getKeyByKeyId(keyId) != null)
                    .thenApplyAsync(keys -> verifyAndCache(token, jwt, keys), workers);
        });
    }

    private static SignedJWT parseToken(String token) {
        try {
            return SignedJWT.parse(token);
        } catch (ParseException e) {
            throw new ProblemException(401, "The JWT is invalid: " + e.getMessage());
        }
    }

    private VerifiedToken verifyAndCache(String token, SignedJWT jwt, JWKSet keys) {
        DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
        processor.setJWSKeySelector(
                new JWSVerificationKeySelector<>(JWSAlgorithm.Family.SIGNATURE, new ImmutableJWKSet<>(keys)));
        processor.setJWSTypeVerifier(TYPE_VERIFIER);
        processor.setJWTClaimsSetVerifier(claimsVerifier);
        try {
            JWTClaimsSet claims = processor.process(jwt, null);
            String user = claims.getStringClaim(userClaim);
            if (user == null || claims.getExpirationTime() == null) {
                throw new BadJOSEException("claim \"exp\" or \"" + userClaim + "\" is null");
            }
            // The library's tolerance of 60 s suits "nbf" from a provider with a fast clock, but must not extend "exp".
            Instant expiry = claims.getExpirationTime().toInstant();
            if (!Instant.now().isBefore(expiry)) {
                throw Authentication.createExpiryError();
            }
            if (cache.size() >= MAX_CACHED_TOKENS) {
                cache.clear();
            }
            VerifiedToken verified = new VerifiedToken(
                    user, expiry, Collections.min(List.of(expiry, Instant.now().plus(CACHE_LIFETIME))));
            cache.put(token, verified);
            return verified;
        } catch (ParseException | BadJOSEException | JOSEException e) {
            throw new ProblemException(401, "The JWT is invalid: " + e.getMessage());
        }
    }

    private static URL parseKeysUrl(String text) {
        try {
            URL url = URI.create(text).toURL();
            boolean isLocalHttp = url.getProtocol().equals("http") && Addresses.isLoopback(url.getHost());
            if (!url.getProtocol().equals("https") && !isLocalHttp) {
                throw new InvalidInputException("oidc.jwksUrl \"" + text + "\" must use HTTPS");
            }
            return url;
        } catch (MalformedURLException | IllegalArgumentException e) {
            throw new InvalidInputException("oidc.jwksUrl \"" + text + "\" is not a URL", e);
        }
    }
}
