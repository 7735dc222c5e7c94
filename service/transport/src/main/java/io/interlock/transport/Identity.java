package io.interlock.transport;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Optional;

/** The subject of a certificate: what a process is, and its replica, gateway or station id. */
public record Identity(Role role, String id) {
    /** The kind of process. */
    public enum Role {
        REPLICA,
        GATEWAY,
        STATION,
        SCADA,
        SIMULATOR;

        String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Parses the result of {@link #toUri}; any other {@code uri} gives no identity. */
    static Optional<Identity> parseUri(String uri) {
        for (Role role : Role.values()) {
            String prefix = new Identity(role, "").toUri();
            if (uri.startsWith(prefix)) {
                return Optional.of(
                        new Identity(role, URLDecoder.decode(uri.substring(prefix.length()), StandardCharsets.UTF_8)));
            }
        }
        return Optional.empty();
    }

    /** Returns the subject alternative name that carries this identity in a certificate. */
    String toUri() {
        return "urn:interlock:" + role.getLabel() + ":" + encodeId();
    }

    String encodeId() {
        return URLEncoder.encode(id, StandardCharsets.UTF_8).replace("+", "%20");
    }

    @Override
    public String toString() {
        return role.getLabel() + " " + id;
    }
}
