package io.interlock.systemtests.simulation;

import static io.interlock.replica.ReplicaService.SYSTEM_USER;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.archive.Archive;
import io.interlock.archive.ArchiveEntry;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.model.Action;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateSnapshot;
import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.simulator.ControlMessages;
import io.interlock.replica.ReplicaService;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.simulator.recording.FieldEvent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** One seed: load under faults, then a liveness phase in which the healed cluster must do its main job. */
final class SimulationRun {
    /** Without a bound, a probe whose selects are all ignored would run forever instead of failing. */
    private static final int MAX_IGNORED_SELECTS = 12;

    private SimulationRun() {}

    /** What a run did. Equal seeds must give equal summaries. */
    record Summary(
            long eventCount, String archiveHash, long termCount, long decisionCount, long executedCommandCount) {}

    static Summary runSeed(long seed, RuleModes rules) {
        return runSeed(seed, rules, Iec104Field.NONE);
    }

    static Summary runSeed(long seed, RuleModes rules, Iec104Field iec104) {
        return runSeed(seed, rules, iec104, (cluster, operators) -> {});
    }

    /** {@code furtherLoad} starts before the faults. */
    static Summary runSeed(
            long seed,
            RuleModes rules,
            Iec104Field iec104,
            BiConsumer<SimulatedCluster, SimulatedOperators> furtherLoad) {
        return runFaults(
                seed, new SimulatedCluster(seed, seed % 4 == 0 ? 5 : 3, rules, iec104), iec104, null, furtherLoad);
    }

    /** The third site has a log-only voter in three of four seeds. */
    static Summary runSeedAtThreeSites(long seed) {
        SimulatedCluster cluster = new SimulatedCluster(
                seed,
                seed % 3 == 0 ? 3 : 5,
                RuleModes.DEFAULTS,
                Iec104Field.NONE,
                seed % 4 == 0 ? null : SimulatedSites.THIRD_SITE_ID);
        return runFaults(
                seed, cluster, Iec104Field.NONE, new SimulatedSites(cluster), (unusedCluster, operators) -> {});
    }

    private static Summary runFaults(
            long seed,
            SimulatedCluster cluster,
            Iec104Field iec104,
            SimulatedSites sites,
            BiConsumer<SimulatedCluster, SimulatedOperators> furtherLoad) {
        cluster.field.updateSettings(new ControlMessages.Settings(0, seed % 3 == 0 ? 50 : 5));
        SimulatedOperators operators = new SimulatedOperators(cluster);
        furtherLoad.accept(cluster, operators);
        FaultInjector faults = new FaultInjector(cluster);
        faults.addSiteFaults(sites);
        // Some runs outlast the lifetime of a permit.
        cluster.runForMs(seed % 10 == 1 ? 50_000 : 15_000);
        faults.repairAllFaults();
        if (iec104.equals(Iec104Field.NONE)) {
            checkLiveness(cluster);
        } else {
            checkIec104Liveness(cluster);
        }
        operators.stop();
        cluster.runForMs(1_000);
        cluster.waitUntilHealthy();
        checkStates(cluster);
        checkFailedPermits(cluster);
        String archiveHash = checkArchives(cluster);
        assertThat(cluster.world.getFrameErrors()).isEmpty();
        return summarizeRun(cluster, archiveHash);
    }

    static Summary summarizeRun(SimulatedCluster cluster, String archiveHash) {
        return new Summary(
                cluster.world.getEventCount(),
                archiveHash,
                cluster.log.getEntries().stream()
                        .mapToLong(LogEntry::term)
                        .distinct()
                        .count(),
                cluster.log.listChanges(Decision.class).size(),
                cluster.fieldEvents.stream()
                        .filter(FieldEvent.CommandExecuted.class::isInstance)
                        .count());
    }

    /** Requires that a close, which needs fresh readings, moves a device in every station within 5 s of healing. */
    private static void checkLiveness(SimulatedCluster cluster) {
        for (String station : SimulatedCluster.STATIONS) {
            retryClose(cluster, station + ".EARLY_PROBE", 0);
            cluster.world.schedule(SECONDS.toNanos(2), () -> retryClose(cluster, station + ".PROBE", 0));
        }
        cluster.group.waitUntil(
                "both devices closed in every station",
                () -> SimulatedCluster.STATIONS.stream()
                        .allMatch(station -> isClosed(cluster, station + ".PROBE")
                                && (isClosed(cluster, station + ".EARLY_PROBE")
                                        || isDispatchedToEndedEpoch(cluster, station + ".EARLY_PROBE"))));
    }

    /**
     * A connection that a fault has stalled is replaced after the poll timeout of 8 s. Each select that a station provably
     * ignored reserves its device for the delivery deadline and the operating time, and extends the limit by those.
     */
    private static void checkIec104Liveness(SimulatedCluster cluster) {
        cluster.runForMs(8_000);
        cluster.waitUntilHealthy();
        long startNs = cluster.world.getTimeNs();
        SimulatedCluster.STATIONS.forEach(station -> retryClose(cluster, station + ".PROBE", 0));
        while (!SimulatedCluster.STATIONS.stream().allMatch(station -> isClosed(cluster, station + ".PROBE"))) {
            for (String station : SimulatedCluster.STATIONS) {
                String device = station + ".PROBE";
                assertThat(isClosed(cluster, device)
                                || cluster.world.getTimeNs() - startNs
                                        <= SECONDS.toNanos(40 + 15 * countIgnoredSelects(cluster, device)))
                        .as(() -> device + " closed; " + cluster.log.getState().getStationLinks())
                        .isTrue();
            }
            cluster.runForMs(100);
        }
    }

    private static long countIgnoredSelects(SimulatedCluster cluster, String device) {
        return cluster.fieldEvents.stream()
                .filter(event -> event instanceof FieldEvent.CommandReceived received
                        && received.device().equals(device)
                        && received.state().equals("IGNORED"))
                .limit(MAX_IGNORED_SELECTS)
                .count();
    }

    /** Requires that no command was executed more often than it has dispatches that are not FAILED. */
    private static void checkFailedPermits(SimulatedCluster cluster) {
        Map<String, Integer> balanceByCommand = new TreeMap<>();
        for (Permit permit : cluster.log.listChanges(Permit.class)) {
            if (permit.state() == PermitState.DISPATCHED || permit.state() == PermitState.FAILED) {
                balanceByCommand.merge(
                        permit.device() + " " + permit.action(),
                        permit.state() == PermitState.FAILED ? -1 : 1,
                        Integer::sum);
            }
        }
        for (FieldEvent event : cluster.fieldEvents) {
            if (event instanceof FieldEvent.CommandExecuted command) {
                balanceByCommand.merge(
                        command.device() + " " + (command.close() ? Action.CLOSE : Action.OPEN), -1, Integer::sum);
            }
        }
        assertThat(balanceByCommand.entrySet())
                .as("dispatches less failures and executions")
                .noneMatch(entry -> entry.getValue() < 0);
    }

    private static boolean isClosed(SimulatedCluster cluster, String device) {
        return cluster.field.getDeviceState(device).closed();
    }

    /** For 2 s after a station restarts, a command may go to its previous epoch, and then rightly stays unresolved. */
    private static boolean isDispatchedToEndedEpoch(SimulatedCluster cluster, String device) {
        InterlockState state = cluster.log.getState();
        return state.getUnresolvedCommands().stream()
                .anyMatch(command -> command.device().equals(device)
                        && !Objects.equals(state.findStationEpoch(command.station()), command.stationEpoch()));
    }

    private static void retryClose(SimulatedCluster cluster, String device, int attemptIndex) {
        if (!isClosed(cluster, device)) {
            List<SimulatedReplica> replicas = cluster.group.getReplicas();
            Request request = new Request.Command(device + attemptIndex, device, Action.CLOSE, false, null, true);
            var unused = replicas.get(attemptIndex % replicas.size())
                    .getService()
                    .submitRequest(new Submission("alice", request));
            cluster.world.schedule(MILLISECONDS.toNanos(50), () -> retryClose(cluster, device, attemptIndex + 1));
        }
    }

    /** Requires that each replica, whatever snapshots it installed, equals the state that applied every entry. */
    static void checkStates(SimulatedCluster cluster) {
        for (SimulatedReplica replica : cluster.group.getReplicas()) {
            StateSnapshot snapshot;
            do {
                cluster.runForMs(1);
                snapshot = cluster.group.awaitResult(replica.getService()
                        .queryState(SYSTEM_USER, ReplicaService.Consistency.RECENT, InterlockState::createSnapshot));
            } while (snapshot.version() != cluster.log.getState().getVersion());
            assertThat(Json.format(snapshot))
                    .as("the state of %s", replica.getId())
                    .isEqualTo(Json.format(cluster.log.getState().createSnapshot()));
        }
    }

    /** Requires every committed reply in every archive, and equal hash chains. Returns the last hash. */
    private static String checkArchives(SimulatedCluster cluster) {
        List<SimulatedReplica> replicas = cluster.group.getReplicas();
        List<Receipt> receipts = List.copyOf(cluster.log.getReceipts());
        for (SimulatedReplica replica : replicas) {
            Archive archive =
                    cluster.group.awaitResult(replica.getService().queryArchive(SYSTEM_USER, Function.identity()));
            for (Receipt receipt : receipts) {
                Submission submission = receipt.submission();
                assertThat(archive.findReceipt(
                                submission.user(), submission.request().requestId()))
                        .as("the archive of %s", replica.getId())
                        .isEqualTo(receipt);
            }
            assertThat(replica.getCount("interlock.verification.mismatches")).isZero();
            assertThat(replica.getCount("interlock.sequencer.errors")).isZero();
        }
        cluster.group.waitUntil(
                "archives of equal length",
                () -> replicas.stream()
                                .map(replica -> replica.getArchive().getLastVersion())
                                .distinct()
                                .count()
                        == 1);
        Archive firstArchive = replicas.getFirst().getArchive();
        List<byte[]> expectedEntries = firstArchive.readEncoded(0, Integer.MAX_VALUE);
        for (SimulatedReplica replica : replicas) {
            List<byte[]> entries = replica.getArchive().readEncoded(0, Integer.MAX_VALUE);
            for (int index = 0; index < entries.size(); index++) {
                if (!Arrays.equals(entries.get(index), expectedEntries.get(index))) {
                    throw new AssertionError("%s archived %s, expected %s"
                            .formatted(
                                    replica.getId(),
                                    BinaryCodec.decode(entries.get(index), ArchiveEntry.class),
                                    BinaryCodec.decode(expectedEntries.get(index), ArchiveEntry.class)));
                }
            }
            assertThat(replica.getArchive().verifyHashChain()).isEqualTo(firstArchive.verifyHashChain());
        }
        return firstArchive.verifyHashChain();
    }
}
