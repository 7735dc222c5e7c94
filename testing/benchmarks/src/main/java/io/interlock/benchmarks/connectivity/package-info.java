/** Alternative connectivity structures, kept as baselines. */
package io.interlock.benchmarks.connectivity;
