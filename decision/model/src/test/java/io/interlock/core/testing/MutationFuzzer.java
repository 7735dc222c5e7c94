package io.interlock.core.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.InvalidInputException;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Feeds a decoder seeded mutations of a valid input. */
public final class MutationFuzzer {
    private static final int ITERATION_COUNT = Integer.getInteger("fuzz.iterations", 10_000);

    private MutationFuzzer() {}

    /** Fails if {@code decoder} throws anything but {@link InvalidInputException}, or rejects no mutation. */
    public static void fuzzDecoder(byte[] validInput, Consumer<byte[]> decoder) {
        decoder.accept(validInput);
        SplittableRandom random = new SplittableRandom(1);
        int rejectedCount = 0;
        for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
            byte[] input = Arrays.copyOf(
                    validInput, random.nextInt(8) == 0 ? 1 + random.nextInt(validInput.length) : validInput.length);
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                input[random.nextInt(input.length)] =
                        random.nextBoolean() ? (byte) random.nextInt() : input[random.nextInt(input.length)];
            }
            try {
                decoder.accept(input);
            } catch (InvalidInputException e) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isPositive();
    }
}
