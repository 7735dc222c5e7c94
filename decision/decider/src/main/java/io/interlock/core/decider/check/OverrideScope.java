package io.interlock.core.decider.check;

import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.rules.Rules;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Translates the findings that two users approved into the elements that the kernel waives. */
final class OverrideScope {
    private OverrideScope() {}

    static Map<ReasonCode, IntSet> collectWaivers(GridModel model, List<Reason> approvedReasons) {
        if (approvedReasons.isEmpty()) {
            return Map.of();
        }
        Map<ReasonCode, IntSet> waivers = new EnumMap<>(ReasonCode.class);
        for (Reason reason : approvedReasons) {
            if (!ReasonCode.CHECKED_CODES.contains(reason.code())) {
                continue;
            }
            waivers.computeIfAbsent(reason.code(), unused -> new IntOpenHashSet())
                    .addAll(
                            Rules.getRule(reason.code()).namesDisconnectors()
                                    ? findNamedDisconnector(model, reason)
                                    : findNamedLoadNodes(model, reason));
        }
        waivers.replaceAll((rule, elements) -> IntSets.unmodifiable(elements));
        return Collections.unmodifiableMap(waivers);
    }

    /** The path of {@code reason} ends at its disconnector. An undecided reason has no path and names none. */
    private static IntSet findNamedDisconnector(GridModel model, Reason reason) {
        return reason.path().isEmpty()
                ? IntSet.of()
                : IntSet.of(model.getPoints().findIndex(reason.path().getLast().id()));
    }

    /** A node is waived only if {@code reason} names each of its loads that counts for the rule. */
    private static IntSet findNamedLoadNodes(GridModel model, Reason reason) {
        IntSet loads = IntOpenHashSet.toSet(
                reason.loads().stream().mapToInt(model.getLoads()::findIndex).filter(load -> load != IdIndex.ABSENT));
        return IntOpenHashSet.toSet(loads.intStream()
                .map(load -> model.getNodes()
                        .findIndex(model.getDefinition().loads().get(load).node()))
                .filter(node -> loads.containsAll(Rules.getLoads(model, reason.code(), node))));
    }
}
