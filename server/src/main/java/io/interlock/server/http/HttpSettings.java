package io.interlock.server.http;

import io.interlock.core.InvalidInputException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Settings of a replica's HTTP API.
 *
 * @param address the listen address, as {@code host:port}
 * @param certificate path of the PEM certificate chain for HTTPS; required unless {@code address} is loopback
 * @param privateKey path of the PEM private key of {@code certificate}
 * @param peerUrls base URLs of all replicas; the console fails over to them, and they are the allowed CORS origins
 * @param oidc the OpenID Connect provider whose JWTs are accepted beside local tokens
 */
public record HttpSettings(
        String address,
        @Nullable String certificate,
        @Nullable String privateKey,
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

    /** Returns these settings with relative paths resolved against {@code baseDirectory}. */
    public HttpSettings resolvePaths(Path baseDirectory) {
        return new HttpSettings(
                address,
                resolvePath(baseDirectory, certificate),
                resolvePath(baseDirectory, privateKey),
                peerUrls,
                oidc);
    }

    private static @Nullable String resolvePath(Path baseDirectory, @Nullable String path) {
        return path == null ? null : baseDirectory.resolve(path).toString();
    }
}
