package io.interlock.transport;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.UUID;

/** The PEM files of one identity. */
public record TlsFiles(Path caCertificate, Path certificate, Path privateKey) {
    private static final int MAX_ID_LENGTH_IN_FILE_NAME = 200;

    /** Returns the files of {@code identity} in a directory that {@code interlock init} wrote. */
    public static TlsFiles locate(Path tlsDirectory, Identity identity) {
        String id = identity.encodeId();
        if (id.length() > MAX_ID_LENGTH_IN_FILE_NAME) {
            id = UUID.nameUUIDFromBytes(id.getBytes(StandardCharsets.UTF_8)).toString();
        }
        String name = identity.role().getLabel() + "-" + id;
        return new TlsFiles(
                tlsDirectory.resolve("ca.pem"),
                tlsDirectory.resolve(name + ".pem"),
                tlsDirectory.resolve(name + ".key"));
    }
}
