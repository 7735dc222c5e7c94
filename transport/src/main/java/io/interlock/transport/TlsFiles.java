package io.interlock.transport;

import java.nio.file.Path;

/** The PEM files of one identity. */
public record TlsFiles(Path caCertificate, Path certificate, Path privateKey) {
    /** Returns the files of {@code identity} in a directory that {@code interlock init} wrote. */
    public static TlsFiles locate(Path tlsDirectory, Identity identity) {
        String name = identity.role().name().toLowerCase(java.util.Locale.ROOT) + "-"
                + java.net.URLEncoder.encode(identity.id(), java.nio.charset.StandardCharsets.UTF_8);
        return new TlsFiles(
                tlsDirectory.resolve("ca.pem"),
                tlsDirectory.resolve(name + ".pem"),
                tlsDirectory.resolve(name + ".key"));
    }
}
