package io.interlock.replica.commit;

import io.interlock.core.api.GridSettings;
import io.interlock.core.model.GridModel;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.UserDirectory;
import org.jspecify.annotations.Nullable;

/** The parts of one version of the state that any thread may read. {@code model} is null before the bootstrap. */
public record StateSummary(
        long version,
        long term,
        long incarnation,
        long logTimeMs,
        int formatLevel,
        UserDirectory users,
        @Nullable GridModel model,
        String modelHash,
        @Nullable GridSettings settings,
        int permitCount) {
    /** Takes constant time. */
    public static StateSummary of(InterlockState state) {
        boolean hasModel = state.isBootstrapped();
        return new StateSummary(
                state.getVersion(),
                state.getTerm(),
                state.getIncarnation(),
                state.getLogTimeMs(),
                state.getFormatLevel(),
                state.getUserDirectory(),
                hasModel ? state.getModel() : null,
                hasModel ? state.getEncodedModel().hash() : "",
                state.findSettings(),
                hasModel ? state.getOutstandingPermitCount() : 0);
    }
}
