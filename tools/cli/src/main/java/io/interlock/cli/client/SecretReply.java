package io.interlock.cli.client;

import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Resource;
import io.interlock.core.api.Tokens;
import java.util.stream.Stream;

/** A reply with a token, or a share of one, that was generated locally and is shown only once. */
record SecretReply(Resource reply, String secret) {

    Stream<String> formatLines() {
        if (!(reply instanceof AdminChange change)) {
            return Stream.of("New token, shown only once: " + secret);
        }
        String line = "Give the user this %s share; the token is FIRST%sSECOND: %s"
                .formatted(
                        change.state() == AdminChange.State.PROPOSED ? "FIRST" : "SECOND",
                        Tokens.SHARE_SEPARATOR,
                        secret);
        return Stream.concat(TextFormats.formatChange(change), Stream.of(line));
    }
}
