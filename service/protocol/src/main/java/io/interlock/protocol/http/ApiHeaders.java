package io.interlock.protocol.http;

/** Header names and media types of the HTTP API. */
public final class ApiHeaders {
    /** The consensus role of the responding replica. Clients prefer the leader, which saves a forwarding hop. */
    public static final String ROLE = "interlock-role";

    /** Marks a logged request that its client has also sent to the leader. Any value counts. */
    public static final String COPY = "interlock-copy";

    /** In each response, the {@link LogTime} of the newest committed entry that the replica knows. */
    public static final String LOG_TIME = "interlock-log-time";

    /** The {@link LogTime} after which a logged request has no effect. */
    public static final String DEADLINE = "interlock-deadline";

    public static final String JSON = "application/json";
    public static final String CSV = "text/csv";
    public static final String GZIP = "application/gzip";

    private ApiHeaders() {}
}
