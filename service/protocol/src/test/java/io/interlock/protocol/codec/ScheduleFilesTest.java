package io.interlock.protocol.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.Schedule;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.model.Action;
import io.interlock.core.testing.MutationFuzzer;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScheduleFilesTest {
    private static final String SPREADSHEET =
            "\uFEFFOutage of L1;;;\r\n\r\nStep;Action;DEVICE;Synchronise\r\n1; Open ;A.Q0;\r\n;;;\r\n2;close;B.Q0;Yes\r\n";
    private static final Schedule EXPECTED = new Schedule(List.of(
            new ScheduleStep("A.Q0", Action.OPEN, false, null), new ScheduleStep("B.Q0", Action.CLOSE, true, null)));

    @Test
    void readsSpreadsheetsSchedulesAndPlans() {
        assertThat(parseText(SPREADSHEET)).isEqualTo(EXPECTED);
        assertThat(parseText(Json.format(EXPECTED))).isEqualTo(EXPECTED);
        assertThat(parseText(Json.format(new Plan(
                        1,
                        true,
                        EXPECTED.steps(),
                        List.of(),
                        null,
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        null,
                        List.of()))))
                .isEqualTo(EXPECTED);
    }

    @Test
    void namesTheLineAndValueOfAnError() {
        assertThatThrownBy(() -> parseText("device,action\nQ0,open\nQ1,shut"))
                .hasMessage("line 3: action is \"shut\", expected OPEN or CLOSE");
        assertThatThrownBy(() -> parseText("device,action,synchronize\nQ0,close,maybe"))
                .hasMessageContaining("\"maybe\"");
        assertThatThrownBy(() -> parseText(Json.format(new Plan(
                        1, false, List.of(), List.of(), "a tag", List.of(), List.of(), List.of(), List.of(), null,
                        List.of()))))
                .hasMessageContaining("a tag");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Total;;2",
                ";;Total: 2 steps",
                ";2;TOTAL",
                "2 rows",
                "--- End of schedule ---",
                "-----",
                "Prepared by;operator1\n\nApproved by: operator2;;2027-01-31\n;;Page 1 of 1"
            })
    void skipsAFooter(String footer) {
        assertThat(parseText(SPREADSHEET + footer)).isEqualTo(EXPECTED);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "3;;C.Q0",
                ";;C.Q0",
                ";opne;C.Q0",
                ";open;",
                ";;TOTAL 3TR.1 DJ",
                ";;End Q9",
                "Then apply the earths",
                "End;opne;C.Q0",
                "Checked: close C.Q0 last",
                "Total;;2\n3;open;C.Q0"
            })
    void rejectsARowThatMayBeAStep(String row) {
        assertThatThrownBy(() -> parseText(SPREADSHEET + row)).hasMessageStartingWith("line 7:");
    }

    @Test
    void namesEveryInvalidRow() {
        assertThatThrownBy(() -> parseText("device,action\nQ0,shut\nQ1,open\n,close"))
                .hasMessageContainingAll("line 2:", "line 4:");
    }

    @Test
    void addsARowWithOnlyANoteToItsNeighbor() {
        assertThat(parseText("device,action,note\n,,Call the crew\nQ0,open,Line 1\nQ1,open\n,,Hand over")
                        .steps())
                .extracting(ScheduleStep::note)
                .containsExactly("Call the crew; Line 1", "Afterwards: Hand over");
    }

    @Test
    void keepsALastStepWhoseDeviceIsAFooterLabel() {
        assertThat(parseText("device,action\nEnd,open").steps()).hasSize(1);
    }

    @Property(seed = "1", tries = 300)
    void keepsQuotedIds(@ForAll @Chars({'a', ',', ';', '"', ' ', '{', 'é', '\n'}) String text, @ForAll Action action) {
        String device = "<" + text + ">";
        assertThat(parseText("device,action\n\"" + device.replace("\"", "\"\"") + "\"," + action)
                        .steps())
                .containsExactly(new ScheduleStep(device, action, false, null));
    }

    @Test
    void rejectsMutatedFilesCleanly() {
        MutationFuzzer.fuzzDecoder(SPREADSHEET.getBytes(UTF_8), ScheduleFiles::parseSchedule);
        MutationFuzzer.fuzzDecoder(Json.write(EXPECTED), ScheduleFiles::parseSchedule);
    }

    private static Schedule parseText(String text) {
        return ScheduleFiles.parseSchedule(text.getBytes(UTF_8));
    }

    @ParameterizedTest
    @ValueSource(strings = {"syncronize", "synchronized", "Synch", "synchro", "Sync check", "ntoe", "coments"})
    void rejectsAColumnThatResemblesAKnownOne(String column) {
        assertThatThrownBy(() -> parseText("device,action," + column + "\nQ0,close,yes"))
                .hasMessageContaining('"' + column + '"');
    }

    @Test
    void ignoresUnrelatedColumns() {
        assertThat(parseText("No,Date,Section,Device,Device name,Action,Command,Description of work\n1,,,Q0,,open,,"))
                .isEqualTo(new Schedule(List.of(new ScheduleStep("Q0", Action.OPEN, false, null))));
    }
}
