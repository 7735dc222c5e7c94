package io.interlock.workload.operator;

import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.client.Session;
import io.interlock.core.api.Acknowledgement;
import io.interlock.core.api.Decision;
import io.interlock.core.api.DecisionPage;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.simulator.scada.ScadaMaster;
import io.interlock.simulator.scada.ScadaMaster.Step;
import io.interlock.simulator.scada.ScadaSystem;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends the operators' requests as selects, executes and deselects through the SCADA proxies. A request counts as
 * answered at its confirmation. The decision is then looked up, as an operator would in the console.
 */
public final class ScadaChannel implements AutoCloseable {
    private final ScadaSystem scada;
    private final Session session;
    private final Map<Object, Selection> selectionsByKey = new ConcurrentHashMap<>();

    /** A confirmation, with the logged reply to its request, or null if there is none. */
    public record Confirmation(
            long timeNs, boolean isPositive, @Nullable Resource reply) {}

    private record Selection(
            Request.Command command, @Nullable String permitId, long startNs) {}

    public ScadaChannel(ClusterFile cluster, InterlockClient client, ModelDefinition model) {
        scada = ScadaSystem.connectToProxies(model, cluster.listProxyAddresses(), cluster::usesDnp3);
        session = client.openSession(cluster.getToken(ClusterFile.PROXY_USER));
    }

    /** Returns null for a request that a SCADA cannot express, whose device or DNP3 station already has a selection, or whose station is down. */
    public @Nullable CompletableFuture<Confirmation> trySendRequest(Request request) {
        return switch (request) {
            case Request.Command command -> trySelect(command);
            case Request.Dispatch dispatch -> tryEndSelection(request, dispatch.permitId(), Step.EXECUTE);
            case Request.CancelPermit cancellation -> tryEndSelection(request, cancellation.permitId(), Step.DESELECT);
            default -> null;
        };
    }

    @Override
    public void close() {
        scada.close();
    }

    private @Nullable CompletableFuture<Confirmation> trySelect(Request.Command command) {
        long startNs = System.nanoTime();
        if (command.dispatch()
                || command.overrideId() != null
                || !scada.hasDevice(command.device())
                || scada.hasOutageSince(command.device(), startNs)
                || selectionsByKey.putIfAbsent(
                                scada.getSelectionKey(command.device()), new Selection(command, null, startNs))
                        != null) {
            return null;
        }
        return sendStep(Step.SELECT, command).thenApply(confirmation -> {
            if (confirmation.isPositive() && confirmation.reply() instanceof Decision decision) {
                selectionsByKey.put(
                        scada.getSelectionKey(command.device()), new Selection(command, decision.permitId(), startNs));
            } else {
                selectionsByKey.remove(scada.getSelectionKey(command.device()));
            }
            return confirmation;
        });
    }

    private @Nullable CompletableFuture<Confirmation> tryEndSelection(Request request, String permitId, Step step) {
        for (Selection selection : selectionsByKey.values()) {
            if (permitId.equals(selection.permitId())) {
                selectionsByKey.remove(scada.getSelectionKey(selection.command().device()));
                return scada.hasOutageSince(selection.command().device(), selection.startNs())
                        ? sendThroughApi(request)
                        : sendStep(step, selection.command());
            }
        }
        return null;
    }

    /** A selection ends with the connection of a silent station, so no execute or deselect can refer to it. */
    private CompletableFuture<Confirmation> sendThroughApi(Request request) {
        return RequestScheduler.callApi(session, request)
                .handle((reply, error) -> new Confirmation(System.nanoTime(), false, reply));
    }

    private CompletableFuture<Confirmation> sendStep(Step step, Request.Command command) {
        ScadaMaster.Responses responses =
                scada.sendCommand(step, command.device(), command.action() == Action.CLOSE, command.synchronize());
        return responses.confirmation().thenCompose(response -> {
            long timeNs = System.nanoTime();
            boolean isPositive = response == ScadaMaster.Response.POSITIVE;
            if (step == Step.DESELECT) {
                return CompletableFuture.completedFuture(
                        new Confirmation(timeNs, isPositive, isPositive ? new Acknowledgement(0) : null));
            }
            return session.searchDecisions(Map.of("device", command.device(), "limit", "4"))
                    .handle((page, error) -> new Confirmation(
                            timeNs,
                            isPositive,
                            page == null ? null : findDecision(page, responses.requestHex(), isPositive)));
        });
    }

    /** A decision that differs from the confirmation came after the proxy's timeout, so it is no answer. */
    private static @Nullable Decision findDecision(DecisionPage page, String requestHex, boolean isPositive) {
        return page.decisions().stream()
                .filter(decision -> decision.requestId().endsWith(requestHex)
                        && (decision.outcome() != Outcome.REFUSED) == isPositive)
                .findFirst()
                .orElse(null);
    }
}
