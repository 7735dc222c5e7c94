package io.interlock.dnp3.pointlist;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.dnp3.application.RelayControl;
import io.interlock.generator.GridGenerator;
import io.interlock.protocol.pointlist.PointListValidator;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Dnp3PointListTest {
    private static final String HEADER =
            "station,point,type,outstation_address,address,open_address,kv_per_unit,command_address,open_command_address,synchronize_address,command_type\n";

    @Test
    void generatedListIsValidAndSurvivesFormatting() {
        ModelDefinition model = GridGenerator.generate(3, 1);
        Dnp3PointList generated = Dnp3PointList.generate(model);
        assertThat(generated.stations()).isNotEmpty();
        assertThat(Dnp3PointListCsv.parseTable(generated.formatTable())).isEqualTo(generated);
        assertThat(PointListValidator.validatePointList(generated.stations(), model))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "trip_close,,0x41,0,0x81",
        "Trip/Close,7,0x41,7,0x81",
        "latch,,3,0,4",
        "latch_inverted,,4,0,3",
        "pulse_on_off,,1,0,2",
        "pulse,7,1,7,1",
        "latch_on,7,3,7,3",
        "close_pulse,7,0x41,7,0x41"
    })
    void mapsEachCommandTypeToControlsAndBack(
            String type, String openCell, int closeCode, int openIndex, int openCode) {
        Dnp3Point point = parseRows("A,Q0,double,10,0,,,0," + Objects.toString(openCell, "") + ",9," + type)
                .getFirst();

        assertThat(List.of(
                        point.createControl(true, false, 500),
                        point.createControl(false, false, 500),
                        point.createControl(true, true, 500)))
                .extracting(RelayControl::index, RelayControl::controlCode)
                .containsExactly(tuple(0L, closeCode), tuple((long) openIndex, openCode), tuple(9L, closeCode));
        assertThat(point.findAction(0, closeCode)).isEqualTo(Action.CLOSE);
        assertThat(point.findAction(9, closeCode)).isEqualTo(Action.CLOSE);
        assertThat(point.findAction(openIndex, openCode)).isEqualTo(Action.OPEN);
        assertThat(point.findAction(9, openCode)).isNotEqualTo(Action.OPEN);
        assertThat(point.findAction(1, closeCode)).isNull();
        assertThat(point.findAction(0, 0x7F)).isNull();
    }

    @Test
    void numbersEachKindOfInputAndOutputSeparately() {
        assertThat(
                        parseRows(
                                "A,Q0,DBI,10,0,,,0,,,\nA,Q1,Binary Input,10,0,,,1,,,\nA,VT,analog,10,0,,0.1,,,,\nA,Q2,double,11,0,,,0,,,\nA,tap,pass_through,10,,,,0,,,"))
                .hasSize(5);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "A,Q1,double,10,0,,,,,,|double-bit input 0 of outstation address 10 is already used on line 2",
                "A,Q1,double,10,1,,,4,0,,|binary output 0 of outstation address 10 is already used on line 2",
                "A,tap,pass_through,10,,,,0,,,relay|binary output 0 of outstation address 10 is already used on line 2",
                "A,Q0,double,10,1,,,,,,|point 'Q0' of station 'A' is already used",
                "A,Q1,double,10,1,,,4,,,pulse|needs an open_command_address",
                "A,Q1,double,10,1,,,,4,,|is empty",
                "A,Q1,double,65535,1,,,,,,|from 0 to 65519",
                "A,Q1,double,10,65536,,,,,,|from 0 to 65535",
                "A,Q1,double,10,-1,,,,,,|from 0 to 65535",
                "A,Q1,single_pair,10,1,1,,,,,|binary input 1 of outstation address 10 is already used on line 3",
                "A,VT,analog,10,1,,1,4,,,|an empty cell for type analog",
                "A,Q1,double,10,1,,,4,,,relay|one of [trip_close,",
                "A,Q1,counter,10,1,,,,,,|one of [double,"
            })
    void rejectsInvalidRow(String row, String message) {
        assertThatThrownBy(() -> parseRows("A,Q0,double,10,0,,,0,,,\n" + row))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith("line 3: ")
                .hasMessageContaining(message);
    }

    @Test
    void rejectsRelayedOutputBesideSwitchWithoutCommand() {
        assertThatThrownBy(() -> parseRows("A,Q0,double,10,0,,,,,,\nA,tap,pass_through,10,,,,3,,,relay"))
                .hasMessageContaining("may operate that switch unchecked");
    }

    private static List<Dnp3Point> parseRows(String rows) {
        return Dnp3PointListCsv.parseTable((HEADER + rows).getBytes(UTF_8)).getStation("A");
    }
}
