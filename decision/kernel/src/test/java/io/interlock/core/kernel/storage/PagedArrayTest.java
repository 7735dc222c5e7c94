package io.interlock.core.kernel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each paged type with a flat array, over random writes, copies and moves among several instances. */
class PagedArrayTest {
    private static final int STEP_COUNT = 2_000;
    private static final int INSTANCE_COUNT = 6;

    /** One instance of each type. All hold the values of {@code expected}, in which 0 stands for absence. */
    private record Instance(
            byte[] expected, PagedByteArray bytes, PagedLongArray longs, PagedIntSet set, PagedListMap<Byte> lists) {
        Instance(int length) {
            this(
                    new byte[length],
                    new PagedByteArray(length),
                    new PagedLongArray(length),
                    new PagedIntSet(length),
                    new PagedListMap<>(length));
        }

        Instance copy() {
            return new Instance(expected.clone(), bytes.copy(), longs.copy(), set.copy(), lists.copy());
        }

        void setValue(int index, byte value) {
            expected[index] = value;
            bytes.set(index, value);
            longs.set(index, (long) value << 40);
            set.set(index, value != 0);
            lists.put(index, value == 0 ? List.of() : List.of(value));
        }

        void moveTo(Instance target) {
            System.arraycopy(target.expected, 0, expected, 0, expected.length);
            bytes.moveTo(target.bytes);
            longs.moveTo(target.longs);
            set.moveTo(target.set);
            lists.moveTo(target.lists);
        }

        void assertValues() {
            int[] keys = listDifferences(new byte[expected.length]);
            long[] expectedLongs = new long[expected.length];
            Arrays.setAll(expectedLongs, index -> (long) expected[index] << 40);
            assertThat(Arrays.mismatch(bytes.toArray(), expected)).isEqualTo(-1);
            assertThat(Arrays.mismatch(longs.toArray(), expectedLongs)).isEqualTo(-1);
            assertThat(set.listElements().toIntArray()).isEqualTo(keys);
            assertThat(set.size()).isEqualTo(keys.length);
            assertThat(lists.listKeys().toIntArray()).isEqualTo(keys);
            assertThat(Arrays.stream(keys).allMatch(key -> lists.get(key).equals(List.of(expected[key]))))
                    .isTrue();
        }

        int[] listDifferences(byte[] other) {
            return IntStream.range(0, expected.length)
                    .filter(index -> expected[index] != other[index])
                    .toArray();
        }
    }

    /** The lengths end within a page, at the end of a directory of bytes, and just behind it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100, 16_384, 16_385})
    void keepsCopiesIndependentAndFindsEachDifference(int length) {
        SplittableRandom random = new SplittableRandom(length);
        List<Instance> instances = new ArrayList<>();
        IntStream.range(0, INSTANCE_COUNT).forEach(index -> instances.add(new Instance(length)));
        for (int step = 0; step < STEP_COUNT; step++) {
            Instance one = instances.get(random.nextInt(INSTANCE_COUNT));
            Instance other = instances.get(random.nextInt(INSTANCE_COUNT));
            switch (random.nextInt(8)) {
                case 0 -> instances.set(random.nextInt(INSTANCE_COUNT), one.copy());
                case 1 -> one.moveTo(other);
                default -> one.setValue(selectIndex(random, length), (byte) random.nextInt(-1, 2));
            }
            other.assertValues();
            assertDifferences(one, other);
        }
    }

    @Test
    void keepsAPublishedCopyUnchangedWhileOtherThreadsDeriveFromIt() {
        SplittableRandom random = new SplittableRandom(1);
        Instance writer = new Instance(20_000);
        List<CompletableFuture<Void>> readers = new ArrayList<>();
        for (int step = 0; step < 300; step++) {
            writer.setValue(selectIndex(random, 20_000), (byte) step);
            Instance published = writer.copy();
            for (int index : List.of(selectIndex(random, 20_000), selectIndex(random, 20_000))) {
                readers.add(CompletableFuture.runAsync(() -> {
                    Instance modified = published.copy();
                    modified.setValue(index, (byte) 7);
                    modified.assertValues();
                    published.copy().assertValues();
                }));
            }
        }
        readers.forEach(CompletableFuture::join);
        writer.assertValues();
    }

    @Test
    void treatsAKeyOutsideTheCapacityAsAbsent() {
        Instance instance = new Instance(10);
        instance.setValue(0, (byte) 1);

        assertThat(List.of(-1, -64, 10, 1 << 20))
                .noneMatch(instance.set::contains)
                .allMatch(key -> instance.lists.get(key).isEmpty());
    }

    /** Prefers a few indices at both ends, so that writes meet in the same pages. */
    private static int selectIndex(SplittableRandom random, int length) {
        int distance = random.nextInt(Math.min(length, random.nextBoolean() ? 4 : length));
        return random.nextBoolean() ? distance : length - 1 - distance;
    }

    private static void assertDifferences(Instance one, Instance other) {
        int[] expected = one.listDifferences(other.expected);
        IntList byteIndices = new IntArrayList();
        IntList longIndices = new IntArrayList();
        BitSet listKeys = new BitSet();
        one.bytes.forEachDifference(other.bytes, byteIndices::add);
        one.longs.forEachDifference(other.longs, longIndices::add);
        one.lists.forEachDifference(other.lists, listKeys::set);
        assertThat(byteIndices.toIntArray()).isEqualTo(expected);
        assertThat(longIndices.toIntArray()).isEqualTo(expected);
        assertThat(Arrays.stream(expected).allMatch(listKeys::get)).isTrue();
    }
}
