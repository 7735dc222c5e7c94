package io.interlock.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** TCP traffic for tshark's dissectors. Outside CI, a test is skipped where tshark is not installed. */
public record PacketCapture(Path directory) {
    /** Each of {@code lines} is one segment, as "I 0000 05 64" or "O 0000 05 64". */
    public static PacketCapture writeCapture(Path directory, int port, List<String> lines)
            throws IOException, InterruptedException {
        Files.write(directory.resolve("frames.txt"), lines);
        PacketCapture capture = new PacketCapture(directory);
        capture.runProgram(List.of("text2pcap", "-D", "-T", port + ",40000", "frames.txt", "frames.pcap"));
        return capture;
    }

    public List<String> runTshark(String... options) throws IOException, InterruptedException {
        return runProgram(Stream.concat(Stream.of("tshark", "-n", "-r", "frames.pcap"), Stream.of(options))
                .toList());
    }

    private List<String> runProgram(List<String> command) throws IOException, InterruptedException {
        Process process;
        try {
            process = new ProcessBuilder(command)
                    .directory(directory.toFile())
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
        } catch (IOException exception) {
            assumeTrue(Boolean.parseBoolean(System.getenv("CI")), command.getFirst() + " is not installed");
            throw exception;
        }
        List<String> lines = process.inputReader(UTF_8).lines().toList();
        assertThat(process.waitFor()).as("exit code of " + command.getFirst()).isZero();
        return lines;
    }
}
