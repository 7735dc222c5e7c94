package io.interlock.gateway.iec104;

import io.interlock.iec104.asdu.Asdu;
import org.jspecify.annotations.Nullable;

/**
 * The requests that operate one switch.
 *
 * @param select null for a direct execute
 */
public record CommandFrames(@Nullable Asdu select, Asdu execute) {}
