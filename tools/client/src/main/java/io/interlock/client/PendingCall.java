package io.interlock.client;

import io.interlock.client.ApiCall.RetryPolicy;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one call, at most one in flight for each replica. The first definite response wins. Confined to the
 * client's event loop. The design is compared with its alternatives in journal/client-failover.md.
 */
final class PendingCall<T> {
    /** Retries keep their initial delay for the duration of a leader election, and back off afterwards. */
    private static final long BACKOFF_START_MS = 500;

    private static final long MAX_RETRY_DELAY_MS = 500;
    private static final int MAX_SHED_ATTEMPTS = 5;

    private final Vertx vertx;
    private final ClientSettings settings;
    private final List<Endpoint> endpoints;
    private final RetryBudget budget;
    private final ApiCall call;
    private final Function<HttpClientResponse, Future<T>> bodyReader;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final long startNs = System.nanoTime();
    private final int[] attemptCounts;
    private final boolean[] isInFlight;
    private int inFlightCount;
    private int shedCount;
    private boolean hasStartedBody;

    /** Whether an attempt has ended without showing that it had no effect. */
    private boolean hasUnsettledAttempt;

    /** The rejection of the credential, which says nothing about the attempts before it. */
    private @Nullable ApiException credentialError;

    private long timerId = -1;
    private ApiException lastError;

    PendingCall(
            Vertx vertx,
            ClientSettings settings,
            List<Endpoint> endpoints,
            RetryBudget budget,
            ApiCall call,
            Function<HttpClientResponse, Future<T>> bodyReader) {
        this.vertx = vertx;
        this.settings = settings;
        this.endpoints = endpoints;
        this.budget = budget;
        this.call = call;
        this.bodyReader = bodyReader;
        attemptCounts = new int[endpoints.size()];
        isInFlight = new boolean[endpoints.size()];
        lastError = new ApiException(ApiException.UNAVAILABLE, "no replica responded before the timeout");
    }

    CompletableFuture<T> getResult() {
        return result;
    }

    void startCall() {
        if (result.isDone()) {
            return;
        }
        budget.recordRequest();
        scheduleTimer();
        sendRequest(selectEndpoint());
    }

    /** Returns the index of the best replica without an attempt in flight, or -1. */
    private int selectEndpoint() {
        int best = -1;
        for (int index = 0; index < endpoints.size(); index++) {
            if (!isInFlight[index] && (best < 0 || isBetter(index, best))) {
                best = index;
            }
        }
        return best;
    }

    private boolean isBetter(int index, int otherIndex) {
        return attemptCounts[index] == attemptCounts[otherIndex]
                ? endpoints.get(index).getRank() < endpoints.get(otherIndex).getRank()
                : attemptCounts[index] < attemptCounts[otherIndex];
    }

    private void sendRequest(int index) {
        Endpoint endpoint = endpoints.get(index);
        attemptCounts[index]++;
        isInFlight[index] = true;
        inFlightCount++;
        Future<HttpClientRequest> connected = endpoint.openRequest(call);
        connected
                .compose(request -> request.send(call.body()).compose(response -> readResponse(endpoint, response)))
                .onComplete(outcome -> {
                    isInFlight[index] = false;
                    inFlightCount--;
                    if (outcome.succeeded()) {
                        vertx.cancelTimer(timerId);
                        result.complete(outcome.result());
                    } else {
                        handleFailure(endpoint, outcome.cause(), connected.succeeded());
                    }
                });
    }

    private Future<T> readResponse(Endpoint endpoint, HttpClientResponse response) {
        endpoint.recordResponse(response);
        if (response.statusCode() < 300) {
            hasStartedBody = true;
            return bodyReader.apply(response);
        }
        return response.body()
                .map(Buffer::getBytes)
                .compose(body -> Future.failedFuture(ApiException.fromResponse(response.statusCode(), body)));
    }

    private void handleFailure(Endpoint endpoint, Throwable cause, boolean wasSent) {
        if (cause instanceof ApiException error) {
            lastError = error;
        } else {
            endpoint.recordFailure();
            lastError = endpoint.describeFailure(cause);
        }
        if (result.isDone()) {
            return;
        }
        hasUnsettledAttempt |= wasSent && lastError.getStatus() >= 500;
        if (!call.method().equals(HttpMethod.GET) && (lastError.getStatus() == 401 || lastError.getStatus() == 403)) {
            credentialError = lastError;
        }
        if (credentialError != null) {
            if (inFlightCount == 0) {
                failCall();
            }
            return;
        }
        boolean isShedRepeatedly = lastError.getStatus() == ApiException.OVERLOADED
                && ++shedCount >= MAX_SHED_ATTEMPTS
                && inFlightCount == 0;
        if (!lastError.isRetryable() || isShedRepeatedly || !allowsRetry(wasSent)) {
            failCall();
        } else if (lastError.getStatus() != ApiException.OVERLOADED) {
            // Only untried replicas are tried at once. The timer paces all further attempts.
            int next = selectEndpoint();
            if (attemptCounts[next] == 0 && (!wasSent || budget.tryAcquireRetry())) {
                sendRequest(next);
            }
        }
    }

    private boolean allowsRetry(boolean wasSent) {
        return switch (call.retryPolicy()) {
            case HEDGED, AFTER_FAILURE -> true;
            case BEFORE_BODY -> !hasStartedBody;
            case IF_UNSENT -> !wasSent;
        };
    }

    private void scheduleTimer() {
        long elapsedMs = getElapsedMs();
        long delayMs = settings.retryDelayMs();
        if (elapsedMs > BACKOFF_START_MS) {
            delayMs += ThreadLocalRandom.current().nextLong(Math.min(elapsedMs / 2, MAX_RETRY_DELAY_MS));
        }
        timerId = vertx.setTimer(Math.min(delayMs, settings.timeoutMs()), id -> handleTimer());
    }

    private void handleTimer() {
        if (result.isDone()) {
            return;
        }
        boolean isStreaming = call.retryPolicy() == RetryPolicy.BEFORE_BODY && hasStartedBody;
        if (inFlightCount > 0
                && call.retryPolicy() != RetryPolicy.HEDGED
                && (isStreaming || getElapsedMs() - settings.timeoutMs() < call.getAllowanceMs())) {
            scheduleTimer();
        } else if (getElapsedMs() >= settings.timeoutMs()) {
            failCall();
        } else {
            scheduleTimer();
            if (credentialError == null) {
                retryCall();
            }
        }
    }

    private void retryCall() {
        for (int index = 0; index < endpoints.size(); index++) {
            // A replica that answers other requests is only slow. One that answers none gets no new requests.
            if (isInFlight[index] && !endpoints.get(index).hasRespondedWithin(settings.retryDelayMs())) {
                endpoints.get(index).recordFailure();
            }
        }
        int next = selectEndpoint();
        if (next >= 0 && budget.tryAcquireRetry()) {
            sendRequest(next);
        } else if (inFlightCount == 0 && lastError.getStatus() == ApiException.OVERLOADED) {
            failCall();
        }
    }

    private void failCall() {
        vertx.cancelTimer(timerId);
        if (credentialError == null) {
            result.completeExceptionally(lastError);
        } else if (hasUnsettledAttempt || inFlightCount > 0) {
            result.completeExceptionally(new ApiException(
                    ApiException.UNAVAILABLE,
                    "an attempt may have taken effect, and another was rejected: " + credentialError.getMessage()));
        } else {
            result.completeExceptionally(credentialError);
        }
    }

    private long getElapsedMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
    }
}
