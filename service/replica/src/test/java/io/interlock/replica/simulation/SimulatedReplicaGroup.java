package io.interlock.replica.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Role;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Tokens;
import io.interlock.core.api.User;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.codec.ModelCodec;
import io.interlock.replica.commit.ReplicaSnapshot;
import io.interlock.replication.ReplicationStatus;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The replicas of a simulated cluster. The token of each user equals the user's name. */
public final class SimulatedReplicaGroup {
    public static final long INCARNATION = 1;
    public static final List<String> USERS = List.of("alice", "bob", "carol");

    private final SimulatedWorld world;
    private final String logOnlyId;
    private final Map<String, String> peerAddresses = new TreeMap<>();
    private final List<LogObserver> observers = new ArrayList<>();
    private final List<SimulatedReplica> replicas = new ArrayList<>();
    private final List<SimulatedReplica> members = new ArrayList<>();
    private final byte[] initialSnapshot;

    /** Bootstraps and starts the replicas {@code r1} to {@code r<replicaCount>}. */
    public SimulatedReplicaGroup(SimulatedWorld world, int replicaCount, ModelDefinition model, RuleModes rules) {
        this(world, replicaCount, model, rules, FormatLevel.NEWEST);
    }

    public SimulatedReplicaGroup(
            SimulatedWorld world, int replicaCount, ModelDefinition model, RuleModes rules, int formatLevel) {
        this(world, replicaCount, model, rules, formatLevel, null);
    }

    /** The replica {@code logOnlyId}, unless that is null, is a log-only voter. */
    public SimulatedReplicaGroup(
            SimulatedWorld world,
            int replicaCount,
            ModelDefinition model,
            RuleModes rules,
            int formatLevel,
            String logOnlyId) {
        this.logOnlyId = logOnlyId;
        this.world = world;
        List<EntryContent.Account> accounts = USERS.stream()
                .map(name -> new EntryContent.Account(
                        new User(name, List.of(Role.OPERATOR, Role.ADMINISTRATOR), true, List.of(), false),
                        List.of(Tokens.hashToken(name))))
                .toList();
        initialSnapshot = ReplicaSnapshot.encodeInitialSnapshot(
                new EntryContent.Bootstrap(INCARNATION, ModelCodec.encodeModel(model), rules, accounts, formatLevel),
                0);
        IntStream.rangeClosed(1, replicaCount)
                .mapToObj(number -> "r" + number)
                .forEach(id -> peerAddresses.put(id, SimulatedReplica.formatPeerAddress(id)));
        for (String id : peerAddresses.keySet()) {
            SimulatedReplica replica = addMachine(id);
            replica.bootstrapLog(INCARNATION, initialSnapshot);
            replica.start();
        }
    }

    /** Adds a stopped machine with an empty disk. */
    public SimulatedReplica addMachine(String id) {
        members.add(new SimulatedReplica(world, id, id.equals(logOnlyId), peerAddresses, observers));
        if (!id.equals(logOnlyId)) {
            replicas.add(members.getLast());
        }
        return members.getLast();
    }

    public byte[] getInitialSnapshot() {
        return initialSnapshot;
    }

    /** Returns the replicas and the log-only voter. */
    public List<SimulatedReplica> getMembers() {
        return members;
    }

    public List<SimulatedReplica> getReplicas() {
        return replicas;
    }

    public void addObserver(LogObserver observer) {
        observers.add(observer);
    }

    public boolean areAllReady() {
        return members.stream().allMatch(SimulatedReplica::isReady);
    }

    public Optional<SimulatedReplica> findLeader() {
        return replicas.stream()
                .filter(replica ->
                        replica.isReady() && replica.getService().getStatus().role() == ReplicationStatus.Role.LEADER)
                .max(Comparator.comparingLong(
                        replica -> replica.getService().getStatus().term()));
    }

    public SimulatedReplica getLeader() {
        return findLeader().orElseThrow();
    }

    public List<SimulatedReplica> getFollowers() {
        return replicas.stream()
                .filter(replica -> replica.getProcess().isAlive() && !replica.equals(getLeader()))
                .toList();
    }

    /** Cuts {@code isolated} off from the other replicas, but not from gateways or clients. */
    public void isolateReplica(SimulatedReplica isolated) {
        members.stream()
                .filter(other -> !other.equals(isolated))
                .forEach(other -> world.partition(isolated.getId(), other.getId()));
    }

    /** Runs {@code action} once, when an entry that matches {@code trigger} is appended. */
    public void runOnAppend(Predicate<LogEntry> trigger, Consumer<SimulatedReplica> action) {
        observers.add(new LogObserver() {
            @Override
            public void onAppend(String replicaId, LogEntry entry) {
                if (trigger.test(entry) && observers.remove(this)) {
                    action.accept(getReplica(replicaId));
                }
            }
        });
    }

    /** Runs {@code action} once, when a replica learns the commit of an entry that matches {@code trigger}. */
    public void runOnCommit(Predicate<LogEntry> trigger, Consumer<SimulatedReplica> action) {
        runOnCommit(trigger, replica -> true, action);
    }

    /** As {@link #runOnCommit}, when a leader learns the commit. A follower may learn it earlier. */
    public void runOnLeaderCommit(Predicate<LogEntry> trigger, Consumer<SimulatedReplica> action) {
        runOnCommit(
                trigger, replica -> replica.getService().getStatus().role() == ReplicationStatus.Role.LEADER, action);
    }

    private void runOnCommit(
            Predicate<LogEntry> trigger, Predicate<SimulatedReplica> isObserved, Consumer<SimulatedReplica> action) {
        observers.add(new LogObserver() {
            @Override
            public void onCommit(String replicaId, LogEntry entry) {
                if (trigger.test(entry) && isObserved.test(getReplica(replicaId)) && observers.remove(this)) {
                    action.accept(getReplica(replicaId));
                }
            }
        });
    }

    /** Runs the world until {@code condition} holds, and fails after 5 s of virtual time. */
    public void waitUntil(String description, BooleanSupplier condition) {
        assertThat(world.runUntil(condition, SECONDS.toNanos(5)))
                .as(() -> description + " within 5 s; "
                        + replicas.stream()
                                .filter(replica -> replica.getProcess().isAlive())
                                .map(replica -> replica.getService().getStatus())
                                .toList())
                .isTrue();
    }

    public <T> T awaitResult(CompletableFuture<T> future) {
        waitUntil("a result", future::isDone);
        return future.join();
    }

    private SimulatedReplica getReplica(String id) {
        return replicas.stream()
                .filter(replica -> replica.getId().equals(id))
                .findFirst()
                .orElseThrow();
    }
}
