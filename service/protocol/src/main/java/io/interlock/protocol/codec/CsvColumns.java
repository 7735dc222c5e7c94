package io.interlock.protocol.codec;

import static io.interlock.protocol.codec.CsvTable.normalizeName;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The columns that the reader of a table knows. Others are ignored, unless they resemble a known one: the cells of a
 * misspelled optional column would otherwise take their defaults.
 *
 * @param notes optional columns of free text, which only a typing error resembles
 */
public record CsvColumns(List<String> required, List<String> optional, List<String> notes) {
    private static final String COMMENT_PREFIX = "#";
    private static final int MIN_WORD_LENGTH = 4;
    private static final int MIN_LENGTH_FOR_TWO_EDITS = 10;

    /** Returns the cells of {@code header} that name no known column, and are no comment. */
    List<String> listUnknownColumns(List<String> header) {
        List<String> knownNames = streamNames().map(CsvTable::normalizeName).toList();
        return header.stream()
                .filter(column -> !column.startsWith(COMMENT_PREFIX)
                        && !normalizeName(column).isEmpty()
                        && !knownNames.contains(normalizeName(column)))
                .toList();
    }

    /** Describes the first unknown column of {@code header} that resembles a known one. */
    Optional<String> findMisspelling(List<String> header) {
        List<String> presentNames = header.stream().map(CsvTable::normalizeName).toList();
        return listUnknownColumns(header).stream()
                .flatMap(column -> streamNames()
                        .filter(known -> isSimilar(normalizeName(column), known, presentNames))
                        .map(known ->
                                "the column \"%s\" is unknown; rename it to \"%s\", or start its name with %s to ignore it"
                                        .formatted(column, known, COMMENT_PREFIX)))
                .findFirst();
    }

    private Stream<String> streamNames() {
        return Stream.of(required, optional, notes).flatMap(List::stream);
    }

    private boolean isSimilar(String name, String knownColumn, List<String> presentNames) {
        String knownName = normalizeName(knownColumn);
        boolean isTypingError =
                isWithinEditDistance(name, knownName, knownName.length() < MIN_LENGTH_FOR_TWO_EDITS ? 1 : 2);
        if (presentNames.contains(knownName)) {
            return isTypingError && knownName.length() >= MIN_WORD_LENGTH;
        }
        return isTypingError
                || (!notes.contains(knownColumn)
                        && knownName.length() >= MIN_WORD_LENGTH
                        && (isAbbreviation(name, knownName)
                                || Stream.of(knownColumn.split("_", -1)).allMatch(name::contains)));
    }

    /** An edit inserts, deletes or replaces a character, or exchanges two adjacent ones. */
    private static boolean isWithinEditDistance(String first, String second, int maxEditCount) {
        if (Math.abs(first.length() - second.length()) > maxEditCount) {
            return false;
        }
        int index = Arrays.mismatch(first.toCharArray(), second.toCharArray());
        if (index < 0 || index == Math.min(first.length(), second.length())) {
            return true;
        }
        String firstSuffix = first.substring(index + 1);
        String secondSuffix = second.substring(index + 1);
        boolean isTransposition =
                firstSuffix.indexOf(second.charAt(index)) == 0 && secondSuffix.indexOf(first.charAt(index)) == 0;
        return isWithinEditDistance(firstSuffix, secondSuffix, maxEditCount - 1)
                || isWithinEditDistance(first.substring(index), secondSuffix, maxEditCount - 1)
                || isWithinEditDistance(firstSuffix, second.substring(index), maxEditCount - 1)
                || (isTransposition
                        && isWithinEditDistance(firstSuffix.substring(1), secondSuffix.substring(1), maxEditCount - 1));
    }

    /** An abbreviation keeps, in order, half of the characters, or 40% including the first. */
    private static boolean isAbbreviation(String name, String knownName) {
        int minPercent = name.charAt(0) == knownName.charAt(0) ? 40 : 50;
        int matchCount = 0;
        for (int index = 0; index < knownName.length() && matchCount < name.length(); index++) {
            matchCount += knownName.charAt(index) == name.charAt(matchCount) ? 1 : 0;
        }
        return matchCount == name.length()
                && matchCount >= MIN_WORD_LENGTH
                && 100 * matchCount >= minPercent * knownName.length();
    }
}
