package io.interlock.cli.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.cli.Main;
import io.interlock.core.analysis.modelreview.ModelReview;
import io.interlock.protocol.codec.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ModelCommandTest {
    private static final String IIDM = """
            <network xmlns="http://www.powsybl.org/schema/iidm/equipment/1_12" id="n" caseDate="2021-01-01T00:00:00Z"
                     forecastDistance="0" sourceFormat="test" minimumValidationLevel="EQUIPMENT">
              <substation id="A">
                <voltageLevel id="V" nominalV="132" topologyKind="NODE_BREAKER">
                  <nodeBreakerTopology>
                    <switch id="Q0" kind="BREAKER" retained="true" open="false" node1="0" node2="1"/>
                  </nodeBreakerTopology>
                  <load id="D&#155;" loadType="UNDEFINED" node="1"/>
                </voltageLevel>
              </substation>
            </network>
            """;

    @TempDir
    private Path directory;

    private record Execution(int exitCode, String output, String errors) {}

    @Test
    void generatesValidatesAndComparesModels() {
        runCommand("generate", "--stations", "5", "--seed", "1", "--output", getPath("old.json"));
        runCommand("generate", "--stations", "6", "--seed", "1", "--output", getPath("new.json"));

        Execution validation = runCommand("validate", getPath("old.json"), "--strict", "--json");
        assertThat(validation.exitCode()).isZero();
        assertThat(Json.read(validation.output().getBytes(StandardCharsets.UTF_8), ModelReview.class)
                        .stationCount())
                .isEqualTo(5);

        Execution diff = runCommand("diff", getPath("old.json"), getPath("new.json"), "--exit-code");
        assertThat(diff.exitCode()).isEqualTo(1);
        assertThat(diff.output())
                .contains("ADDED station (1)", "POINT_UNKNOWN_UNTIL_REPORTED", "more (--all lists them)");
        assertThat(runCommand("diff", getPath("old.json"), getPath("old.json"), "--exit-code")
                        .exitCode())
                .isZero();
    }

    /** Also verifies that the PowSyBl jars that remain after the exclusions suffice. */
    @Test
    void importsWithProgressReportAndFindings() throws IOException {
        Files.writeString(directory.resolve("in.xiidm"), IIDM);
        Execution execution = runCommand(
                "import", getPath("in.xiidm"), "--output", getPath("out.json"), "--report", getPath("report.json"));
        assertThat(execution.exitCode()).isZero();
        assertThat(execution.errors()).contains("Reading IIDM file");
        assertThat(execution.output()).contains("1  BREAKER -> BREAKER", "NO_EARTHING_SWITCH", "load 'D?'");
        assertThat(directory.resolve("report.json")).content().contains("\"Q0\"");
        assertThat(runCommand("validate", getPath("out.json"), "--strict").exitCode())
                .isEqualTo(1);
    }

    @Test
    void leavesOutputUntouchedWhenImportFails() throws IOException {
        Files.writeString(directory.resolve("in.xiidm"), IIDM.substring(0, IIDM.length() / 2));
        Path outputFile = Files.writeString(directory.resolve("out.json"), "previous");
        Execution execution = runCommand("import", getPath("in.xiidm"), "--output", outputFile.toString());
        assertThat(execution.exitCode()).isEqualTo(2);
        assertThat(execution.errors())
                .contains("in.xiidm, line", "malformed XML")
                .doesNotContain("Exception");
        assertThat(outputFile).hasContent("previous");
    }

    @Test
    void refusesToOverwriteInput() throws IOException {
        Path input = Files.writeString(directory.resolve("in.xiidm"), IIDM);
        assertThat(runCommand("import", input.toString(), "--output", input.toString())
                        .exitCode())
                .isEqualTo(2);
        assertThat(input).hasContent(IIDM);
    }

    private String getPath(String name) {
        return directory.resolve(name).toString();
    }

    private static Execution runCommand(String... arguments) {
        String[] allArguments =
                Stream.concat(Stream.of("model"), Stream.of(arguments)).toArray(String[]::new);
        StringWriter output = new StringWriter();
        StringWriter errors = new StringWriter();
        int exitCode = Main.createCommandLine(allArguments)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(allArguments);
        return new Execution(exitCode, output.toString(), errors.toString());
    }
}
