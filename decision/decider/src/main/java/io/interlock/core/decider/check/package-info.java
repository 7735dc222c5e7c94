/** The inputs of one decision, and their connection to the evaluator. */
package io.interlock.core.decider.check;
