/** The commands that run one long-lived process from its configuration file. */
package io.interlock.cli.service;
