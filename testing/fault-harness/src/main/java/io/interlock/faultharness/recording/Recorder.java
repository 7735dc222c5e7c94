package io.interlock.faultharness.recording;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Appends observations to a record directory. Thread-safe. */
public final class Recorder implements AutoCloseable {
    private final BufferedWriter writer;

    public Recorder(RecordDirectory directory, Path fieldDirectory, long startNs) throws IOException {
        Files.createDirectories(directory.getExportDirectory());
        writer = Files.newBufferedWriter(directory.getObservationFile());
        Path relativePath = directory.root().toRealPath().relativize(fieldDirectory.toRealPath());
        addObservation(new RecordedObservation.Start(RecordedObservation.FORMAT, startNs, relativePath.toString()));
    }

    public void addObservation(RecordedObservation observation) {
        try {
            writer.write(JsonFiles.MAPPER.writeValueAsString(observation) + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        writer.close();
    }
}
