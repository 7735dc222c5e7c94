package io.interlock.server.http.routes;

import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.codec.ModelCodec;
import io.interlock.protocol.http.ApiHeaders;
import io.interlock.replica.ReplicaService.Consistency;
import io.interlock.server.http.routing.Exchange;
import io.interlock.server.http.routing.Route;
import io.interlock.server.http.routing.Route.Access;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** The active model, and the proposal and review of a new one. */
final class ModelRoutes {
    /** Buffering, parsing and compiling a model takes several times its size, and must not exhaust the heap. */
    private static final int MAX_MODEL_BYTES =
            (int) Math.min(Json.MAX_FILE_BYTES, Runtime.getRuntime().maxMemory() / 12);

    private static final int MAX_BODY_BYTES = Math.min(256 << 20, MAX_MODEL_BYTES);

    private final RouteContext context;

    /** Has one thread, so that only one upload at a time is expanded in memory. */
    private final UploadParser uploads = new UploadParser(new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("model-upload").daemon().factory()));

    ModelRoutes(RouteContext context) {
        this.context = context;
    }

    List<Route> createRoutes() {
        return List.of(
                Route.define(GET, "/v1/model", "Download the active model")
                        .replyWith(ModelDefinition.class, this::downloadModel),
                Route.define(POST, "/v1/model", "Propose a model, which a second administrator activates by approving")
                        .setAccess(Access.ADMINISTRATOR)
                        .addQueryParameter("justification", "The reason for the change. Required.")
                        .addQueryParameter("requestId", "The idempotency key.")
                        .acceptBody(ModelDefinition.class, MAX_BODY_BYTES, ApiHeaders.JSON, ApiHeaders.GZIP)
                        .replyWith(AdminChange.class, this::proposeModel),
                Route.define(GET, "/v1/changes/{changeId}/model", "Download a proposed model, to review it")
                        .setAccess(Access.ADMINISTRATOR)
                        .replyWith(ModelDefinition.class, this::downloadProposedModel));
    }

    private CompletableFuture<?> downloadModel(Exchange exchange) {
        return streamModel(exchange, state -> {
            GridModel model = state.getModel();
            return () -> model;
        });
    }

    private CompletableFuture<?> downloadProposedModel(Exchange exchange) {
        String changeId = exchange.getParameter("changeId");
        return streamModel(exchange, state -> {
            ModelCache models = state.getModels();
            EncodedModel model = findProposedModel(state, changeId);
            return () -> models.prepareModel(model);
        });
    }

    /** Runs {@code query} on the thread of the committed state, and its result on a worker. */
    private CompletableFuture<?> streamModel(Exchange exchange, Function<InterlockState, Supplier<GridModel>> query) {
        return context.downloads()
                .streamResponse(
                        exchange,
                        ApiHeaders.JSON,
                        () -> context.service().queryState(exchange.getUser().name(), Consistency.LINEARIZABLE, query),
                        (model, output) ->
                                Json.getMapper().writeValue(output, model.get().getDefinition()));
    }

    private CompletableFuture<Resource> proposeModel(Exchange exchange) {
        String justification = exchange.getParameter("justification");
        return context.service()
                .queryState(exchange.getUser().name(), Consistency.RECENT, InterlockState::getModels)
                .thenCompose(models -> uploads.parseBody(exchange, () -> encodeAndCompile(exchange, models)))
                .thenCompose(model -> context.submitRequest(
                        exchange,
                        new Request.ProposeModel(
                                Objects.requireNonNullElseGet(
                                        exchange.findParameter("requestId"), RouteContext::generateRequestId),
                                model,
                                justification)));
    }

    /**
     * Compiling validates the model before any of it is
     * logged, and {@code models} keeps the result for the proposal.
     */
    private static EncodedModel encodeAndCompile(Exchange exchange, ModelCache models) {
        EncodedModel model =
                ModelCodec.encodeModel(Json.read(exchange.expandBody(MAX_MODEL_BYTES), ModelDefinition.class));
        var unused = models.prepareModel(model);
        return model;
    }

    private static EncodedModel findProposedModel(InterlockState state, String changeId) {
        return state.getProposedModels().stream()
                .filter(model -> state.getProposedChanges().stream()
                        .anyMatch(change -> change.id().equals(changeId)
                                && change.action() instanceof AdminAction.ActivateModel action
                                && action.modelHash().equals(model.hash())))
                .findFirst()
                .orElseThrow(() -> RejectedException.createNotFound("model proposal", changeId));
    }
}
