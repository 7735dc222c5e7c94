package io.interlock.replica.routing;

import io.interlock.core.api.Receipt;

/** A receipt, with the term, version and log time of its committed entry. */
record CommittedReceipt(Receipt receipt, long term, long networkVersion, long logTimeMs) {}
