package io.interlock.replica.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.core.format.FormatConverter;
import io.interlock.core.format.FormatLevel;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.MessageCodec;
import io.interlock.protocol.http.ReplicaProfile.SpanKind;
import io.interlock.replica.ReplicaEnvironment;
import io.interlock.replica.ReplicaService;
import io.interlock.replica.ReplicaSettings;
import io.interlock.replica.archiving.ArchiveCopier;
import io.interlock.replica.clock.ClockSynchronizer;
import io.interlock.replica.clock.LogTimeBounds;
import io.interlock.replica.clock.TermClock;
import io.interlock.replica.commit.PreloadedState;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.commit.StateSummary;
import io.interlock.replica.field.CatalogPreparer;
import io.interlock.replica.field.GatewayEndpoint;
import io.interlock.replica.field.GatewayFailover;
import io.interlock.replica.monitoring.StatusTracker;
import io.interlock.replica.peer.LeaderOperation;
import io.interlock.replica.peer.PeerLevels;
import io.interlock.replica.peer.PeerMessage;
import io.interlock.replica.peer.PeerMessage.OperationRequest;
import io.interlock.replica.peer.PeerMessage.OperationResponse;
import io.interlock.replica.routing.OperationReceiver;
import io.interlock.replica.routing.OperationRouter;
import io.interlock.replica.routing.ReceiptListener;
import io.interlock.replica.sequencer.OperationExecutor;
import io.interlock.replica.sequencer.Sequencer;
import io.interlock.replica.supervision.MemberMonitor;
import io.interlock.replica.supervision.ModelArchiver;
import io.interlock.replica.supervision.ObservationRecorder;
import io.interlock.replica.supervision.ScanScheduler;
import io.interlock.replica.supervision.SupervisionMetrics;
import io.interlock.replica.workers.FollowerVerifier;
import io.interlock.replica.workers.StateWorkers;
import io.interlock.replication.ElectionCause;
import io.interlock.replication.LogListener;
import io.interlock.replication.ReplicationStatus;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica: it connects the events of the replicated log to its components, all on the state loop. */
public final class Replica implements LogListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);
    private static final long TICK_INTERVAL_NS = MILLISECONDS.toNanos(20);

    private static final long CONTEXT_REFRESH_INTERVAL_NS = MILLISECONDS.toNanos(100);
    private static final long FIELD_SUMMARY_INTERVAL_NS = SECONDS.toNanos(1);

    private final String replicaId;
    private final ReplicaEnvironment environment;
    private final ReplicaContext context;
    private final LogTimeBounds bounds = new LogTimeBounds();
    private final PeerLevels peerLevels = new PeerLevels();
    private final ClockSynchronizer clockSynchronizer;
    private final OperationRouter router;
    private final ReceiptListener receipts;
    private final OperationExecutor executor;
    private final ArchiveCopier archiveCopier;
    private final StateWorkers workers;
    private final FollowerVerifier verifier;
    private final GatewayEndpoint gateways;
    private final GatewayFailover gatewayFailover;
    private final StatusTracker statusTracker;
    private final ObservationRecorder observations;

    private final ReplicaService service;
    private final List<Cancellable> tasks = new ArrayList<>();

    private OperationReceiver receiver = new OperationReceiver(0);
    private @Nullable Sequencer sequencer;
    private Cancellable gridScans = () -> {};
    private Cancellable memberChecks = () -> {};
    private Cancellable modelArchiving = () -> {};
    private boolean isLeadershipPublished;

    /** The last term whose leader this replica has known. */
    private long lastLedTerm;

    private Replica(ReplicaSettings settings, ReplicaEnvironment environment, PreloadedState preloaded) {
        this.environment = environment;
        replicaId = settings.replicaId();
        context = ReplicaContext.create(settings, environment, preloaded);
        EventLoop loop = environment.stateLoop();
        clockSynchronizer = new ClockSynchronizer(
                loop,
                this::sendMessage,
                bounds,
                this::listPeerIds,
                environment.random().nextLong());
        router = new OperationRouter(
                replicaId, loop, this::sendMessage, bounds, environment.random().nextLong());
        executor = new OperationExecutor(context);
        archiveCopier = new ArchiveCopier(
                loop,
                environment.backgroundExecutor(),
                environment.archive(),
                this::sendMessage,
                () -> environment.log().getStatus().listFullPeerIds(),
                environment.log()::getReceivedChunkCount);
        gateways = new GatewayEndpoint(context);
        gatewayFailover = new GatewayFailover(loop, environment.log(), gateways, this::sendMessage);
        statusTracker = new StatusTracker(environment, context.committed(), bounds, peerLevels, context.metrics());
        workers = new StateWorkers(environment.workerThreads(), environment.models());
        verifier = new FollowerVerifier(workers, context.metrics(), statusTracker::hasRecentState);
        context.committed().addEntryListener((applied, entryBytes) -> verifier.addEntry(applied));
        service = new LocalReplicaService(context, router, statusTracker);
        context.committed().addPayloadListener(statusTracker::publishChanges);
        context.committed().addListener(statusTracker);
        observations = new ObservationRecorder(context);
        context.committed().addEntryListener(observations::handleEntry);
        context.committed().addListener(observations);
        context.committed().addListener(new SupervisionMetrics(context));
        context.committed().addListener(new CatalogPreparer(context));
        receipts = new ReceiptListener(context.committed(), loop, environment.backgroundExecutor(), router);
        context.committed().addListener(receipts);
    }

    /** Binds the gateway address and starts the log of {@code environment}. Callable from any thread. */
    public static Replica start(ReplicaSettings settings, ReplicaEnvironment environment) {
        return start(settings, environment, new PreloadedState());
    }

    public static Replica start(ReplicaSettings settings, ReplicaEnvironment environment, PreloadedState preloaded) {
        Replica replica = new Replica(settings, environment, preloaded);
        EventLoop loop = environment.stateLoop();
        replica.tasks.addAll(replica.gateways.start());
        replica.tasks.add(loop.schedulePeriodically(TICK_INTERVAL_NS, replica::runTick));
        replica.tasks.add(
                loop.schedulePeriodically(ClockSynchronizer.PROBE_INTERVAL_NS, replica.clockSynchronizer::sendProbe));
        replica.tasks.add(loop.schedulePeriodically(
                FIELD_SUMMARY_INTERVAL_NS,
                () -> replica.context.committed().execute(replica.statusTracker::publishFieldSummary)));
        replica.tasks.add(
                loop.schedulePeriodically(GatewayFailover.REPORT_INTERVAL_NS, replica.gatewayFailover::reportContact));
        replica.tasks.add(loop.schedulePeriodically(CONTEXT_REFRESH_INTERVAL_NS, replica::refreshContext));
        loop.execute(() -> environment.log().start(replica));
        return replica;
    }

    /** Sets the source of the status detail of a replica that has no other. */
    public void setWarningSource(Supplier<String> source) {
        statusTracker.setWarningSource(source);
    }

    /** While {@code isWarmingUp}, the replica answers requests, but is ready only after an outage. Thread-safe. */
    public void setWarmingUp(boolean isWarmingUp) {
        statusTracker.setWarmingUp(isWarmingUp);
        environment.log().setLeaderTimeoutExtended(isWarmingUp);
    }

    /** Delays readiness as a warm-up does, and reports a failed {@code verification} as a fatal error. Thread-safe. */
    public void trackArchiveVerification(CompletableFuture<Void> verification) {
        statusTracker.setVerifyingArchive(true);
        var unused = verification.whenComplete((ignored, error) -> {
            if (error == null) {
                statusTracker.setVerifyingArchive(false);
            } else {
                environment.fatalErrorHandler().accept("the archive failed its verification", error);
            }
        });
    }

    /** Returns how often this process has attempted to decide a request. Thread-safe. */
    public long countOwnDecisions() {
        return context.metrics().decisionDuration().count();
    }

    /** Returns how many decisions of other replicas this process has checked again. Thread-safe. */
    public long countVerifiedDecisions() {
        return (long) context.metrics().verifiedDecisions().count();
    }

    public ReplicaService getService() {
        return service;
    }

    /** Stops the timers and the log. The future completes on any thread. */
    public CompletableFuture<Void> stop() {
        tasks.forEach(Cancellable::cancel);
        return environment.log().stop();
    }

    @Override
    public void onCommit(long index, long term, byte[] payload) {
        Sequencer leader = sequencer;
        if (leader != null && leader.getClock().term() == term) {
            leader.commitBatch(payload);
            publishLeadership(leader);
        } else {
            endLeadership();
            context.committed().addPayload(payload, term);
        }
    }

    @Override
    public void onLeaderChange(long term, @Nullable String leaderId) {
        endLeadership();
        context.getTracer().recordSpan(SpanKind.LEADER_CHANGE, 0);
        if (leaderId != null && term != lastLedTerm) {
            lastLedTerm = term;
            context.metrics().leaderChanges().increment();
        }
        receiver = new OperationReceiver(term);
        clockSynchronizer.changeLeader();
        router.changeLeader(term, leaderId);
        gateways.changeLeader(leaderId == null || leaderId.equals(replicaId));
        if (leaderId == null) {
            receipts.answerHeldCopies();
        }
    }

    @Override
    public void onElection(ElectionCause cause) {
        context.metrics().countElection(cause);
    }

    @Override
    public void onLeaderReady(long term) {
        context.committed().awaitEntries();
        StateSummary state = context.committed().getSummary();
        long incarnation = environment.log().getStatus().incarnation();
        if (incarnation == state.incarnation()) {
            checkLogCoversArchive(state);
        }
        clockSynchronizer.fetchBound(state.term(), () -> startLeading(term, incarnation));
    }

    @Override
    public boolean isSnapshotRequested() {
        return context.committed().isSnapshotRequested();
    }

    @Override
    public CompletableFuture<byte[]> takeSnapshot(long index) {
        return context.committed().takeSnapshot();
    }

    @Override
    public CompletableFuture<Void> installSnapshot(long index, byte[] snapshot) {
        endLeadership();

        return context.committed()
                .installSnapshot(snapshot, archiveCopier)
                .thenRunAsync(gateways::prepareCatalog, context.getLoop());
    }

    @Override
    public void onMessage(String senderId, byte[] payload) {
        PeerMessage message;
        try {
            message = BinaryCodec.decode(payload, PeerMessage.class);
        } catch (InvalidInputException e) {
            LOGGER.warn("Dropped a message of replica {}: {}", senderId, e.getMessage());
            return;
        }
        peerLevels.recordLevel(
                senderId,
                MessageCodec.readAcceptedLevel(payload),
                context.getLoop().getMonotonicTimeNs());
        handleMessage(senderId, message);
    }

    @Override
    public void onFatalError(String message, Throwable cause) {
        endLeadership();
        clockSynchronizer.changeLeader();
        environment.fatalErrorHandler().accept(message, cause);
    }

    /** New entries would otherwise reuse versions that the archive holds, and would never be archived. */
    private void checkLogCoversArchive(StateSummary state) {
        if (environment.archive().getLastVersion() > state.version()) {
            throw new IllegalStateException(
                    "The archive reaches network version %d, but the log ends at %d; restore a backup"
                            .formatted(environment.archive().getLastVersion(), state.version()));
        }
    }

    private void startLeading(long term, long incarnation) {
        StateSummary state = context.committed().getSummary();
        TermClock clock = bounds.startClock(
                term, state.term(), state.logTimeMs(), context.getLoop().getMonotonicTimeNs());
        if (clock.hasJumped()) {
            context.metrics().logTimeJumps().increment();
        }
        clockSynchronizer.publishClock(clock);
        verifier.setOwnTerm(term);
        Sequencer leader = new Sequencer(context, workers, clock, incarnation);
        sequencer = leader;
        gateways.followSequencer(leader);
        gridScans = ScanScheduler.start(context, leader);
        modelArchiving = ModelArchiver.start(context, leader);
        memberChecks = MemberMonitor.start(context, leader, peerLevels);
        receiver.startExecuting(
                clock.hasJumped() ? OptionalLong.empty() : OptionalLong.of(state.term()),
                (senderId, request) -> executeRequest(leader, senderId, request));
        handleNewBound();
        LOGGER.info(
                "Leading term {} from network version {}; log time {}",
                term,
                state.version(),
                clock.hasJumped() ? "jumps, which expires all permits and readings" : "continues");
    }

    private void executeRequest(Sequencer leader, String senderId, OperationRequest request) {
        if (!senderId.equals(replicaId) && request.operation() instanceof LeaderOperation.Decide) {
            sendMessage(
                    senderId,
                    new PeerMessage.OperationReceived(
                            request.callId(),
                            request.term(),
                            leader.getSpeculativeState().getVersion()));
        }
        executor.executeOperation(
                leader, request, result -> sendMessage(senderId, new OperationResponse(request.callId(), result)));
    }

    /** Gateways learn log time only after a commit, which guarantees that every later leader continues it. */
    private void publishLeadership(Sequencer leader) {
        if (!isLeadershipPublished) {
            isLeadershipPublished = true;
            gateways.startLeading(leader);
        }
    }

    private void handleNewBound() {
        statusTracker.publishStateSummary();
        router.sendUnsentCalls();
    }

    private void endLeadership() {
        if (sequencer != null) {
            sequencer.close();
            gridScans.cancel();
            memberChecks.cancel();
            modelArchiving.cancel();
            sequencer = null;
            receiver = new OperationReceiver(0);
            isLeadershipPublished = false;
            gateways.stopLeading();
        }
    }

    private void runTick() {
        if (sequencer != null) {
            sequencer.advanceTime();
            if (sequencer.getSpeculativeState().getFormatLevel() < FormatLevel.NEWEST
                    && peerLevels.canUpgrade(
                            environment.log().getStatus(), context.getLoop().getMonotonicTimeNs())) {
                sequencer.upgradeFormatLevel();
            }
            observations.flushObservations(sequencer);
        }
        verifier.startWorkers();
        router.expireCalls();
        context.readBarrier().expireWaiters();
        context.committed().getArchiveWriter().scheduleWrite(environment.backgroundExecutor());
    }

    private void refreshContext() {
        if (statusTracker.hasRecentState()) {
            workers.refreshContext(
                    sequencer != null,
                    sequencer != null ? sequencer::getSpeculativeVersion : context.committed()::getAppliedVersion,
                    environment.backgroundExecutor());
        }
    }

    private List<String> listPeerIds() {
        return environment.log().getStatus().members().stream()
                .map(ReplicationStatus.Member::replicaId)
                .filter(id -> !id.equals(replicaId))
                .toList();
    }

    private void sendMessage(String receiverId, PeerMessage message) {
        int formatLevel = context.committed().getPublishedFormatLevel();
        if (receiverId.equals(replicaId)) {
            handleMessage(replicaId, message);
        } else if (FormatConverter.hasType(message.getClass(), formatLevel)) {
            // A response costs nearly as much to encode as to decide, and needs no order among the other messages.
            Executor encoder = message instanceof OperationResponse ? environment.encoderExecutor() : Runnable::run;
            encoder.execute(() -> environment
                    .log()
                    .sendMessage(
                            receiverId,
                            MessageCodec.encodeMessage(
                                    FormatConverter.convertToLevel(message, formatLevel), FormatLevel.NEWEST)));
        }
    }

    private void handleMessage(String senderId, PeerMessage message) {
        switch (message) {
            case OperationRequest request -> receiver.handleRequest(senderId, request);
            case PeerMessage.EarlyRequest early -> receiver.handleEarlyRequest(senderId, early);
            case PeerMessage.OperationReceived received -> router.handleArrival(received);
            case OperationResponse response -> router.handleResponse(response);
            case PeerMessage.ClockRequest request -> clockSynchronizer.handleRequest(senderId, request);
            case PeerMessage.BoundRequest request -> clockSynchronizer.handleBoundRequest(senderId, request);
            case PeerMessage.ClockResponse response -> {
                context.getTracer()
                        .recordSpan(
                                SpanKind.PEER_ROUND_TRIP,
                                context.getLoop().getMonotonicTimeNs()
                                        - response.request().sentNs());
                clockSynchronizer.handleResponse(response);
                handleNewBound();
            }
            case PeerMessage.DiskReport report -> {
                if (sequencer != null) {
                    MemberMonitor.handleDiskReport(sequencer, senderId, report.isLow());
                }
            }
            case PeerMessage.GatewayContact contact -> gatewayFailover.handleContact(senderId);
            case PeerMessage.ArchiveRequest request -> {
                // Until this replica has applied the latest restore, its archive may end with replaced entries.
                StateSummary state = context.committed().getAppliedSummary();
                if (archiveCopier.isCopying()
                        || (state.model() != null
                                && (request.lastVersion() <= state.version()
                                        || state.incarnation()
                                                == environment.log().getStatus().incarnation()))) {
                    archiveCopier.handleRequest(senderId, request);
                }
            }
            case PeerMessage.ArchiveResponse response -> archiveCopier.handleResponse(response);
        }
    }
}
