package io.interlock.core.prover.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.model.SectionSet;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SectionSetTest {
    @Property(seed = "1")
    void decodesToTheSortedDistinctSections(@ForAll List<@IntRange(max = 100) Integer> sections) {
        int[] indices = sections.stream().mapToInt(Integer::intValue).toArray();
        assertThat(SectionSet.of(indices).toArray())
                .isEqualTo(IntStream.of(indices).sorted().distinct().toArray());
    }

    @Test
    void storesARangeAsOneRun() {
        assertThat(SectionSet.of(IntStream.range(5, 20_005).toArray()).runs()).containsExactly(5, 20_000);
    }
}
