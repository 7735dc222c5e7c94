package io.interlock.core.decider.concurrent;

/** The result of {@link ConcurrentChecker#checkRequest}. */
public sealed interface CheckResult permits CheckedRequest, CheckResult.Blocked {
    /** The verdict depends on a pending command with a number below {@code sequence}, so the check must be repeated after those. */
    record Blocked(long sequence) implements CheckResult {}
}
