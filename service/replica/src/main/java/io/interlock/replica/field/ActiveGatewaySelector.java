package io.interlock.replica.field;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.protocol.gateway.ConnectionState;
import io.interlock.protocol.gateway.ConnectionState.Phase;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses, for one term, the gateway that holds the single active connection of one outstation.
 *
 * <p>The latest STARTDT wins, as it does in the outstation. A gateway is deactivated only after its successor has
 * started, so an outstation that answers nobody causes no series of takeovers. Safety does not rest on the choice.
 */
final class ActiveGatewaySelector {
    /** The time that a gateway gets to start before another one is tried. */
    private static final long START_TIMEOUT_NS = MILLISECONDS.toNanos(1_500);

    private static final long LINK_TEST_INTERVAL_NS = MILLISECONDS.toNanos(500);

    /** A silent gateway is replaced this long before its readings expire, so that a quarantine of 1 s ends within 3 s of its failure. */
    private static final long SILENT_GATEWAY_MARGIN_MS = 300;

    /** The time after the start of its successor for which a replaced connection may finish a command. */
    private static final long COMMAND_GRACE_PERIOD_NS = SECONDS.toNanos(1);

    /** A restarting outstation closes the standby connection too within this time. */
    private static final long SURVIVAL_PERIOD_NS = MILLISECONDS.toNanos(500);

    /** Exceeds the time in which an outstation closes a connection that it refuses. */
    private static final long MIN_CONNECTION_LIFETIME_NS = MILLISECONDS.toNanos(200);

    private static final long EVICTION_WINDOW_NS = SECONDS.toNanos(60);

    /** The pause after the first eviction that raises the alarm. It doubles with each further one. */
    private static final long MIN_BACKOFF_NS = SECONDS.toNanos(10);

    private static final long MAX_BACKOFF_NS = SECONDS.toNanos(40);

    /** A gateway that has run for this long is not about to be restarted again. */
    private static final long BALANCING_DELAY_NS = MINUTES.toNanos(5);

    /** Leaves the successor a second for its first poll. */
    private static final long BALANCING_MARGIN_MS = 1_300;

    private final Environment environment;
    private final Map<String, Member> membersByGateway = new TreeMap<>();
    private final SocketEvictionDetector socketEvictions = new SocketEvictionDetector();
    private List<String> stations = List.of();
    private boolean isProxied;

    private @Nullable Timestamp pendingStart;
    private @Nullable Timestamp pendingLinkTest;

    /** Until when a silent owner may finish a command, after the outstation has answered the standby. */
    private @Nullable Long commandGraceEndNs;

    /** The standby at the time when the outstation ended the active connection, until it is known to have survived. */
    private @Nullable Timestamp suspectedEviction;

    private @Nullable Long lastEvictionNs;

    /** Null unless the outstation has the alarm, and no STARTDT was sent since its last eviction. */
    private @Nullable Long backoffEndNs;

    private long backoffNs = MIN_BACKOFF_NS;

    /** True from a working connection until the outstation ends one. The failure of a gateway starts no backoff. */
    private boolean isAcceptedByStation;

    private boolean isConfirmedDuringAlarm;

    /** The leader's state and its connections to the gateways. */
    interface Environment {
        /** Returns whether the readings of {@code station} stay fresh for at least {@code marginMs}. */
        boolean isStationFresh(String station, long marginMs);

        boolean isGatewayResponsive(String gateway);

        /** Returns whether {@code gateway} is responsive, and receives the leader's messages too. */
        boolean canReceiveGrant(String gateway);

        /** Returns whether the round trip from {@code gateway} to the leader stays long, while that of {@code standby} is short. */
        boolean hasSlowerUplink(String gateway, String standby);

        /** Returns whether {@code standby} has only just reached the leader, so that the active gateway may be about to. */
        boolean isAwaitingGateway(String station, String standby);

        boolean hasDispatchedPermit(String station);

        boolean hasForeignMaster(String station);

        void reportForeignMaster(String station);

        void withdrawForeignMaster(String station);

        /** Returns false for a gateway of one release while the station belongs to those of another. */
        boolean mayActivateGateway(String gateway, String station);

        boolean hasFailedDisk(String gateway);

        boolean isHandedOverTo(String gateway, String station);

        void sendSuccessor(String owner, String successor, String station);

        void sendLinkTest(String gateway, String station);

        void sendActivation(String gateway, String station, boolean isActive);

        boolean canSuspendDialing();

        void sendDialControl(String gateway, String station, boolean isSuspended);
    }

    private record Timestamp(String gateway, long timeNs) {}

    private static final class Member {
        final String gateway;
        final Phase phase;
        final long startNs;
        boolean usesGrants;
        boolean isDeactivationSent;
        boolean needsGrant;

        /** True if the gateway is about to close this connection, because a deactivation is on its way. */
        boolean isClosing;

        final boolean isSuspensionReported;

        /** The reported value, until this leader sends another. */
        boolean isSuspensionRequested;

        Member(String gateway, Phase phase, long startNs, boolean isDialingSuspended) {
            isSuspensionReported = isDialingSuspended;
            isSuspensionRequested = isDialingSuspended;
            this.gateway = gateway;
            this.phase = phase;
            this.startNs = startNs;
        }
    }

    ActiveGatewaySelector(Environment environment) {
        this.environment = environment;
    }

    void applyState(String gateway, ConnectionState state, long nowNs) {
        stations = state.stations();
        isProxied = state.isProxied();
        Phase phase = state.phase();
        Member member = new Member(gateway, phase, nowNs - state.timeSinceStartNs(), state.isDialingSuspended());
        Member previous = membersByGateway.put(gateway, member);
        member.needsGrant = state.needsGrant();
        member.usesGrants = state.ownerConnectionEpoch() != null;
        member.isClosing = previous != null && previous.isClosing && phase.isStarted();
        recordSocketEvidence(previous, member, nowNs);

        if (phase.isStarted() && isAbout(suspectedEviction, gateway)) {
            countEviction(nowNs);
        }
        if (phase.isStarted() || !phase.isConnected()) {
            clearTimestamps(gateway);
        }
        isAcceptedByStation &= phase != Phase.ENDED_BY_STATION;
        if (phase == Phase.ENDED_BY_STATION
                && previous != null
                && previous.phase != phase
                && findActiveMember() == null
                && pendingStart == null) {
            Member standby = socketEvictions.isSuspected() ? null : findStandbyMember();
            // A standby that has only just connected has survived nothing, and may be the cause.
            suspectedEviction = standby == null || nowNs - standby.startNs < SURVIVAL_PERIOD_NS
                    ? null
                    : new Timestamp(standby.gateway, nowNs);
            if (areOthersSuspended(member)) {
                countEviction(nowNs);
                socketEvictions.revokeConfirmation();
            }
        }
    }

    private void recordSocketEvidence(@Nullable Member previous, Member member, long nowNs) {
        if (previous == null && member.isSuspensionReported) {
            socketEvictions.adoptConfirmation();
        } else if (previous != null
                && (member.phase.isConnected() ? !previous.phase.isConnected() : wasEstablished(previous, nowNs))) {
            boolean wasSuspected = socketEvictions.isSuspected();
            socketEvictions.recordTransition(member.gateway, member.phase.isConnected(), nowNs);
            if (!wasSuspected && socketEvictions.isSuspected()) {
                suspectedEviction = null;
                lastEvictionNs = null;
            }
        }
    }

    /** The immediate loss of a connection that never started is no evidence: a restarting outstation may accept and close each one. */
    private static boolean wasEstablished(Member member, long nowNs) {
        return member.phase.isStarted()
                || (member.phase.isConnected() && nowNs - member.startNs >= MIN_CONNECTION_LIFETIME_NS);
    }

    /** Returns true if there is another gateway, and none can have evicted {@code evicted}. */
    private boolean areOthersSuspended(Member evicted) {
        return membersByGateway.size() > 1
                && membersByGateway.values().stream()
                        .allMatch(member -> member.equals(evicted)
                                || (member.isSuspensionReported
                                        && member.isSuspensionRequested
                                        && !member.phase.isConnected()
                                        && environment.isGatewayResponsive(member.gateway)));
    }

    void removeGateway(String gateway) {
        membersByGateway.remove(gateway);
        clearTimestamps(gateway);
    }

    /** Sends the activations that are due. Call it after each change, and several times a second. */
    void updateSelection(long nowNs) {
        updateSelection(false, null, nowNs);
    }

    /** Returns true if {@link #updateSelection} does nothing until a connection changes, or a gateway is silent or slow. */
    boolean isSettled() {
        Member active = findActiveMember();
        return active != null
                && active.phase == Phase.ACTIVE
                && !active.isClosing
                && pendingStart == null
                && suspectedEviction == null
                && !socketEvictions.hasEvidence()
                && !hasForeignMaster()
                && membersByGateway.values().stream()
                        .allMatch(member -> member.equals(active) || member.isDeactivationSent);
    }

    /**
     * Offers the owner a handover to the gateway that a hash of both ids prefers, which spreads the outstations. The owner ignores it
     * unless the profile attests continuity. A proxy stays, because its SCADA would have to reconnect.
     */
    void balanceOwner(long nowNs) {
        Member active = findActiveMember();
        if (active == null
                || !active.usesGrants
                || isProxied
                || !isSettled()
                || !environment.isStationFresh(stations.getFirst(), BALANCING_MARGIN_MS)) {
            return;
        }
        Member preferred = Collections.max(
                membersByGateway.values(),
                Comparator.comparingLong(
                        member -> new SplittableRandom(Objects.hash(member.gateway, stations.getFirst())).nextLong()));
        if (preferred.phase == Phase.STANDBY
                && preferred.usesGrants
                && nowNs - preferred.startNs >= BALANCING_DELAY_NS
                && environment.canReceiveGrant(preferred.gateway)
                && !environment.hasFailedDisk(preferred.gateway)
                && !environment.hasSlowerUplink(preferred.gateway, active.gateway)) {
            environment.sendSuccessor(active.gateway, preferred.gateway, stations.getFirst());
        }
    }

    /** Activates a standby, despite any backoff if {@code isOpening}, and returns since when a gateway is starting, if one is. */
    @Nullable
    Long startForCommand(boolean isOpening, long nowNs) {
        updateSelection(isOpening, null, nowNs);
        Timestamp latest = pendingLinkTest == null ? pendingStart : pendingLinkTest;
        return latest == null ? null : latest.timeNs();
    }

    /** Returns the standby whose test of its link has not led to a start, or null. */
    @Nullable
    String findTestingGateway() {
        return pendingLinkTest == null ? null : pendingLinkTest.gateway();
    }

    /** Activates the standby {@code gateway}, whose outstation has answered a test, if that is still due. */
    void applyLinkTestSuccess(String gateway, long nowNs) {
        if (isAbout(pendingLinkTest, gateway)) {
            updateSelection(true, gateway, nowNs);
        }
    }

    private void updateSelection(boolean isUrgent, @Nullable String testedGateway, long nowNs) {
        updateDialing(nowNs);
        if (suspectedEviction != null && nowNs - suspectedEviction.timeNs() >= SURVIVAL_PERIOD_NS) {
            countEviction(nowNs);
        }
        if (pendingStart != null && nowNs - pendingStart.timeNs() < START_TIMEOUT_NS) {
            return;
        }
        Member active = findActiveMember();
        if (active != null && !hasFailed(active)) {
            // A replaced connection is no successor, and a deactivated gateway discards its buffered events.
            if (!active.isClosing) {
                deactivateOthers(active, nowNs);
                if (active.needsGrant) {
                    active.needsGrant = false;
                    environment.sendActivation(active.gateway, stations.getFirst(), true);
                }
            }
            backoffEndNs = null;
            pendingLinkTest = null;
            commandGraceEndNs = null;
            isAcceptedByStation = true;
            if (nowNs - active.startNs > EVICTION_WINDOW_NS && hasForeignMaster()) {
                stations.forEach(environment::withdrawForeignMaster);
            }
            return;
        }
        Member standby = findStandbyMember();
        if (standby == null || (!isUrgent && isBackingOff(nowNs)) || isAwaitingGateway(standby)) {
            return;
        }
        if (!needsLinkTest(standby) || (standby.gateway.equals(testedGateway) && !tryAwaitCommand(nowNs))) {
            commandGraceEndNs = null;
            pendingLinkTest = null;
            pendingStart = new Timestamp(standby.gateway, nowNs);
            environment.sendActivation(standby.gateway, stations.getFirst(), true);
        } else if (pendingLinkTest == null || nowNs - pendingLinkTest.timeNs() >= LINK_TEST_INTERVAL_NS) {
            pendingLinkTest = new Timestamp(standby.gateway, nowNs);
            environment.sendLinkTest(standby.gateway, stations.getFirst());
        }
    }

    /** A command is bound to the owner's connection, which a grant closes, and which may work again as soon as the standby's does. */
    private boolean tryAwaitCommand(long nowNs) {
        if (stations.stream().noneMatch(environment::hasDispatchedPermit)) {
            return false;
        }
        commandGraceEndNs = requireNonNullElse(commandGraceEndNs, nowNs + LINK_TEST_INTERVAL_NS);
        return nowNs - commandGraceEndNs < 0;
    }

    /** A grant closes the owner's connection and starts a quarantine, which gains nothing if the outstation is slow for both. */
    private boolean needsLinkTest(Member standby) {
        return standby.usesGrants
                && membersByGateway.values().stream()
                        .anyMatch(member -> (member.phase == Phase.SILENT || member.phase == Phase.STARTING)
                                && environment.isGatewayResponsive(member.gateway)
                                && !hasSlowerUplink(member));
    }

    /** The connected gateway is suspended too, so that it does not evict its successor if it loses the replicas. */
    private void updateDialing(long nowNs) {
        socketEvictions.recordConnectionCount(
                membersByGateway.values().stream()
                        .filter(member -> member.phase.isConnected()
                                && member.phase != Phase.SILENT
                                && !hasSlowerUplink(member)
                                && environment.isGatewayResponsive(member.gateway))
                        .count(),
                nowNs);
        // A foreign master that has gone may have caused the evidence.
        if (isConfirmedDuringAlarm && !hasForeignMaster()) {
            socketEvictions.revokeConfirmation();
        }
        boolean isSingleSocket = socketEvictions.isConfirmed() && environment.canSuspendDialing();
        isConfirmedDuringAlarm = isSingleSocket && hasForeignMaster();
        for (Member member : membersByGateway.values()) {
            boolean isSuspended = isSingleSocket
                    && (member.phase.isConnected()
                            || hasWorkingConnection()
                            || (member.isSuspensionRequested && isAwaitingGateway(member)));
            if (isSuspended != member.isSuspensionRequested) {
                member.isSuspensionRequested = isSuspended;
                environment.sendDialControl(member.gateway, stations.getFirst(), isSuspended);
            }
        }
    }

    private boolean hasWorkingConnection() {
        return membersByGateway.values().stream().anyMatch(member -> member.phase.isConnected() && !hasFailed(member));
    }

    private boolean isAwaitingGateway(Member standby) {
        return stations.stream().anyMatch(station -> environment.isAwaitingGateway(station, standby.gateway));
    }

    /** A stale station whose data still flows has a busy link, which a takeover would only load further, unless the delay is in the gateway's uplink. */
    private boolean hasFailed(Member active) {
        boolean isResponsive = environment.isGatewayResponsive(active.gateway);
        long marginMs = isResponsive || !active.usesGrants ? 0 : SILENT_GATEWAY_MARGIN_MS;
        return (active.phase == Phase.SILENT || !isResponsive || hasSlowerUplink(active))
                && stations.stream().noneMatch(station -> environment.isStationFresh(station, marginMs));
    }

    private boolean hasSlowerUplink(Member member) {
        return membersByGateway.values().stream()
                .anyMatch(other -> !other.equals(member)
                        && (other.phase == Phase.STANDBY || socketEvictions.isConfirmed())
                        && environment.isGatewayResponsive(other.gateway)
                        && environment.hasSlowerUplink(member.gateway, other.gateway));
    }

    /** A flapping link cannot be told from another master, so the backoff ends by itself. */
    private boolean isBackingOff(long nowNs) {
        if (isProxied || isAcceptedByStation) {
            return false;
        }
        if (!hasForeignMaster()) {
            backoffEndNs = null;
            backoffNs = MIN_BACKOFF_NS;
        } else if (backoffEndNs == null && suspectedEviction == null) {
            backoffEndNs = nowNs + backoffNs;
            backoffNs = Math.min(2 * backoffNs, MAX_BACKOFF_NS);
        }
        return backoffEndNs == null
                ? suspectedEviction != null && (hasRecentEviction(nowNs) || hasForeignMaster())
                : nowNs - backoffEndNs < 0;
    }

    private boolean hasForeignMaster() {
        return stations.stream().anyMatch(environment::hasForeignMaster);
    }

    private void deactivateOthers(Member active, long nowNs) {
        for (Member member : membersByGateway.values()) {
            if (!member.equals(active) && !member.isDeactivationSent && !mayCarryCommand(member, active, nowNs)) {
                member.isDeactivationSent = true;
                member.isClosing = member.phase == Phase.STARTING || member.phase.isStarted();
                environment.sendActivation(member.gateway, stations.getFirst(), false);
            }
        }
    }

    /** A command is bound to one connection, which may work again as soon as that of its successor does. */
    private boolean mayCarryCommand(Member member, Member successor, long nowNs) {
        return member.phase.isStarted()
                && nowNs - successor.startNs < COMMAND_GRACE_PERIOD_NS
                && stations.stream().anyMatch(environment::hasDispatchedPermit);
    }

    private void countEviction(long nowNs) {
        boolean isRepeated = hasRecentEviction(nowNs);
        suspectedEviction = null;
        lastEvictionNs = isRepeated ? null : nowNs;
        if (isRepeated && !hasForeignMaster()) {
            stations.forEach(environment::reportForeignMaster);
        }
    }

    private boolean hasRecentEviction(long nowNs) {
        return lastEvictionNs != null && nowNs - lastEvictionNs <= EVICTION_WINDOW_NS;
    }

    private @Nullable Member findActiveMember() {
        Member latest = null;
        for (Member member : membersByGateway.values()) {
            if (member.phase.isStarted() && (latest == null || isPreferred(member, latest))) {
                latest = member;
            }
        }
        return latest;
    }

    /** An outstation that returns confirms the STARTDT of both gateways at once, and each would deactivate the other. */
    private static boolean isPreferred(Member member, Member other) {
        return member.isClosing == other.isClosing ? member.startNs - other.startNs > 0 : other.isClosing;
    }

    /** The oldest connection may have listened to the most events that the previous owner has missed. */
    private @Nullable Member findStandbyMember() {
        return membersByGateway.values().stream()
                .filter(member -> member.phase == Phase.STANDBY
                        && environment.canReceiveGrant(member.gateway)
                        && environment.mayActivateGateway(member.gateway, stations.getFirst()))
                .min(Comparator.<Member, Boolean>comparing(
                                member -> !environment.isHandedOverTo(member.gateway, stations.getFirst()))
                        .thenComparing(member -> environment.hasFailedDisk(member.gateway))
                        .thenComparing((first, second) -> Long.signum(first.startNs - second.startNs)))
                .orElse(null);
    }

    private void clearTimestamps(String gateway) {
        if (isAbout(pendingStart, gateway)) {
            pendingStart = null;
        }
        if (isAbout(pendingLinkTest, gateway)) {
            pendingLinkTest = null;
        }
        if (isAbout(suspectedEviction, gateway)) {
            suspectedEviction = null;
        }
    }

    private static boolean isAbout(@Nullable Timestamp timestamp, String gateway) {
        return timestamp != null && timestamp.gateway().equals(gateway);
    }
}
