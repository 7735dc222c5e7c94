package io.interlock.gateway.power;

/** The arguments of one {@link PowerSource#publishValues}. */
@SuppressWarnings("ArrayRecordComponent") // Samples are never compared.
record PowerSample(PowerSource source, int[] valuesKw, int[] eventValuesKw, long freshAtNs) {}
