/** The untrusted search for the proofs that the kernel checks, and for the worlds that explain a refusal. */
package io.interlock.core.prover.search;
