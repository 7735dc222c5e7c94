package io.interlock.replica.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Acknowledgement;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.replica.archiving.ReceiptKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReceiptPrefetcherTest {
    private final Map<ReceiptKey, Receipt> receiptByKey = new HashMap<>();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final ReceiptPrefetcher prefetcher = new ReceiptPrefetcher(this::findReceipt, tasks::add);
    private int lookupCount;

    @Test
    void repeatsNoLookupThatTheOtherThreadHasDone() {
        List<Submission> submissions = addRequests(10);
        prefetcher.startLookups();
        tasks.remove().run();

        submissions.forEach(
                submission -> assertThat(prefetcher.takeReceipt(submission)).isNull());

        assertThat(lookupCount).isEqualTo(10);
    }

    @Test
    void usesNoOtherThreadForAShortQueue() {
        addRequests(3);
        prefetcher.startLookups();

        assertThat(tasks).isEmpty();
    }

    @Test
    void agreesWithADirectLookupForDuplicatesInRandomInterleavings() {
        SplittableRandom random = new SplittableRandom(1);
        List<Submission> queue = new ArrayList<>();
        for (int step = 0; step < 100_000; step++) {
            int choice = random.nextInt(10);
            if (choice < 4 || queue.isEmpty()) {
                queue.add(createSubmission(step / 10 + random.nextInt(5)));
                prefetcher.addRequest(queue.getLast());
            } else if (choice < 7) {
                Submission submission = queue.remove(random.nextInt(queue.size()));
                ReceiptKey key = ReceiptKey.of(submission);
                assertThat(prefetcher.takeReceipt(submission)).isEqualTo(receiptByKey.get(key));
                receiptByKey.putIfAbsent(key, new Receipt(submission, new Acknowledgement(step)));
            } else if (choice == 7) {
                prefetcher.discardRequest(queue.removeLast());
            } else if (choice == 8 || tasks.isEmpty()) {
                prefetcher.startLookups();
            } else {
                tasks.remove().run();
            }
            assertThat(tasks).hasSizeLessThan(2);
        }
    }

    private List<Submission> addRequests(int count) {
        List<Submission> submissions = IntStream.range(0, count)
                .mapToObj(ReceiptPrefetcherTest::createSubmission)
                .toList();
        submissions.forEach(prefetcher::addRequest);
        return submissions;
    }

    private Receipt findReceipt(ReceiptKey key) {
        lookupCount++;
        return receiptByKey.get(key);
    }

    private static Submission createSubmission(int number) {
        return new Submission("alice", new Request.NoOperation("key" + number));
    }
}
