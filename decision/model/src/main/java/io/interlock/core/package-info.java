/** Decision core: model, topology, rules and replicated state, without clock, thread, socket or disk. */
package io.interlock.core;
