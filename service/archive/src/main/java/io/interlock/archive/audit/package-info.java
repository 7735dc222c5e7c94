/** Offline replay of a replica's history against its archive. */
package io.interlock.archive.audit;
