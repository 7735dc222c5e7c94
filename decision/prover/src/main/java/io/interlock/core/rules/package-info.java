/** The switching rules, conflicts between commands, and the reasons for a refusal. */
package io.interlock.core.rules;
