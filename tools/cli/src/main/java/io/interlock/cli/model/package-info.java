/** The commands that work on model files and point lists. */
package io.interlock.cli.model;
