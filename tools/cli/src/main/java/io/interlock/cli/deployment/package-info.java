/** Commands that create, start and restore clusters. */
package io.interlock.cli.deployment;
