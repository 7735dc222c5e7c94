package io.interlock.protocol.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.interlock.core.InvalidInputException;
import java.net.URLDecoder;
import java.net.URLEncoder;

/** Percent-encoding of ids in URL paths. Unlike in form encoding, a plus sign is not a space. */
public final class PathSegments {
    private PathSegments() {}

    public static String encodeSegment(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }

    public static String decodeSegment(String segment) {
        try {
            return URLDecoder.decode(segment.replace("+", "%2B"), UTF_8);
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("Path segment \"" + segment + "\" has invalid percent-encoding", e);
        }
    }
}
