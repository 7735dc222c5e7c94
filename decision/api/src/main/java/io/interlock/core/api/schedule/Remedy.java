package io.interlock.core.api.schedule;

import io.interlock.core.api.Reason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What would clear the refusal of a command.
 *
 * @param reasons the present refusal; empty if the command is permitted
 * @param plan checked steps; null if the command is permitted or no switching helps
 * @param clearsRefusal whether {@code plan} contains the command. If not, it has the command's effect further out.
 * @param advice the actions other than switching, such as removing a tag
 */
public record Remedy(
        long networkVersion, List<Reason> reasons, @Nullable Plan plan, boolean clearsRefusal, List<PlanNote> advice) {}
