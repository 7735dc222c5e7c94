/** The stored switching orders, and how permits, movements and releases advance or stop them. */
package io.interlock.core.state.order;
