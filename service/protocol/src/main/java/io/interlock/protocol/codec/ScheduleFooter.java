package io.interlock.protocol.codec;

import java.util.List;
import java.util.regex.Pattern;

/**
 * Recognizes the totals, signatures and page numbers below a schedule. A row is a footer only by its label, never because it
 * is an invalid step: a mistyped last step must be rejected.
 */
final class ScheduleFooter {
    private static final Pattern LABEL = Pattern.compile("""
            [-=*_\\#\\s]*+ (
              ((grand\\s)?totals?|sum|count|number\\sof)? \\s? (steps|rows|operations)? (?<=\\p{L}) [:=\\s]*+ \\d*+ (\\s(steps|rows|operations))?
              | \\d++ \\s (step|row|operation)s?
              | end (\\sof\\s[\\p{L}\\s]++)?
              | page \\s \\d++ (\\s?(of|/)\\s?\\d++)?
              | (prepared|written|created|checked|reviewed|approved|authori[sz]ed|issued|signed|printed|generated|exported)
                ((\\s(by|on|at|from|\\d++)\\b|:) .*+)?
              | (author|signature|date|revision|version|source) \\s? (: .*+)?
              | (?<=[-=*_]{3})
            ) [-=*_.\\s]*+
            """, Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);
    private static final Pattern ACTION_WORD =
            Pattern.compile("\\b(open|opened|close|closed)\\b", Pattern.CASE_INSENSITIVE);

    private ScheduleFooter() {}

    static List<CsvTable.Row> removeFooter(List<CsvTable.Row> rows) {
        return rows.reversed().stream()
                .dropWhile(ScheduleFooter::isFooterRow)
                .toList()
                .reversed();
    }

    private static boolean isFooterRow(CsvTable.Row row) {
        String label = row.cells().stream()
                .filter(cell -> !cell.chars().allMatch(Character::isDigit))
                .findFirst()
                .orElse("");
        boolean hasOtherCommand = !row.get("device").isEmpty()
                && !row.get("device").equals(label)
                && !row.get("action").isEmpty()
                && !row.get("action").equals(label);
        return LABEL.matcher(label).matches()
                && !hasOtherCommand
                && row.cells().stream().noneMatch(ACTION_WORD.asPredicate());
    }
}
