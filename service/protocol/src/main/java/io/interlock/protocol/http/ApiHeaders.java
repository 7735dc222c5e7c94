package io.interlock.protocol.http;

/** Header names and media types of the HTTP API. */
public final class ApiHeaders {
    /** The consensus role of the responding replica. Clients prefer the leader, which saves a forwarding hop. */
    public static final String ROLE = "interlock-role";

    /** Marks a logged request that its client has also sent to the leader. Any value counts. */
    public static final String COPY = "interlock-copy";

    public static final String JSON = "application/json";
    public static final String CSV = "text/csv";
    public static final String GZIP = "application/gzip";

    private ApiHeaders() {}
}
