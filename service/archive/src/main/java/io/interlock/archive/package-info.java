/** Decision archive, telemetry history and offline audit. */
package io.interlock.archive;
