package io.interlock.iec104.pointlist;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelBuilder;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.testing.MutationFuzzer;
import io.interlock.generator.GridGenerator;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.iec104.pointlist.PointList.StationAddresses;
import io.interlock.protocol.pointlist.PointListValidator;
import io.interlock.protocol.pointlist.PointListValidator.Finding;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PointListTest {
    private static final String POWER_HEADER = "station,point,type,common_address,address,kv_per_unit,mw_per_unit\n";
    private static final String TABLE = """
            station,point,type,common_address,address,kv_per_unit,command_address,synchronize_address
            A,Q0,double,5,1,,101,
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
-0.001 | -0.001
"'-1,5" | -1.5
\u22121E-3 | -0.001
+1.2500 | 1.25
            "1,250.5" | 1250.5
            "-1.250,5" | -1250.5
            1 250 | 1250
""")
    void readsTheSignedScaleOfPower(String cell, double expected) {
        PointList pointList = parseText(POWER_HEADER + "A,load:D,scaled,5,2,," + cell);

        assertThat(pointList.getStation("A").points().getFirst().mwPerUnit()).isEqualTo(expected);
        assertThat(PointListCsv.parseTable(PointListCsv.formatTable(pointList))).isEqualTo(pointList);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
A,load:D,float,5,2,,0 | a number other than 0
A,load:D,float,5,2,,-1.000 | an unambiguous number
A,load:D,float,5,2,, | the MW that a value of 1 stands for
A,load:D,float,5,2,1,1 | because the row has mw_per_unit
A,load:D,double,5,2,,1 | an empty cell for type double
""")
    void rejectsAnUnclearPowerRow(String row, String expectedText) {
        assertThatThrownBy(() -> parseText(POWER_HEADER + row)).hasMessageContainingAll("line 2", expectedText);
    }

    @Test
    void validatesOptionalPowerRows() {
        ModelBuilder builder = new ModelBuilder();
        builder.addStation(new ModelDefinition.Station("A", null));
        List.of("a", "b").forEach(node -> builder.addNode(new ModelDefinition.Node(node, null, "A", 33)));
        builder.addSensor(new ModelDefinition.VoltageSensor("V", null, "a"));
        builder.addLine(new ModelDefinition.Branch("L", null, List.of("a", "b"), 1.0, 10.0, null));
        builder.addLoad(new ModelDefinition.Load("D", null, "b"));
        ModelDefinition model = builder.build();
        String sensor = POWER_HEADER + "A,V,float,5,1,1,\n";

        assertThat(PointListValidator.validatePointList(
                        PointListGenerator.generatePointList(model).getPointsByStation(), model))
                .isEmpty();
        assertThat(PointListValidator.validatePointList(parseText(sensor).getPointsByStation(), model))
                .isEmpty();
        assertThat(PointListValidator.validatePointList(
                        parseText(sensor + "A,line:L,float,5,2,,1\nA,load:D,float,5,3,1,")
                                .getPointsByStation(),
                        model))
                .extracting(PointListValidator.Finding::message)
                .satisfiesExactly(
                        message -> assertThat(message).contains("'line:L'", "no power point", "'line:L@a'"),
                        message -> assertThat(message).contains("'load:D'", "needs a measurement type and mw_per_unit"),
                        message -> assertThat(message).contains("no power at 2 terminal(s)"));
    }

    private static PointList parseText(String text) {
        return PointListCsv.parseTable(text.getBytes(UTF_8));
    }

    @Property(seed = "1")
    void readsWhatItWrites(
            @ForAll @StringLength(min = 1, max = 6) @Chars({'a', 'é', '=', '-', '\'', '"', ',', ';', '/'}) String id,
            @ForAll @IntRange(min = 1, max = 500_000) int voltsPerUnit) {
        PointList pointList = new PointList(new LinkedHashMap<>(Map.of(
                id,
                new StationAddresses(
                        id,
                        List.of(
                                PointAddress.createMonitored(id, PointType.SCALED, 1, 1, voltsPerUnit / 1000.0),
                                new PointAddress(
                                        id + "3", PointType.SINGLE_PAIR, 2, 1, 2, 0, CommandType.DOUBLE_INVERTED, 2, 0),
                                new PointAddress(
                                        id + "4",
                                        PointType.PASS_THROUGH,
                                        2,
                                        0,
                                        0,
                                        0,
                                        CommandType.DOUBLE,
                                        3,
                                        0,
                                        new CommandOptions(
                                                null, null, Set.of(CommandKind.DOUBLE, CommandKind.BITSTRING))),
                                new PointAddress(
                                        id + "2",
                                        PointType.SINGLE_INVERTED,
                                        1,
                                        2,
                                        0,
                                        0,
                                        CommandType.SINGLE,
                                        2,
                                        3,
                                        new CommandOptions(false, 0, Set.of())))))));
        byte[] table = PointListCsv.formatTable(pointList);
        assertThat(PointListCsv.parseTable(table)).isEqualTo(pointList);
        assertThat(new String(table, UTF_8)).doesNotContainPattern("\n\"?[=-]");
    }

    @Test
    void readsATableAsASpreadsheetSavesIt() {
        PointList pointList = parseText("""
                \uFEFFAshby signal list;;;;;;\r
                \r
                Address;Common Address;Station;Point;TYPE;kV per unit;Remark\r
                1001,0;5; A ;VT;M_ME_NC_1;0,001;"in volts; checked"\r
                ;;;;;;\r
                10.2.3;6;A;Q0;31;;\r
                """);
        assertThat(pointList.getStation("A").points())
                .containsExactly(
                        PointAddress.createMonitored("VT", PointType.FLOAT, 5, 1001, 0.001),
                        PointAddress.createMonitored("Q0", PointType.DOUBLE, 6, 0x0A0203, 0));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            A,Q0,double,5,2         | point 'Q0' of station 'A' is already used on line 2
            A,Q1,double,5,1         | address 1 of station 'A' is already used on line 2
            A,Q1,double,5,2,,101    | command address 101 of station 'A' is already used
            A,Q1,double,5,2,,7,7    | command address 7 of station 'A' is already used
            A,Q1,double,5,10.2      | three octets such as 10.2.3
            A,Q1,double,5,1.256.3   | three octets such as 10.2.3
            A,Q1,double,5,1.000.200 | without separators
            A,Q1,single_pair,5,2    | column "open_address" is empty
            A,T,pass_through,5,2,,7 | an empty cell for type pass_through
            A,T,pass_through,5,,,101| command address 101 of station 'A' is already used
            A,Q1,triple,5,2         | column "type" is "triple"
            A,Q1,double,5,2.000     | column "address" is "2.000"
            A,Q1,double,5,16777216  | from 1 to 16777215
            A,VT,float,5,2          | column "kv_per_unit" is empty
            A,VT,float,5,2,"1,000"  | unambiguous number
            A,VT,float,5,2,0        | a positive number
            A,VT,float,5,2,1,7      | an empty cell for type float
            """)
    void namesTheLineAndCauseOfAnError(String row, String expectedMessage) {
        assertThatThrownBy(() -> parseText(TABLE + row))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith("line 3: ")
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        A,T,pass_through,5,,7,"47, C_DC_NA_1" | row 'T' allows single or double commands, but switch 'Q0' has no command_address
        A,T,pass_through,5,,7,100             | column "command_type" is "100"
        A,Q1,double,5,2,7,,sometimes          | column "direct_execute" is "sometimes"
        A,Q1,double,5,2,7,,TRUE,4             | column "command_qualifier" is "4"
        """)
    void rejectsInvalidCommandOptions(String row, String expectedMessage) {
        String header =
                "station,point,type,common_address,address,command_address,command_type,directExecute,commandQualifier\n";

        assertThatThrownBy(() -> parseText(header + "A,Q0,double,5,1\n" + row)).hasMessageContaining(expectedMessage);
    }

    @Test
    void keepsTheCanonicalLineOfARowWithoutCommandOptions() {
        assertThat(PointListCsv.formatRow("A", PointAddress.createMonitored("Q0", PointType.DOUBLE, 5, 1, 0)))
                .isEqualTo("A,Q0,double,5,1,,,,,\n");
    }

    @Test
    void survivesMutatedInput() {
        MutationFuzzer.fuzzDecoder((TABLE + "A,VT,float,5,2,1.5e-3\n").getBytes(UTF_8), PointListCsv::parseTable);
    }

    @Test
    void findsTheDifferencesFromAModel() {
        ModelDefinition model = GridGenerator.generate(3, 1);
        PointList generated = PointListGenerator.generatePointList(model);
        assertThat(PointListValidator.validatePointList(generated.getPointsByStation(), model))
                .isEmpty();
        String edited = new String(PointListCsv.formatTable(generated), UTF_8)
                        .replace("S1.132.L1.Q9,", "S1.132.L1.Q99,")
                        .replace("S1.132.L1.VT,float", "S1.132.L1.VT,double")
                + "X,Q0,double,1,1\n";
        assertThat(PointListValidator.validatePointList(parseText(edited).getPointsByStation(), model))
                .extracting(Finding::message)
                .containsExactlyInAnyOrder(
                        "point 'S1.132.L1.Q99' of station 'S1' is not a switch or sensor of that station in the model",
                        "point 'S1.132.L1.Q9' of station 'S1' has no row, so it is always unknown",
                        "point 'S1.132.L1.VT' of station 'S1' has type double, but is a sensor in the model",
                        "station 'X' is not in the model, or has no point there");
    }

    @ParameterizedTest
    @CsvSource({
        "comand_type, command_type",
        "Commnad Tpye, command_type",
        "cmd_type, command_type",
        "Type of command, command_type",
        "command_type (IEC), command_type",
        "synchronise_address, synchronize_address",
        "sync addr, synchronize_address",
        "kv/unit, kv_per_unit",
        "direct, direct_execute",
        "qualifier, command_qualifier",
        "adress, address"
    })
    void rejectsAColumnThatResemblesAKnownOne(String column, String knownColumn) {
        String table = "station,point,type,common_address,address,command_address,%s\nA,Q0,double,5,1,101,1";

        assertThatThrownBy(() -> parseText(table.formatted(column)))
                .hasMessageContainingAll("line 1", '"' + column + '"', '"' + knownColumn + '"');
        assertThat(parseText(table.formatted("#" + column)).countPoints()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ip_address", "section", "status", "unit", "name", "comment", "code", "time", "bay", "ioa"})
    void ignoresAnUnrelatedColumn(String column) {
        assertThat(parseText("station,point,type,common_address,address," + column + "\nA,Q0,double,5,1,x")
                        .countPoints())
                .isEqualTo(1);
    }
}
