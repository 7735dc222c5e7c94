package io.interlock.core.kernel.contraction;

import io.interlock.core.model.IdIndex;

/**
 * The components of one station for some {@code inputs}. It is a function of them and the model, so all threads share it. No
 * array changes.
 *
 * @param inputs see {@link StationContractor#readInputs}
 * @param labels for each node of the station, as {@link StationComponents#getLabel}
 * @param offsets for the first node of each component, the offset of its record in {@code words}
 * @param coarseVertex the node that names the coarse record, or {@link IdIndex#ABSENT}
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record ContractedStation(byte[] inputs, int[] labels, int[] offsets, int[] words, int coarseVertex, int coarseOffset) {}
