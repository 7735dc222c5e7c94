/** A seeded generator of synthetic grids, for tests, benchmarks and the demo. */
package io.interlock.generator;
