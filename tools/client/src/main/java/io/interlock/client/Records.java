package io.interlock.client;

import static io.interlock.client.Caller.encodeQuery;

import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.WhatIfResult;
import io.interlock.protocol.http.GridColoring;
import io.interlock.protocol.http.JournalPage;
import io.interlock.protocol.http.ReplayRange;
import io.interlock.protocol.http.ReplayedState;
import io.vertx.core.http.HttpMethod;
import java.io.OutputStream;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The API for the journal and for past states, for one user. {@code at} is a network version or an RFC 3339 time. */
public final class Records {
    private final Caller caller;

    Records(Caller caller) {
        this.caller = caller;
    }

    /** Returns one page. {@code filters} are the query parameters of {@code GET /v1/journal}. */
    public CompletableFuture<JournalPage> searchJournal(Map<String, String> filters) {
        return caller.getLargeResource("/v1/journal" + encodeQuery(filters), JournalPage.class);
    }

    /** Writes CSV. {@code parameters} are those of {@code GET /v1/journal-export}. */
    public CompletableFuture<Void> exportJournal(Map<String, String> parameters, OutputStream output) {
        return caller.downloadTo("/v1/journal-export" + encodeQuery(parameters), output);
    }

    public CompletableFuture<ReplayRange> getReplayRange() {
        return caller.getLargeResource("/v1/replay", ReplayRange.class);
    }

    /** A {@code station} adds its colors and readings, and selects the permits, tags and alarms. */
    public CompletableFuture<ReplayedState> replayState(String at, @Nullable String station) {
        return caller.getLargeResource(
                "/v1/replay/state"
                        + encodeQuery(station == null ? Map.of("at", at) : Map.of("at", at, "station", station)),
                ReplayedState.class);
    }

    public CompletableFuture<GridColoring> replayColoring(String at) {
        return caller.getLargeResource("/v1/replay/coloring" + encodeQuery(Map.of("at", at)), GridColoring.class);
    }

    /** Returns whether {@code request} would have been permitted. */
    public CompletableFuture<WhatIfResult> previewCommand(String at, WhatIfRequest request) {
        return caller.sendJson(
                HttpMethod.POST,
                "/v1/replay/what-if" + encodeQuery(Map.of("at", at)),
                request,
                ApiCall.RetryPolicy.AFTER_FAILURE,
                WhatIfResult.class);
    }
}
