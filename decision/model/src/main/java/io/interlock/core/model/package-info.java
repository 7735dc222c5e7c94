/** The static grid model: its definition, validation and compiled indexes. */
package io.interlock.core.model;
