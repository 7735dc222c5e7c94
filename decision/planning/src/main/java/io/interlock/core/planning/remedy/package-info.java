/** The steps that clear a refusal. */
package io.interlock.core.planning.remedy;
