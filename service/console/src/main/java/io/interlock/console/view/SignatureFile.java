package io.interlock.console.view;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells which blocks of texts may contain a word or have a name. Each block has a Bloom filter of its names, and of its
 * substrings of up to four characters. The filters are stored by bit, so a query intersects one row for each of its
 * substrings (a bit-sliced signature file). It gives false positives, but never misses a block. Immutable.
 */
final class SignatureFile {
    private static final int ROW_INDEX_BITS = 12;
    private static final int MAX_GRAM_LENGTH = 4;
    private static final int HASHES_PER_NAME = 3;

    /** Spreads successive values over the high bits. */
    private static final int GOLDEN_RATIO_MULTIPLIER = 0x9E3779B9;

    private final List<BitSet> blocksByHash;
    private final int blockCount;

    /** The signature of one block, or of a query. */
    static final class Signature {
        private final BitSet hashes = new BitSet(1 << ROW_INDEX_BITS);

        /** Adds the substrings of {@code text} that have no space. */
        Signature addText(String text) {
            for (int start = 0; start < text.length(); start++) {
                int hash = 0;
                int end = Math.min(start + MAX_GRAM_LENGTH, text.length());
                for (int index = start; index < end && text.charAt(index) != ' '; index++) {
                    hash = addHash(hash, text.charAt(index));
                }
            }
            return this;
        }

        /** Names that are {@link String#equalsIgnoreCase} have the same bits. */
        Signature addName(String name) {
            int hash = name.codePoints()
                    .reduce(0, (sum, code) -> 31 * sum + Character.toLowerCase(Character.toUpperCase(code)));
            for (int count = 0; count < HASHES_PER_NAME; count++) {
                hash = addHash(hash, count);
            }
            return this;
        }

        private int addHash(int previousHash, int value) {
            int hash = (Integer.rotateLeft(previousHash, 13) + value + 1) * GOLDEN_RATIO_MULTIPLIER;
            hashes.set(hash >>> (Integer.SIZE - ROW_INDEX_BITS));
            return hash;
        }
    }

    /** Each block is the index of its signature. */
    SignatureFile(List<Signature> signatures) {
        blockCount = signatures.size();
        blocksByHash = Stream.generate(() -> new BitSet(blockCount))
                .limit(1 << ROW_INDEX_BITS)
                .toList();
        IntStream.range(0, blockCount)
                .forEach(block -> signatures.get(block).hashes.stream()
                        .forEach(hash -> blocksByHash.get(hash).set(block)));
    }

    /** Returns the blocks whose signature includes {@code query}. */
    BitSet findBlocks(Signature query) {
        BitSet blocks = new BitSet(blockCount);
        blocks.set(0, blockCount);
        query.hashes.stream().forEach(hash -> blocks.and(blocksByHash.get(hash)));
        return blocks;
    }
}
