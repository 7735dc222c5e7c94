package io.interlock.client;

import io.interlock.client.ApiCall.RetryPolicy;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one call: at most one request and one copy in flight for each replica. The first definite response wins.
 * Confined to the client's event loop. The design is compared with its alternatives in journal/client-failover.md.
 */
final class PendingCall<T> {
    /** Retries keep their initial delay for the duration of a leader election, and back off afterwards. */
    private static final long BACKOFF_START_MS = 500;

    private static final long MAX_RETRY_DELAY_MS = 500;
    private static final int MAX_SHED_ATTEMPTS = 5;

    /** The known log time of an idle cluster is up to a second old, and a leader searches less for a request with under 2 s left. */
    private static final long MIN_DEADLINE_MS = 3_000;

    private static final long MAX_DEADLINE_MS = TimeUnit.DAYS.toMillis(365);

    private final Vertx vertx;
    private final ClientSettings settings;
    private final List<Endpoint> endpoints;
    private final Map<Endpoint, DeferredCopies> deferredCopies;
    private final Runnable copySender = this::sendCopies;
    private final RetryBudget budget;
    private final ApiCall call;
    private final Function<HttpClientResponse, Future<T>> bodyReader;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final long startNs = System.nanoTime();
    private final int[] attemptCounts;
    private final boolean[] isInFlight;
    private final boolean[] isCopyInFlight;
    private int inFlightCount;
    private int copyInFlightCount;
    private int shedCount;
    private boolean hasStartedBody;

    /** Whether an attempt has ended without showing that it had no effect. */
    private boolean hasUnsettledAttempt;

    /** The rejection of the credential, which says nothing about the attempts before it. */
    private @Nullable ApiException credentialError;

    /** The replica that has last answered with status 429. */
    private @Nullable Endpoint sheddingEndpoint;

    private long timerId = -1;
    private ApiException lastError;

    /** The last response if it had status 503. It names the cause better than the connection error of a dead replica. */
    private @Nullable ApiException replicaExplanation;

    PendingCall(
            Vertx vertx,
            ClientSettings settings,
            List<Endpoint> endpoints,
            Map<Endpoint, DeferredCopies> deferredCopies,
            RetryBudget budget,
            ApiCall call,
            Function<HttpClientResponse, Future<T>> bodyReader) {
        this.vertx = vertx;
        this.settings = settings;
        this.endpoints = endpoints;
        this.deferredCopies = deferredCopies;
        this.budget = budget;
        this.call = call;
        this.bodyReader = bodyReader;
        attemptCounts = new int[endpoints.size()];
        isInFlight = new boolean[endpoints.size()];
        isCopyInFlight = new boolean[endpoints.size()];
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
        int first = selectEndpoint();
        sendRequest(first);
        // A follower forwards the request, and repeats it at each new leader by itself.
        if (call.retryPolicy() == RetryPolicy.COPIED && endpoints.get(first).isHealthyLeader()) {
            vertx.setTimer(settings.getCopyDelayMs(), id -> requestCopies(first));
        }
    }

    private void requestCopies(int leaderIndex) {
        if (result.isDone()) {
            return;
        }
        if (budget.tryAcquireCopies()) {
            sendCopies();
        } else {
            Objects.requireNonNull(deferredCopies.get(endpoints.get(leaderIndex)))
                    .addSender(copySender);
        }
    }

    private void sendCopies() {
        if (result.isDone() || inFlightCount + copyInFlightCount == 0 || credentialError != null) {
            return;
        }
        for (int index = 0; index < endpoints.size(); index++) {
            if (!isInFlight[index]
                    && !isCopyInFlight[index]
                    && endpoints.get(index).acceptsCopy()) {
                sendCopy(index);
            }
        }
    }

    /** A copy can only end the call. Its failures cause no retry, and its status 429 means that it was not needed. */
    private void sendCopy(int index) {
        Endpoint endpoint = endpoints.get(index);
        isCopyInFlight[index] = true;
        copyInFlightCount++;
        endpoint.sendCopy(call, getExpiryNs())
                .compose(response -> readResponse(endpoint, response))
                .onComplete(outcome -> {
                    isCopyInFlight[index] = false;
                    copyInFlightCount--;
                    if (outcome.succeeded()) {
                        completeCall(outcome.result());
                    } else if (!(outcome.cause() instanceof ApiException error) || error.getStatus() >= 500) {
                        endpoint.recordFailure();
                        hasUnsettledAttempt = true;
                    } else if (!error.isRetryable() && !isCredentialError(error) && credentialError == null) {
                        lastError = error;
                        failCall();
                    }
                });
    }

    private void cancelTimers() {
        vertx.cancelTimer(timerId);
        deferredCopies.values().forEach(deferred -> deferred.removeSender(copySender));
    }

    private void completeCall(T reply) {
        cancelTimers();
        result.complete(reply);
    }

    private boolean isCredentialError(ApiException error) {
        return !call.method().equals(HttpMethod.GET) && (error.getStatus() == 401 || error.getStatus() == 403);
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
        Future<HttpClientRequest> connected = endpoint.openRequest(call, getExpiryNs());
        connected
                .compose(request -> request.send(call.body()).compose(response -> readResponse(endpoint, response)))
                .onComplete(outcome -> {
                    isInFlight[index] = false;
                    inFlightCount--;
                    if (outcome.succeeded()) {
                        completeCall(outcome.result());
                    } else {
                        handleFailure(endpoint, outcome.cause(), connected.succeeded());
                    }
                });
    }

    private Future<T> readResponse(Endpoint endpoint, HttpClientResponse response) {
        endpoint.recordResponse(response);
        if (endpoint.isHealthyLeader()) {
            endpoints.stream().filter(other -> !other.equals(endpoint)).forEach(Endpoint::recordOtherLeader);
        }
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
            replicaExplanation = error.getStatus() == ApiException.UNAVAILABLE ? error : null;
        } else {
            endpoint.recordFailure();
            lastError = Objects.requireNonNullElseGet(replicaExplanation, () -> endpoint.describeFailure(cause));
        }
        if (lastError.getStatus() == ApiException.OVERLOADED) {
            budget.recordOverload();
            sheddingEndpoint = endpoint;
        }
        if (result.isDone()) {
            return;
        }
        hasUnsettledAttempt |= wasSent && lastError.getStatus() >= 500;
        if (isCredentialError(lastError)) {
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
                && inFlightCount + copyInFlightCount == 0;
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
            case COPIED, HEDGED, AFTER_FAILURE -> true;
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
                && !call.retryPolicy().isHedged()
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
            if ((isInFlight[index] || isQueuedAtLeader(index))
                    && !endpoints.get(index).hasRespondedWithin(settings.retryDelayMs())) {
                endpoints.get(index).recordFailure();
            }
        }
        OptionalInt leaderIndex = IntStream.range(0, endpoints.size())
                .filter(this::isQueuedAtLeader)
                .findFirst();
        if (call.retryPolicy() == RetryPolicy.COPIED && leaderIndex.isPresent()) {
            // Any other replica would forward the retry to the same leader, which is only slow.
            requestCopies(leaderIndex.getAsInt());
            return;
        }
        int next = isShedByLeader() ? endpoints.indexOf(sheddingEndpoint) : selectEndpoint();
        if (next >= 0 && budget.tryAcquireRetry()) {
            sendRequest(next);
        } else if (inFlightCount + copyInFlightCount == 0 && lastError.getStatus() == ApiException.OVERLOADED) {
            failCall();
        }
    }

    /** A follower would forward the retry to the same leader, and the next timer would add a second attempt to its queue. */
    private boolean isShedByLeader() {
        return call.retryPolicy() == RetryPolicy.COPIED
                && sheddingEndpoint != null
                && sheddingEndpoint.isHealthyLeader();
    }

    /** A replica that has become the leader runs its copy like a request. */
    private boolean isQueuedAtLeader(int index) {
        return (isInFlight[index] || isCopyInFlight[index])
                && endpoints.get(index).isHealthyLeader();
    }

    private void failCall() {
        cancelTimers();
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

    private long getExpiryNs() {
        return startNs
                + TimeUnit.MILLISECONDS.toNanos(Math.clamp(settings.timeoutMs(), MIN_DEADLINE_MS, MAX_DEADLINE_MS));
    }

    private long getElapsedMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
    }
}
