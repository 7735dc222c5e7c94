package io.interlock.server.http;

import org.jspecify.annotations.Nullable;

/**
 * An OpenID Connect provider. A JWT only proves identity: roles and stations come from the replicated user of that id.
 *
 * @param issuer the required {@code iss} claim
 * @param audience a required member of the {@code aud} claim
 * @param jwksUrl URL of the provider's signing keys; HTTPS unless its host is loopback
 * @param userClaim the claim that holds the user id; {@code sub} if absent
 */
public record OidcSettings(
        String issuer,
        String audience,
        String jwksUrl,
        @Nullable String userClaim) {}
