package io.interlock.core.planning;

import io.interlock.core.api.Risk;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.planning.FeedSearch.Feed;
import io.interlock.core.state.InterlockState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the loads that one trip of a line or transformer would cut off after some switching, and not in a baseline. */
final class SingleFeeds {
    private static final int MAX_NAMED_BRANCH_COUNT = 20;

    private final GridModel model;
    private final Adjacency adjacency;
    private final FeedSearch baseline;
    private final FeedSearch after;
    private final BitSet listedNodes = new BitSet();
    private final Map<Integer, IntList> loadsByBranchKey = new LinkedHashMap<>();

    /** Only the switches that are certainly closed and the grid-forming sources without a mark count. */
    SingleFeeds(InterlockState state, IntPredicate isClosedInBaseline, IntPredicate isClosedAfter) {
        model = state.getModel();
        adjacency = model.getAdjacency();
        IntPredicate hasSource = node -> Restrictions.hasAvailableSource(state, node);
        baseline = new FeedSearch(model, isClosedInBaseline, hasSource);
        after = new FeedSearch(model, isClosedAfter, hasSource);
    }

    /**
     * Returns a risk for each such branch, with its loads at the nodes that {@code isListed}. A load loses a second feed only
     * together with a terminal of an opened switch, so {@code terminals} must have those of all that the baseline has closed.
     */
    List<Risk> listRisks(IntStream terminals, IntPredicate isListed) {
        terminals.forEachOrdered(terminal -> addLoads(terminal, isListed));
        List<Map.Entry<Integer, IntList>> groups = loadsByBranchKey.entrySet().stream()
                .sorted(Comparator.comparingInt(group -> -group.getValue().size()))
                .toList();
        List<Risk> risks = new ArrayList<>();
        groups.stream().limit(MAX_NAMED_BRANCH_COUNT).forEach(group -> {
            boolean isLine = group.getKey() % 2 == 0;
            ModelDefinition definition = model.getDefinition();
            ModelDefinition.Branch branch =
                    (isLine ? definition.lines() : definition.transformers()).get(group.getKey() / 2);
            String name = (isLine ? "line " : "transformer ") + IdIndex.getDisplayName(branch.id(), branch.name());
            risks.add(createRisk(name, branch.id(), group.getValue().intStream()));
        });
        if (groups.size() > MAX_NAMED_BRANCH_COUNT) {
            risks.add(createRisk(
                    "one of " + (groups.size() - MAX_NAMED_BRANCH_COUNT) + " further lines and transformers",
                    null,
                    groups.stream()
                            .skip(MAX_NAMED_BRANCH_COUNT)
                            .flatMapToInt(group -> group.getValue().intStream())));
        }
        return List.copyOf(risks);
    }

    private void addLoads(int terminal, IntPredicate isListed) {
        List<Feed> feeds = after.findFeeds(terminal);
        if (feeds == null) {
            return;
        }
        IntList pendingNodes = new IntArrayList();
        IntSet earlierKeys = null;
        for (Feed feed : feeds) {
            feed.nodes()
                    .intStream()
                    .filter(node ->
                            !model.getNodeCustomers(node).isEmpty() && !listedNodes.get(node) && isListed.test(node))
                    .forEach(pendingNodes::add);
            if (pendingNodes.isEmpty()) {
                continue;
            }
            if (earlierKeys == null) {
                List<Feed> earlierFeeds = baseline.findFeeds(terminal);
                if (earlierFeeds == null) {
                    return;
                }
                earlierKeys = IntOpenHashSet.toSet(earlierFeeds.stream().mapToInt(this::getBranchKey));
            }
            if (!earlierKeys.contains(getBranchKey(feed))) {
                IntList loads = loadsByBranchKey.computeIfAbsent(getBranchKey(feed), key -> new IntArrayList());
                pendingNodes.forEach(node -> loads.addAll(model.getNodeCustomers(node)));
                pendingNodes.forEach(listedNodes::set);
                pendingNodes.clear();
            }
        }
    }

    private int getBranchKey(Feed feed) {
        return FeedSearch.getBranchKey(adjacency, feed.edge());
    }

    private Risk createRisk(String branchName, @Nullable String branchId, IntStream loadStream) {
        int[] loads = loadStream.sorted().toArray();
        return new Risk(
                Risk.Kind.SINGLE_FEED,
                "Loads left on a single feed, which a trip of %s would cut off: %s."
                        .formatted(
                                branchName,
                                NoteList.joinNames(
                                        IntStream.of(loads).mapToObj(model.getLoads()::getName), loads.length)),
                branchId,
                IntStream.of(loads).mapToObj(model.getLoads()::getId).toList(),
                null,
                null);
    }
}
