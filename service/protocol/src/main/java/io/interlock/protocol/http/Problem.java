package io.interlock.protocol.http;

/** An RFC 9457 problem document: the body of every error response. */
public record Problem(String type, String title, int status, String detail) {
    public static final String MEDIA_TYPE = "application/problem+json";
}
