package io.interlock.faultharness.recording;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The files that the checker reads: the observations, the model, the movements, and each replica's export of its decisions. */
public record RecordDirectory(Path root) {
    public Path getObservationFile() {
        return root.resolve("observations.jsonl");
    }

    /** The user may write one object with {@code startWallTimeMs} and {@code healedWallTimeMs} for each fault. */
    public Path getExternalFaultFile() {
        return root.resolve("faults.jsonl");
    }

    public Path getModelFile() {
        return root.resolve("model.json");
    }

    public Path getExportDirectory() {
        return root.resolve("exports");
    }

    public Path getExportFile(String replica) {
        return getExportDirectory().resolve(replica + ".jsonl");
    }

    /** Returns the file with one reply of {@code GET /v1/movements}. */
    public Path getMovementFile(int pageIndex) {
        return root.resolve("movements").resolve(pageIndex + ".json");
    }

    public void readObservations(Consumer<RecordedObservation> consumer) {
        JsonFiles.readLines(
                getObservationFile(),
                line -> consumer.accept(JsonFiles.MAPPER.convertValue(line, RecordedObservation.class)));
    }

    public static List<Path> listJsonLinesFiles(Path directory) {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(".jsonl"))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + directory, e);
        }
    }
}
