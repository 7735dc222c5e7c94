package io.interlock.workload.operator;

import io.interlock.client.Session;
import io.interlock.core.api.Request;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.generator.storm.Storm;
import io.interlock.workload.Batches;
import io.interlock.workload.operator.TimedExchange.Purpose;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds the holds and tags of a storm, and then keeps removing and adding single ones. */
final class Crews {
    private static final String OWNER = "supervisor2";
    private static final String NOTE = "Storm repair (benchmark)";
    private static final double RENEWALS_PER_SECOND = 1;

    private final OperatorContext context;
    private final List<Target> targets;
    private final Map<Target, String> tagIds = new ConcurrentHashMap<>();
    private final Set<Target> targetsInRenewal = new HashSet<>();

    private record Target(
            TagKind kind, @Nullable String device, @Nullable String node) {}

    Crews(OperatorContext context, RestorationSettings settings, Storm storm) {
        this.context = context;
        targets = Stream.concat(
                        storm.holdNodes().stream()
                                .limit(settings.holdCount())
                                .map(node -> new Target(TagKind.HOLD, null, node)),
                        storm.taggedDevices().stream()
                                .limit(settings.tagCount())
                                .map(device -> new Target(TagKind.DO_NOT_OPERATE, device, null)))
                .toList();
    }

    /** Replaces the tags of any earlier run, and blocks until that is done. */
    void addInitialTags() {
        Session session = context.scheduler().getSession(OWNER);
        List<Tag> earlierTags = session.listTags().join().stream()
                .filter(tag -> tag.note().equals(NOTE) && tag.owners().contains(OWNER))
                .toList();
        Batches.runInBatches(earlierTags, tag -> session.removeTag(tag.id()));
        Batches.runInBatches(
                targets,
                target -> session.addTag(createRequest(target))
                        .thenAccept(tag -> tagIds.put(target, tag.id()))
                        .exceptionallyCompose(Crews::ignoreConflict));
    }

    void scheduleRenewals() {
        if (!targets.isEmpty()) {
            context.scheduleArrivals(RENEWALS_PER_SECOND, this::renewRandomTag);
        }
    }

    private void renewRandomTag(long scheduledTimeNs) {
        Target target = context.drawElement(targets);
        if (!targetsInRenewal.add(target)) {
            return;
        }
        String tagId = tagIds.remove(target);
        if (tagId == null) {
            addTag(target, scheduledTimeNs);
        } else {
            context.scheduler()
                    .sendRequest(
                            Purpose.TAG,
                            OWNER,
                            new Request.RemoveTag(context.scheduler().createRequestId(), tagId),
                            scheduledTimeNs,
                            exchange -> addTag(target, exchange.answerTimeNs()));
        }
    }

    private void addTag(Target target, long scheduledTimeNs) {
        context.scheduler().sendRequest(Purpose.TAG, OWNER, createRequest(target), scheduledTimeNs, exchange -> {
            targetsInRenewal.remove(target);
            if (exchange.reply() instanceof Tag tag) {
                tagIds.put(target, tag.id());
            }
        });
    }

    private Request.AddTag createRequest(Target target) {
        return new Request.AddTag(
                context.scheduler().createRequestId(), target.kind(), target.device(), target.node(), null, NOTE);
    }

    /** A command that an earlier run left in the field can prevent a tag. A renewal then adds it. */
    private static CompletableFuture<Void> ignoreConflict(Throwable error) {
        return RequestScheduler.getHttpStatus(error) == TimedExchange.CONFLICT_STATUS
                ? CompletableFuture.allOf()
                : CompletableFuture.failedFuture(error);
    }
}
