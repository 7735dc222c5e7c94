package io.interlock.server.http.routes;

import io.interlock.core.api.AdminChange;
import io.interlock.protocol.http.ApiHeaders;
import io.vertx.core.buffer.Buffer;
import java.util.concurrent.CompletableFuture;
import io.interlock.server.http.routing.Content;
import io.interlock.core.api.EncodedModel;
import io.interlock.server.http.routing.Exchange;
import io.interlock.core.model.GridModel;
import java.io.IOException;
import io.interlock.core.state.InterlockState;
import io.interlock.protocol.codec.Json;
import java.util.List;
import io.interlock.protocol.codec.ModelCodec;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.modelreview.ModelDiff;
import java.io.OutputStream;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.server.http.routing.Route;
import java.io.UncheckedIOException;
import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;
import static io.vertx.core.http.HttpMethod.PUT;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import io.interlock.server.http.routing.Route.Access;
import io.interlock.replica.ReplicaService.Consistency;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;

/** The active model, and the proposal and review of a new one. */
final class ModelRoutes {
    private static final int MAX_MODEL_BYTES = 256 << 20;
    private static final int MAX_DIFF_ENTRIES = 200;

    private final RouteContext context;

    ModelRoutes(RouteContext context) {
        this.context = context;
    }

    List<Route> createRoutes() {
        // Buffering, parsing and compiling a model takes several times its size, and must not exhaust the heap.
        int maxBytes = (int) Math.min(MAX_MODEL_BYTES, Runtime.getRuntime().maxMemory() / 12);
        return List.of(
                Route.define(GET, "/v1/model", "Download the active model")
                        .replyWith(ModelDefinition.class, this::downloadModel),
                Route.define(POST, "/v1/model", "Propose a model, which a second administrator activates by approving")
                        .setAccess(Access.ADMINISTRATOR)
                        .addQueryParameter("justification", "The reason for the change. Required.")
                        .addQueryParameter("requestId", "The idempotency key.")
                        .acceptBody(ModelDefinition.class, maxBytes, ApiHeaders.JSON)
                        .replyWith(AdminChange.class, this::proposeModel),
                Route.define(GET, "/v1/proposed-models/{modelHash}/diff", "Compare a proposed model with the active one")
                        .setAccess(Access.ADMINISTRATOR)
                        .replyWith(ModelDiff.class, this::compareModels));
    }

    private CompletableFuture<?> downloadModel(Exchange exchange) {
        return context.downloads().streamResponse(exchange, ApiHeaders.JSON, output -> context.service()
                .queryState(Consistency.LINEARIZABLE, InterlockState::getModel)
                .thenApplyAsync(Downloads.createStage(model -> Json.getMapper().writeValue(output, model.getDefinition())), context.workers()));
    }

    private CompletableFuture<Resource> proposeModel(Exchange exchange) {
        String justification = exchange.getParameter("justification");
        return supplyAsync(() -> validateAndEncode(exchange.body()), context.workers())
                .thenCompose(model -> context.submitRequest(
                        exchange, new Request.ProposeModel(exchange.findParameter("requestId"), model, justification)));
    }

    /** Synchronized, so that only one upload at a time is expanded in memory. */
    private synchronized EncodedModel validateAndEncode(Buffer body) {
        ModelDefinition definition = Json.read(body.getBytes(), ModelDefinition.class);
        return ModelCodec.encodeModel(GridModel.compile(definition).getDefinition());
    }

    private CompletableFuture<Content> compareModels(Exchange exchange) {
        String hash = exchange.getParameter("modelHash");
        return context.service()
                .queryState(Consistency.LINEARIZABLE, InterlockState::getProposedModels)
                .thenCompose(proposals -> context.readModel(active -> compareWithProposal(active, proposals, hash)));
    }

    private synchronized ModelDiff compareWithProposal(GridModel active, List<EncodedModel> proposals, String hash) {
        EncodedModel proposed = proposals.stream()
                .filter(model -> model.hash().equals(hash))
                .findFirst()
                .orElseThrow(() -> RejectedException.createNotFound("proposed model", hash));
        return ModelDiff.compareModels(active, GridModel.compile(ModelCodec.decodeModel(proposed))).limitEntries(MAX_DIFF_ENTRIES);
    }
}
