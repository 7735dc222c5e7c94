package io.interlock.benchmarks.trace;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.Reading;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Hold;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.kernel.network.RecentTrips;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelBuilder;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.generator.GridGenerator;
import io.interlock.generator.StormEquipment;
import io.interlock.protocol.codec.ModelFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The requests of a recorded run, and the changes of the network between them. The changes do not depend on the verdicts
 * of a replay, so every version of the evaluator meets the same states.
 *
 * <p>The file is compressed text with one event on each line, and starts from the normal state of its grid.
 */
record Trace(GridModel model, List<Event> events) {
    static final String FILE_SUFFIX = ".trace.gz";

    /** The first word of each line. */
    enum EventType {
        /** A grid specification for {@link #createModel}, and the number of points. */
        GRID,
        /** The distance from the point of the previous reading, and the reading. */
        READING,
        /** A command, a permit id, its phase, its check version and the end of its window. */
        PERMIT,
        /** A device and a permit id. */
        PERMIT_END,
        /** A section, and whether it is held. */
        HOLD,
        /** A breaker whose trip is reported. */
        TRIP,
        /** A breaker, and whether its auto-reclose can still follow. */
        RECLOSE_WINDOW,
        /** A switch, and whether it has moved in the last 3 s. Only a grid with grid-following sources has these. */
        RECENT_MOVEMENT,
        /** The network version of the changes that follow. */
        VERSION,
        /** A command, and for a dispatch the permit id. */
        REQUEST
    }

    sealed interface Event {}

    /** {@code trippedBreaker} is {@link IdIndex#ABSENT} unless the change reports a trip. */
    record Change(Consumer<TopologyState> action, int trippedBreaker) implements Event {
        Change(Consumer<TopologyState> action) {
            this(action, IdIndex.ABSENT);
        }
    }

    record Request(Command command, @Nullable String permitId) implements Event {}

    /**
     * {@code grid} is "generated:STATIONS:SEED", "bare:STATIONS:SEED" for the same without earthing switches and sensors,
     * as in the French export, "storm:STATIONS:SEED" for the same with {@link StormEquipment}, or "file" for the model in {@code modelFile}.
     */
    static GridModel createModel(String grid, @Nullable Path modelFile) {
        if (grid.equals("file")) {
            return GridModel.compile(ModelFiles.read(Objects.requireNonNull(modelFile, "this trace needs --model")));
        }
        String[] parts = grid.split(":", -1);
        ModelDefinition model = GridGenerator.generate(Integer.parseInt(parts[1]), Long.parseLong(parts[2]));
        return GridModel.compile(
                switch (parts[0]) {
                    case "bare" -> removeEarthsAndSensors(model);
                    case "storm" -> StormEquipment.addToModel(model);
                    default -> model;
                });
    }

    static Trace readFile(Path file, @Nullable Path modelFile) {
        try (BufferedReader reader = new BufferedReader(
                new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), StandardCharsets.UTF_8))) {
            String[] header = reader.readLine().split(" ", -1);
            GridModel model = createModel(header[1], modelFile);
            if (model.getPoints().size() != Integer.parseInt(header[2])) {
                throw new InvalidInputException(file + " was recorded on a grid with " + header[2]
                        + " points, but this one has " + model.getPoints().size());
            }
            return new Trace(model, reader.lines().map(new Parser()::parseEvent).toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ModelDefinition removeEarthsAndSensors(ModelDefinition model) {
        ModelBuilder builder = new ModelBuilder();
        model.stations().forEach(builder::addStation);
        model.nodes().forEach(builder::addNode);
        model.switches().stream()
                .filter(device -> device.kind() != SwitchKind.EARTHING_SWITCH)
                .forEach(builder::addSwitch);
        model.lines().forEach(builder::addLine);
        model.transformers().forEach(builder::addTransformer);
        model.sources().forEach(builder::addSource);
        model.loads().forEach(builder::addLoad);
        return builder.build();
    }

    static final class Parser {
        private int lastPoint;
        private long version;

        Event parseEvent(String line) {
            String[] words = line.split(" ", -1);
            int index = Integer.parseInt(words[1]);
            return switch (EventType.valueOf(words[0])) {
                case GRID -> throw new InvalidInputException("only the first line of a trace may name its grid");
                case VERSION -> {
                    version = index;
                    yield new Change(state -> {});
                }
                case READING -> {
                    lastPoint += index;
                    yield createReadingChange(lastPoint, Reading.valueOf(words[2]), version);
                }
                case PERMIT -> {
                    OutstandingCommand permit = new OutstandingCommand(
                            words[4],
                            "operator",
                            parseCommand(words),
                            Phase.valueOf(words[5]),
                            Long.parseLong(words[6]),
                            Long.parseLong(words[7]));
                    yield new Change(state -> state.putOutstanding(permit));
                }
                case PERMIT_END -> new Change(state -> state.removeOutstanding(index, words[2]));
                case HOLD -> {
                    List<Hold> holds = Boolean.parseBoolean(words[2])
                            ? List.of(new Hold("H" + index, List.of("crew"), "repair"))
                            : List.of();
                    yield new Change(state -> state.setHolds(index, holds));
                }
                case TRIP -> {
                    RecentTrips.Trip trip = new RecentTrips.Trip(index, version);
                    yield new Change(state -> state.getRecentTrips().addTrip(trip), index);
                }
                case RECLOSE_WINDOW -> {
                    boolean isReclosing = Boolean.parseBoolean(words[2]);
                    yield new Change(state -> state.setReclosing(index, isReclosing));
                }
                case RECENT_MOVEMENT -> {
                    boolean isRecent = Boolean.parseBoolean(words[2]);
                    yield new Change(state -> state.setRecentlyMoved(index, isRecent));
                }
                case REQUEST -> new Request(parseCommand(words), words.length > 4 ? words[4] : null);
            };
        }

        private static Change createReadingChange(int point, Reading reading, long version) {
            return new Change(state -> state.changeReading(point, reading, version));
        }

        private static Command parseCommand(String[] words) {
            return new Command(Integer.parseInt(words[1]), Action.valueOf(words[2]), Boolean.parseBoolean(words[3]));
        }
    }
}
