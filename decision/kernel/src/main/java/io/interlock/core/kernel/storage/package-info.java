/** Arrays, sets and maps over dense indices, whose copies share their pages until they change. */
package io.interlock.core.kernel.storage;
