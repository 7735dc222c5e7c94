package io.interlock.core.state;

import io.interlock.core.api.AdminChange;
import io.interlock.core.api.EncodedModel;
import org.jspecify.annotations.Nullable;

/** A change that awaits its second administrator, with the {@code model} that it would activate. */
public record Proposal(AdminChange change, @Nullable EncodedModel model) {}
