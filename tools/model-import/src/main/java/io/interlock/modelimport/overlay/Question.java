package io.interlock.modelimport.overlay;

import java.util.List;

/** A row of a starter overlay, whose value an engineer fills in. Either {@code id} or {@code className} is empty. */
public record Question(Setting setting, String id, String className, String note) {
    /** A starter overlay has at most this many rows, unless all are requested. */
    private static final int MAX_UNGROUPED_COUNT = 50;

    /** Returns only the questions about classes, which cover all elements, if {@code questions} are too many to read. */
    public static List<Question> groupQuestions(List<Question> questions) {
        return questions.size() <= MAX_UNGROUPED_COUNT
                ? questions
                : questions.stream().filter(question -> question.id.isEmpty()).toList();
    }
}
