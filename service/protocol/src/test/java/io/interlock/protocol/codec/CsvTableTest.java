package io.interlock.protocol.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTableTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "device_id,action\nQ1,OPEN",
                "\uFEFFDevice ID;Action\r\n;\r\nQ1;OPEN\r\n\r\n",
                "\"Plan, week 3\";;\n\nACTION;DEVICE-ID;\nOPEN;\"Q1\";\n",
                "sep=\t\ndeviceId\taction\tnote\n Q1\u00A0\tOPEN\n"
            })
    void readsSpreadsheetVariants(String text) {
        assertThat(parseTable(text).rows())
                .map(row -> row.get("deviceId") + " " + row.get("action"))
                .containsExactly("Q1 OPEN");
    }

    @Test
    void namesTheCauseOfAnAmbiguousTable() {
        assertThatThrownBy(() -> parseTable("device,action\nQ1,OPEN"))
                .hasMessageContaining("no header row with the columns [deviceId, action]");
        assertThatThrownBy(() -> parseTable("deviceId,action,Action\n")).hasMessageContaining("\"action\" twice");
        assertThatThrownBy(() -> parseTable("deviceId,action\nQ1,5,OPEN\n"))
                .hasMessageStartingWith("line 2: the row has 3 cells");
        assertThatThrownBy(() -> parseTable("deviceId,action\n\"Q1,OPEN\n")).hasMessageStartingWith("invalid CSV");
    }

    @Test
    void rejectsRepeatedColumnOnlyIfItIsRead() {
        CsvTable.Row row = parseTable("Limit +,deviceId,Limit -,action\n1,Q1,2,OPEN")
                .rows()
                .getFirst();
        assertThat(row.get("action")).isEqualTo("OPEN");
        assertThatThrownBy(() -> row.get("limit")).hasMessageContaining("\"limit\" twice");
    }

    private static CsvTable parseTable(String text) {
        return CsvTable.parse(
                text.getBytes(UTF_8), new CsvColumns(List.of("deviceId", "action"), List.of(), List.of()));
    }

    @Test
    void listsTheIgnoredColumns() {
        assertThat(parseTable("Bay,deviceId,,# remark,action").ignoredColumns()).containsExactly("Bay");
    }
}
