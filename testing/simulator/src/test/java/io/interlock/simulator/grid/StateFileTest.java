package io.interlock.simulator.grid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.InvalidInputException;
import io.interlock.core.testing.MutationFuzzer;
import java.io.IOException;
import java.nio.IntBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateFileTest {
    @TempDir
    Path directory;

    @Test
    void keepsValuesByIdAcrossRandomModelChanges() {
        SplittableRandom random = new SplittableRandom(1);
        Map<String, Integer> expected = Map.of();
        for (int round = 0; round < 30; round++) {
            List<String> ids = random.ints(random.nextInt(20), 0, 20)
                    .distinct()
                    .mapToObj(number -> "é/" + number)
                    .toList();
            IntBuffer values = StateFile.mapValues(directory.resolve("state"), ids);
            Map<String, Integer> written = new HashMap<>();
            for (int index = 0; index < ids.size(); index++) {
                assertThat(values.get(index)).isEqualTo(expected.getOrDefault(ids.get(index), 0));
                values.put(index, random.nextInt());
                written.put(ids.get(index), values.get(index));
            }
            expected = written;
        }
    }

    @Test
    void rejectsOtherContentAndLeavesItUnchanged() throws IOException {
        Path file = Files.writeString(directory.resolve("state"), "not a state file");
        assertThatThrownBy(() -> StateFile.mapValues(file, List.of("Q")))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(file.toString());
        assertThat(file).hasContent("not a state file");
    }

    @Test
    void survivesMutations() throws IOException {
        Path file = directory.resolve("state");
        StateFile.mapValues(file, List.of("Q0", "Q1", "V"));
        MutationFuzzer.fuzzDecoder(Files.readAllBytes(file), StateFile::parseValues);
    }
}
