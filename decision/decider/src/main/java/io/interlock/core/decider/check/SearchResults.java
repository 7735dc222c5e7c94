package io.interlock.core.decider.check;

import io.interlock.core.explain.Verdict;
import io.interlock.core.kernel.Authorization;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The results of the evaluator for one request on one version. They are recorded while the request is checked, and replayed
 * when it is decided again on the predecessor of its entry. One thread uses an instance at a time.
 */
public final class SearchResults {
    private final long networkVersion;
    private final long logTimeMs;
    private final List<Result> results = new ArrayList<>(4);
    private boolean isSealed;

    private record Result(Object input, Object output) {}

    /** Ends a replay that needs a result which the check did not. */
    public static final class MissingResultException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private MissingResultException() {
            super(null, null, false, false);
        }
    }

    public SearchResults(long networkVersion, long logTimeMs) {
        this.networkVersion = networkVersion;
        this.logTimeMs = logTimeMs;
    }

    public long getNetworkVersion() {
        return networkVersion;
    }

    public long getLogTimeMs() {
        return logTimeMs;
    }

    /** Ends the recording, so that no later decision runs the evaluator. */
    public void sealResults() {
        isSealed = true;
    }

    /** Returns the kernel's consent to the command, or null. */
    public @Nullable Authorization findAuthorization() {
        Verdict verdict = findVerdict();
        return verdict == null || verdict.approval() == null
                ? null
                : verdict.approval().authorization();
    }

    /** Returns the permits on other devices that a permit for the command must void. */
    public List<String> listPreemptedIds() {
        Verdict verdict = findVerdict();
        return verdict == null
                ? List.of()
                : verdict.preemptions().stream()
                        .map(Verdict.Preemption::permitId)
                        .toList();
    }

    private @Nullable Verdict findVerdict() {
        for (Result result : results) {
            if (result.output() instanceof Verdict verdict) {
                return verdict;
            }
        }
        return null;
    }

    /** Returns the result of {@code type} for an equal {@code input}. Without one, it records that of {@code search}, or throws if sealed. */
    public <T> T getResult(Class<T> type, Object input, Supplier<T> search) {
        for (Result result : results) {
            if (type.isInstance(result.output()) && result.input().equals(input)) {
                return type.cast(result.output());
            }
        }
        if (isSealed) {
            throw new MissingResultException();
        }
        T output = search.get();
        results.add(new Result(input, output));
        return output;
    }
}
