/** Boolean circuits and a deterministic satisfiability solver for them. It knows nothing of networks. */
package io.interlock.core.rules.sat;
