package io.interlock.core.kernel.network;

import java.util.List;

/** A HOLD tag, as a reason names it. */
public record Hold(String tagId, List<String> owners, String note) {}
