/** The stations that have one owning gateway, and the application of its streams. See journal/field-path.md. */
package io.interlock.core.state.ownership;
