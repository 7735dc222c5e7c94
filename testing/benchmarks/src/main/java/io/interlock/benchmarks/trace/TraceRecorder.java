package io.interlock.benchmarks.trace;

import io.interlock.archive.Archive;
import io.interlock.archive.History;
import io.interlock.archive.audit.HistoryReplayer;
import io.interlock.archive.store.RocksDbStore;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Request;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Hold;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.RecentTrips;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Converts the history that {@code interlock bench --directory} leaves in a replica into a {@link Trace}. */
@CommandLine.Command(name = "record-trace", mixinStandardHelpOptions = true)
public final class TraceRecorder implements Callable<Integer> {
    @Option(names = "--data", required = true, description = "A replica's data directory.")
    Path dataDirectory = Path.of("");

    @Option(names = "--grid", required = true, description = "generated:STATIONS:SEED, bare:STATIONS:SEED or file.")
    String grid = "";

    @Option(names = "--model", description = "The model for --grid file.")
    @Nullable
    Path modelFile;

    @Option(names = "--skip", description = "The number of requests to omit at the start.")
    int skippedCount;

    @Option(names = "--limit", description = "The number of requests to record.")
    int maxRequestCount = Integer.MAX_VALUE;

    @Option(names = "--output", required = true)
    Path outputFile = Path.of("");

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new TraceRecorder()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        GridModel model = Trace.createModel(grid, modelFile);
        try (Archive archive = new Archive(RocksDbStore.openReadOnly(dataDirectory.resolve(Archive.DIRECTORY_NAME)));
                History history = new History(
                        RocksDbStore.openReadOnly(dataDirectory.resolve(History.DIRECTORY_NAME)),
                        Duration.ofMillis(Long.MAX_VALUE),
                        Long.MAX_VALUE);
                TraceWriter writer = new TraceWriter(outputFile, grid, model)) {
            HistoryReplayer.replayHistory(archive, history, 0, new Recording(writer));
        }
        return 0;
    }

    /** Before each decision, writes how the recorded state differs from the replica's. */
    private final class Recording implements HistoryReplayer.Visitor {
        private final TopologyState recorded;
        private final GridModel model;
        private final TraceWriter writer;
        private @Nullable TopologyState source;
        private long changeCount;
        private int requestCount;

        Recording(TraceWriter writer) {
            this.writer = writer;
            recorded = writer.getState();
            model = recorded.getModel();
        }

        @Override
        public boolean visitEntry(InterlockState predecessor, LogEntry entry) {
            if (entry.content() instanceof EntryContent.Answer answer
                    && answer.receipt().reply() instanceof Decision decision) {
                String permitId = answer.receipt().submission().request() instanceof Request.Dispatch dispatch
                        ? dispatch.permitId()
                        : null;
                Permit permit = permitId == null ? null : predecessor.findOutstandingPermit(permitId);
                boolean isChecked = permitId == null || (permit != null && permit.state() == PermitState.ISSUED);
                if (isChecked && requestCount++ >= skippedCount) {
                    writer.writeVersion(predecessor.getVersion());
                    writeChanges(predecessor.getTopology());
                    writeTrips(predecessor);
                    Command command = new Command(
                            model.getPoints().requireIndex(decision.device()),
                            decision.action(),
                            decision.synchronize());
                    writer.writeRequest(command, permitId);
                }
            }
            return requestCount - skippedCount < maxRequestCount;
        }

        private void writeChanges(TopologyState state) {
            IntSortedSet keys = new IntAVLTreeSet();
            if (!state.equals(source) || !state.replayChanges(changeCount, keys::add)) {
                IntStream.range(0, state.getNodeKey(model.getNodes().size())).forEach(keys::add);
            }
            source = state;
            changeCount = state.getChangeCount();
            keys.intStream()
                    .map(state::findPoint)
                    .filter(point -> point != IdIndex.ABSENT && model.isSwitch(point))
                    .forEach(device -> writer.writeRecentMovement(device, state.hasQualifier(device)));
            IntSortedSet points = keys.headSet(state.getNodeKey(0));
            points.forEach(point -> writePermitChanges(point, state.getOutstanding(point)));
            points.forEach(point -> writer.writeReading(point, state.getReading(point)));
            points.intStream()
                    .filter(point -> state.isReclosing(point) != recorded.isReclosing(point))
                    .forEach(point -> writer.writeRecloseWindow(point, state.isReclosing(point)));
            for (int key : keys.subSet(
                    state.getNodeKey(0), state.getNodeKey(model.getNodes().size()))) {
                int section = model.getNodeSection(key - state.getNodeKey(0));
                List<Hold> holds = state.getHolds(section);
                if (holds.isEmpty() != recorded.getHolds(section).isEmpty()) {
                    writer.writeHold(section, !holds.isEmpty());
                }
            }
        }

        /** The state keeps a trip only if it already has a permit that the trip concerns. */
        private void writeTrips(InterlockState state) {
            for (RecentTrips.Trip trip : state.getTopology().getRecentTrips().listTrips()) {
                if (!recorded.getRecentTrips().hasTripAfter(trip.breaker(), trip.version() - 1)) {
                    writer.writeVersion(trip.version());
                    writer.writeTrip(trip.breaker());
                    writer.writeVersion(state.getVersion());
                }
            }
        }

        private void writePermitChanges(int device, List<OutstandingCommand> permits) {
            for (OutstandingCommand permit : recorded.getOutstanding(device)) {
                if (permits.stream().noneMatch(other -> other.permitId().equals(permit.permitId()))) {
                    writer.writePermitEnd(permit);
                }
            }
            for (OutstandingCommand permit : permits) {
                if (!recorded.getOutstanding(device).contains(permit)) {
                    writer.writePermit(permit);
                }
            }
        }
    }
}
