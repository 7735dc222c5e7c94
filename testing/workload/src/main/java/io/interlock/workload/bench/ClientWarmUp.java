package io.interlock.workload.bench;

import io.interlock.client.ClientSettings;
import io.interlock.client.ClientVertx;
import io.interlock.client.InterlockClient;
import io.interlock.client.Session;
import io.interlock.core.api.Request;
import io.interlock.core.model.Action;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.http.SampleDecision;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Loads and compiles the client's code against a stub server in this process. The benchmark then measures the cold
 * start of the cluster and not its own.
 */
public final class ClientWarmUp {
    private static final String HOST = "127.0.0.1";
    private static final String TEXT = "warm-up";
    private static final int COMMANDS_PER_ROUND = 8;
    private static final int MAX_ROUND_COUNT = 1000;
    private static final long MAX_DURATION_NS = TimeUnit.SECONDS.toNanos(3);

    private ClientWarmUp() {}

    public static void exerciseClient() {
        byte[] reply = Json.write(SampleDecision.createDecision());
        Vertx vertx = ClientVertx.createInstance();
        try {
            int port = vertx.createHttpServer()
                    .requestHandler(request ->
                            request.endHandler(ignored -> request.response().end(Buffer.buffer(reply))))
                    .listen(0, HOST)
                    .await()
                    .actualPort();
            sendCommands("http://" + HOST + ":" + port);
        } finally {
            vertx.close().await();
        }
    }

    private static void sendCommands(String url) {
        try (InterlockClient client = InterlockClient.connect(ClientSettings.of(List.of(url), null))) {
            Session session = client.openSession(TEXT);
            Request.Command command = new Request.Command(TEXT, TEXT, Action.OPEN, false, null, false);
            long startNs = System.nanoTime();
            for (int round = 0; round < MAX_ROUND_COUNT && System.nanoTime() - startNs < MAX_DURATION_NS; round++) {
                Stream.generate(() -> session.submitCommand(command)
                                .thenCompose(decision -> session.dispatchPermit(new Request.Dispatch(TEXT, TEXT))))
                        .limit(COMMANDS_PER_ROUND)
                        .toList()
                        .forEach(CompletableFuture::join);
            }
        }
    }
}
