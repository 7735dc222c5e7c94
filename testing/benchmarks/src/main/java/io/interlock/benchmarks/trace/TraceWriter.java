package io.interlock.benchmarks.trace;

import io.interlock.benchmarks.check.Grids;
import io.interlock.benchmarks.trace.Trace.EventType;
import io.interlock.core.api.Reading;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.topology.TopologyState;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Writes the events of a {@link Trace}, and applies each to a state as a replay will. */
final class TraceWriter implements AutoCloseable {
    private final Path file;
    private final PrintWriter output;
    private final TopologyState state;
    private final Trace.Parser parser = new Trace.Parser();
    private int lastPoint;

    /** {@code grid} is the specification from which {@link Trace#createModel} creates {@code model}. */
    TraceWriter(Path file, String grid, GridModel model) throws IOException {
        this.file = file;
        state = Grids.createNormalState(model);
        output = new PrintWriter(new GZIPOutputStream(Files.newOutputStream(file)), false, StandardCharsets.UTF_8);
        output.print(EventType.GRID + " " + grid + " " + model.getPoints().size() + "\n");
    }

    TopologyState getState() {
        return state;
    }

    void writeVersion(long version) {
        writeEvent(EventType.VERSION, version);
    }

    /** Writes nothing if {@code point} already has {@code reading}. */
    void writeReading(int point, Reading reading) {
        if (reading != state.getReading(point)) {
            writeEvent(EventType.READING, point - lastPoint, reading);
            lastPoint = point;
        }
    }

    void writeTrip(int breaker) {
        writeEvent(EventType.TRIP, breaker);
    }

    void writeRecloseWindow(int breaker, boolean isReclosing) {
        writeEvent(EventType.RECLOSE_WINDOW, breaker, isReclosing);
    }

    /** Writes nothing if {@code device} already has that flag, or the model keeps none. */
    void writeRecentMovement(int device, boolean isRecent) {
        if (state.getModel().hasFollowingSources() && state.hasQualifier(device) != isRecent) {
            writeEvent(EventType.RECENT_MOVEMENT, device, isRecent);
        }
    }

    void writeHold(int section, boolean isHeld) {
        writeEvent(EventType.HOLD, section, isHeld);
    }

    void writePermit(OutstandingCommand permit) {
        writeEvent(
                EventType.PERMIT,
                formatCommand(permit.command()),
                permit.permitId(),
                permit.phase(),
                permit.checkVersion(),
                permit.windowEndMs());
    }

    void writePermitEnd(OutstandingCommand permit) {
        writeEvent(EventType.PERMIT_END, permit.command().device(), permit.permitId());
    }

    void writeRequest(Command command, @Nullable String permitId) {
        writeEvent(EventType.REQUEST, formatCommand(command) + (permitId == null ? "" : " " + permitId));
    }

    @Override
    public void close() throws IOException {
        output.close();
        if (output.checkError()) {
            throw new IOException("cannot write " + file);
        }
    }

    private void writeEvent(EventType type, Object... words) {
        String line = type + Arrays.stream(words).map(word -> " " + word).collect(Collectors.joining());
        output.print(line + "\n");
        if (parser.parseEvent(line) instanceof Trace.Change change) {
            change.action().accept(state);
        }
    }

    private static String formatCommand(Command command) {
        return command.device() + " " + command.action() + " " + command.synchronize();
    }
}
