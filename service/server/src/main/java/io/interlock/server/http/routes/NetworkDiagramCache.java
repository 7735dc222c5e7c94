package io.interlock.server.http.routes;

import io.interlock.console.network.NetworkLayout;
import io.interlock.core.model.GridModel;
import io.interlock.server.http.routing.Content;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The encoded network diagram of the latest requested model. Its own thread computes it once for all requests. */
final class NetworkDiagramCache {
    private String cachedModelHash = "";
    private @Nullable CompletableFuture<Content> diagram;

    synchronized CompletableFuture<Content> getDiagram(GridModel model, String modelHash) {
        if (diagram == null || diagram.isCompletedExceptionally() || !modelHash.equals(cachedModelHash)) {
            cachedModelHash = modelHash;
            diagram = CompletableFuture.supplyAsync(
                    () -> Content.encodeJson(NetworkLayout.drawNetwork(model, modelHash)),
                    Thread.ofPlatform().name("network-layout").daemon()::start);
        }
        return diagram.copy();
    }
}
