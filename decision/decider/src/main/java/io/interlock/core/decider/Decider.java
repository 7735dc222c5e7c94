package io.interlock.core.decider;

import io.interlock.core.api.Receipt;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.Submission;
import io.interlock.core.api.telemetry.PowerReport;
import io.interlock.core.api.telemetry.StreamBatch;
import io.interlock.core.api.telemetry.TelemetryBatch;
import io.interlock.core.api.telemetry.TelemetryResult;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.decider.concurrent.CheckResult;
import io.interlock.core.decider.concurrent.CheckedRequest;
import io.interlock.core.decider.concurrent.RecentEntries;
import io.interlock.core.decider.concurrent.RequestedCommand;
import io.interlock.core.decider.request.AccountDecider;
import io.interlock.core.decider.request.ReleaseDecider;
import io.interlock.core.decider.request.RequestRouter;
import io.interlock.core.format.FormatConverter;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.GridModel;
import io.interlock.core.state.AppliedEntry;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateWriter;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.core.state.supervision.Supervision;
import io.interlock.core.telemetry.PowerFilter;
import io.interlock.core.telemetry.StreamFilter;
import io.interlock.core.telemetry.StreamMerger;
import io.interlock.core.telemetry.TelemetryFilter;
import io.interlock.core.telemetry.TelemetryProgress;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of the state machine for one term. It turns each input into log entries, applies them to the
 * speculative state, and passes them to a sink that appends them. Nothing may leave the leader before it is committed.
 *
 * <p>Call {@link #startTerm} first, and {@link #advanceTime} before each input. Timers fire in an entry of their own, so
 * the state that a decision reads is exactly the version that it names.
 */
public final class Decider {
    private static final long IDLE_TICK_INTERVAL_MS = 500;

    private final StateWriter writer;
    private final InterlockState state;
    private final long term;
    private final ArchiveLookup archive;
    private final Consumer<AppliedEntry> sink;
    private final RecentEntries recentEntries = new RecentEntries();
    /** The gateways whose links date from an earlier term, until they send a batch in this one. */
    private final Set<String> unconfirmedGateways = new TreeSet<>();

    /** Null until {@link #startTerm}, or the first batch of a decider that continues a term. */
    private @Nullable TelemetryProgress telemetryProgress;

    private final PowerFilter powerFilter;
    private long termStartMs;
    private long logTimeMs;
    private long wallTimeMs;

    /** Creates a decider that owns {@code writer}, which has the state after the whole log. */
    public Decider(StateWriter writer, long term, ArchiveLookup archive, Consumer<AppliedEntry> sink) {
        this.writer = writer;
        state = writer.getState();
        this.term = term;
        this.archive = archive;
        this.sink = sink;
        powerFilter = new PowerFilter(state);
        logTimeMs = state.getLogTimeMs();
        termStartMs = logTimeMs;
    }

    /** Emits the first entry of the term. Log time may jump only here; see {@link EntryContent.NewTerm}. */
    public void startTerm(long newLogTimeMs, long newWallTimeMs, EntryContent.NewTerm newTerm) {
        setTime(newLogTimeMs, newWallTimeMs);
        termStartMs = logTimeMs;
        long unprovenMs = Math.max(0, logTimeMs - Math.max(state.getLogTimeMs(), newTerm.provenLogTimeMs()));
        emitEntry(newTerm);
        if (state.isBootstrapped()) {
            decideUpgrade(FormatLevel.OLDEST_WRITTEN);
            state.getTables().stations().getStreams().forEach(stream -> unconfirmedGateways.addAll(stream.gateways()));
        }
        telemetryProgress = new TelemetryProgress(
                state, new StreamMerger.TermStart(logTimeMs, unprovenMs, Set.copyOf(unconfirmedGateways)));
    }

    /** Sets the time of the following inputs, and emits an entry if a timer is due or the log is idle. */
    public void advanceTime(long newLogTimeMs, long newWallTimeMs) {
        setTime(newLogTimeMs, newWallTimeMs);
        if (state.isTimerDue(logTimeMs) || logTimeMs - state.getLogTimeMs() >= IDLE_TICK_INTERVAL_MS) {
            emitEntry(new EntryContent.Tick());
        }
        if (!unconfirmedGateways.isEmpty() && logTimeMs - termStartMs > StationLink.MAX_AGE_MS) {
            for (String gateway : List.copyOf(unconfirmedGateways)) {
                decideTelemetry(new TelemetryBatch(gateway, List.of(), List.of(), List.of(), true));
            }
        }
    }

    /** Emits the initial configuration, or throws {@link InvalidInputException}. */
    public void decideBootstrap(EntryContent.Bootstrap bootstrap) {
        if (state.isBootstrapped()) {
            throw RejectedException.createConflict("The cluster is already bootstrapped");
        }
        requireGreaterIncarnation(bootstrap.incarnation());
        GridModel model = state.getModels().prepareModel(bootstrap.model());
        bootstrap.rules().validateScopes(model);
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        Set<String> tokenHashes = new HashSet<>();
        for (EntryContent.Account account : bootstrap.accounts()) {
            AccountDecider.validateUser(account.user(), model);
            if (!names.add(account.user().name())
                    || !account.tokenHashes().stream().allMatch(tokenHashes::add)) {
                throw RejectedException.createInvalid(
                        "User '" + account.user().name() + "' repeats the name or a token of another user");
            }
        }
        emitUnconverted(bootstrap);
    }

    /** Starts a new incarnation on a state that may lack committed entries. */
    public void decideRestore(EntryContent.Restore restore) {
        if (!state.isBootstrapped()) {
            throw RejectedException.createConflict("A cluster that was never bootstrapped cannot be restored");
        }
        requireGreaterIncarnation(restore.incarnation());
        emitEntry(restore);
        ReleaseDecider.createRestoreWithdrawal(state).ifPresent(this::emitEntry);
    }

    /** Raises the format level to {@code supportedLevel}, which every member supports, if it is lower. */
    public void decideUpgrade(int supportedLevel) {
        int previousLevel = state.getFormatLevel();
        if (previousLevel >= supportedLevel) {
            return;
        }
        emitUnconverted(FormatConverter.convertToLevel(
                new EntryContent.Upgrade(supportedLevel, previousLevel), supportedLevel));
        if (previousLevel == Supervision.FORMAT_LEVEL) {
            ReleaseDecider.createUpgradeWithdrawal(state, archive).ifPresent(this::emitEntry);
        }
    }

    /** Emits one entry with the answer, or throws {@link RejectedException} and emits none. */
    public Receipt decideRequest(Submission submission) {
        return decideRequest(submission, state);
    }

    /** As {@link #decideRequest(Submission)}, with the indexes of {@code context}, which it moves to the current version. */
    public Receipt decideRequest(Submission submission, InterlockState context) {
        if (!context.equals(state)) {
            context.moveToVersion(writer.getVersion());
        }
        return emitAnswer(
                RequestRouter.answerRequest(new DecisionContext(context, archive, logTimeMs, wallTimeMs), submission));
    }

    /**
     * As {@link #decideRequest(Submission)}, without any search, unless the request no longer
     * needs one. Emits nothing and returns null if the entries since the check have outdated it.
     */
    public @Nullable Receipt decideCheckedRequest(CheckResult.Completed checked) {
        // The permit of a dispatch may have expired in the last tick.
        if (checked instanceof CheckedRequest
                && RequestedCommand.findCommand(state, checked.getSubmission().request()) == null) {
            return decideRequest(checked.getSubmission());
        }
        EntryContent.Answer answer = checked.validateAnswer(state, recentEntries, logTimeMs, wallTimeMs);
        return answer == null ? null : emitAnswer(answer);
    }

    /** Emits {@code content}, which no user requested, unless the format level lacks its type. */
    public void decideReport(EntryContent content) {
        if (FormatConverter.hasType(content.getClass(), state.getFormatLevel())) {
            emitEntry(content);
        }
    }

    /** Emits the part of {@code batch} that is new and valid, if any. */
    public TelemetryResult decideTelemetry(TelemetryBatch batch) {
        // The leader itself submits the loss of a single link, which confirms none of the gateway's other links.
        if (batch.hasAllLinks()
                || batch.linksDown().isEmpty()
                || !batch.reports().isEmpty()) {
            unconfirmedGateways.remove(batch.gateway());
        }

        if (telemetryProgress == null) {
            telemetryProgress = new TelemetryProgress(state, new StreamMerger.TermStart(termStartMs, 0, Set.of()));
        }
        return new TelemetryFilter(state, telemetryProgress, batch.gateway(), logTimeMs, this::emitEntry)
                .filterBatch(batch);
    }

    /** Emits the part of {@code batch} that is new and valid. Even an empty one needs an entry, whose commit renews a lease. */
    public void decideStreams(String gateway, StreamBatch batch, String catalogId) {
        emitEntry(new EntryContent.Streams(gateway, StreamFilter.filterBatch(state, batch, catalogId, logTimeMs)));
    }

    /** Emits what is new in {@code reports}, and returns the stations whose reports have an outdated layout. */
    public IntList decidePower(String gateway, List<PowerReport> reports) {
        return powerFilter.filterReports(gateway, reports, logTimeMs, this::decideReport);
    }

    private Receipt emitAnswer(EntryContent.Answer answer) {
        emitEntry(answer);
        return answer.receipt();
    }

    private void requireGreaterIncarnation(long incarnation) {
        if (incarnation <= state.getIncarnation()) {
            throw RejectedException.createInvalid(
                    "incarnation is " + incarnation + "; expected more than " + state.getIncarnation());
        }
    }

    private void setTime(long newLogTimeMs, long newWallTimeMs) {
        logTimeMs = Math.max(logTimeMs, newLogTimeMs);
        wallTimeMs = newWallTimeMs;
    }

    private void emitEntry(EntryContent content) {
        emitUnconverted(FormatConverter.convertToLevel(content, state.getFormatLevel()));
    }

    private void emitUnconverted(EntryContent content) {
        LogEntry entry = new LogEntry(term, state.getVersion(), logTimeMs, wallTimeMs, content);
        AppliedEntry applied = writer.applyEntry(entry, term);
        if (!applied.effects().applied()) {
            throw new IllegalStateException("startTerm was not called for term " + term);
        }
        recentEntries.addEntry(entry, applied.effects(), null);
        sink.accept(applied);
    }
}
