/** Commands that read a replica's data directory without a running cluster. */
package io.interlock.cli.audit;
