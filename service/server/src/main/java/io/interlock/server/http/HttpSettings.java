package io.interlock.server.http;

import io.interlock.core.InvalidInputException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Settings of a replica's HTTP API.
 *
 * @param address the listen address, as {@code host:port}
 * @param certificate the PEM certificate chain for HTTPS; required unless {@code address} is loopback
 * @param privateKey the PEM private key of {@code certificate}
 * @param peerUrls base URLs of all replicas, to which the console fails over
 * @param oidc the OpenID Connect provider whose JWTs are accepted beside local tokens
 */
public record HttpSettings(
        String address,
        @Nullable Path certificate,
        @Nullable Path privateKey,
        List<String> peerUrls,
        @Nullable OidcSettings oidc) {
    public HttpSettings {
        if ((certificate == null) != (privateKey == null)) {
            throw new InvalidInputException("http: certificate and privateKey must be set together");
        }
        peerUrls = List.copyOf(peerUrls);
    }

    /** Returns settings for plain HTTP, which the server accepts only on a loopback {@code address}. */
    public static HttpSettings createPlain(String address, List<String> peerUrls) {
        return new HttpSettings(address, null, null, peerUrls, null);
    }
}
