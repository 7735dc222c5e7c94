/** The ordered key-value storage under the archive and the history. */
package io.interlock.archive.store;
