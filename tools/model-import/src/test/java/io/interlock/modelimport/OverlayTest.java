package io.interlock.modelimport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.ModelDefinition.VoltageSensor;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import io.interlock.modelimport.assembly.ImportWarning;
import io.interlock.modelimport.overlay.OverlayFiles;
import io.interlock.modelimport.overlay.Question;
import io.interlock.modelimport.overlay.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Applies overlays to the network of {@link IidmImportTest}. */
class OverlayTest extends ImportTestBase {
    private final String xml = readTappedLine();

    @Test
    void prefersRowForIdToRowForClass() {
        var definition = importWithOverlay(
                        xml,
                        "external_network,EXPORT,,south",
                        "External Network,,Boundary source,north",
                        "synchro_check,,source_breaker,yes")
                .model()
                .getDefinition();
        assertThat(definition.sources())
                .extracting(Source::id, Source::externalNetwork)
                .contains(tuple("EXPORT", "south"), tuple("OUTSIDE#0#boundary", "north"), tuple("G", null));
        assertThat(definition.switches())
                .filteredOn(Switch::synchroCheck)
                .extracting(Switch::id)
                .containsExactly("A Q0/1");
    }

    @Test
    void keepsAndRemovesFictitiousSwitches() {
        var result = importWithOverlay(
                xml, "keep,,fictitious_breaker,yes", "kind,A.wire,,disconnector", "remove,,open_link,yes");
        assertThat(result.model().getDefinition().switches())
                .extracting(Switch::id)
                .doesNotContain("A.open", "TAP.F");
        assertThat(getSwitch(result, "A.wire"))
                .isEqualTo(new Switch(
                        "A.wire", null, "A", SwitchKind.DISCONNECTOR, "A.BB", "A132#4", Position.CLOSED, false));
    }

    @Test
    void addsDevicesAtTerminalsThatSurviveRenumbering() {
        String renumberedXml = xml.replace("node=\"1\"", "node=\"7\"");
        var result = importWithOverlay(
                renumberedXml,
                "add_earthing_switch,D,,yes",
                "add_sensor,,line,yes",
                "add_sensor,TIE,,yes,B,VT",
                "phase_to_earth,VT,,yes");
        assertThat(getSwitch(result, "D#earth1"))
                .isEqualTo(new Switch(
                        "D#earth1", null, "B", SwitchKind.EARTHING_SWITCH, "B132#7", null, Position.OPEN, false));
        assertThat(result.model().getDefinition().voltageSensors())
                .containsExactly(
                        new VoltageSensor("L1#voltage1", null, "A132#1"),
                        new VoltageSensor("VT", null, "B132#2", true));
    }

    @Test
    void reportsRowsWithoutEffect() {
        var result = importWithOverlay(
                xml,
                "kind,gone,,breaker",
                "synchro_check,A.open,,yes",
                "keep,,no_such_class,yes",
                "add_sensor,L1,,yes,C",
                "customer,D,,no");
        assertThat(getWarnedIds(result, ImportWarning.OVERLAY_ROW_UNMATCHED))
                .extracting(label -> label.substring(0, label.indexOf(" (")))
                .containsExactlyInAnyOrder("overlay line 2", "overlay line 3", "overlay line 4", "overlay line 5");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            color,D,,red                    | line 2: setting is "color"
            kind,A.open,,fuse               | line 2: value is "fuse"
            keep,A.wire,,maybe              | expected yes, no
            keep,A.wire,closed_link,yes     | either "id" or "class"
            keep,A.wire,,yes,1              | "terminal" must be empty
            kind,A Q0/1,,earthing_switch,1  | "terminal" must be empty for kind
            external_network,G,,No          | expected the name of a network
            customer,D,,yes;customer,D,,no  | contradicts line 2
            external_network,G,,NULL        | expected the name of a network
            add_sensor,TIE,,yes,B,VT;add_sensor,TIE,,no,B | contradicts line 2
            add_sensor,TIE,,no,2;add_sensor,TIE,,yes,B    | contradicts line 2
            add_sensor,TIE,,yes;add_sensor,TIE,,no,B      | contradicts line 2
            remove,A Q0/1,,yes              | closed in this export
            add_sensor,T,,yes,B,VT          | new_id needs one terminal
            add_sensor,D,,yes,,A.Q8         | duplicate id
            kind,A Q0/1,,earthing_switch    | earth side is unknown
            """)
    void rejectsInvalidRows(String rows, String expectedMessage) {
        assertThatThrownBy(() -> importWithOverlay(xml, rows.split(";", -1)))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void writesQuestionsWhoseAnswersAreAppliedAndNeverOverwritten() throws IOException {
        Path input = writeFile("input.xml", encodeText(xml.replace("A Q0/1", "=E01-Q0")));
        Path file = directory.resolve("questions.csv");
        List<Question> questions = importPath(input).questions();
        assertThat(questions)
                .extracting(Question::setting, Question::id)
                .contains(
                        tuple(Setting.SYNCHRO_CHECK, "=E01-Q0"),
                        tuple(Setting.EXTERNAL_NETWORK, "EXPORT"),
                        tuple(Setting.KEEP, "A.wire"),
                        tuple(Setting.ADD_SENSOR, ""));
        assertThat(OverlayFiles.writeQuestions(file, questions)).isTrue();

        Files.writeString(file, Files.readString(file).replace("\"'=E01-Q0\",\"\",\"\"", "'=E01-Q0,,yes"));
        assertThat(OverlayFiles.writeQuestions(file, questions)).isFalse();
        var result = ModelImporter.importModel(
                input, new ImportOptions(false, false, OverlayFiles.readRows(file)), line -> {});
        assertThat(getSwitch(result, "=E01-Q0").synchroCheck()).isTrue();
        assertThat(result.questions()).extracting(Question::setting).doesNotContain(Setting.SYNCHRO_CHECK);
    }

    @Test
    void groupsManyQuestionsByClass() throws IOException {
        List<Question> questions = new ArrayList<>(
                importPath(writeFile("input.xml", encodeText(xml))).questions());
        assertThat(Question.groupQuestions(questions)).isEqualTo(questions);

        IntStream.range(0, 50).forEach(index -> questions.add(new Question(Setting.KEEP, "wire" + index, "", "")));

        assertThat(Question.groupQuestions(questions))
                .allMatch(question -> question.id().isEmpty())
                .extracting(Question::setting)
                .containsAll(questions.stream().map(Question::setting).toList());
    }

    @Test
    void rejectsAClassRowWithAnInvalidTerminal() {
        assertThatThrownBy(() -> importWithOverlay(xml, "add_sensor,,line,yes,#N/A"))
                .hasMessageContaining("terminal is '#N/A'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2.0", "2.00", "2E+00", "2.00E+00", "\"2,00E+00\""})
    void readsATerminalNumberInTheFormatsOfSpreadsheets(String cell) {
        var result = importWithOverlay(xml, "add_sensor,TIE,,yes," + cell);
        assertThat(result.model().getDefinition().voltageSensors())
                .extracting(VoltageSensor::id)
                .containsExactly("TIE#voltage2");
    }

    @Test
    void addsOneDeviceForEquivalentRows() {
        var result = importWithOverlay(xml, "add_sensor,TIE,,yes,2", "add_sensor,TIE,,yes,B");
        assertThat(result.model().getDefinition().voltageSensors())
                .extracting(VoltageSensor::id)
                .containsExactly("TIE#voltage2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"termnal", "Terminal no", "new_ids", "ids", "clas"})
    void rejectsAColumnThatResemblesAKnownOne(String column) {
        Path file = writeFile("overlay.csv", encodeText("setting,value," + column + "\nadd_sensor,,B"));

        assertThatThrownBy(() -> OverlayFiles.readRows(file)).hasMessageContaining('"' + column + '"');
    }
}
