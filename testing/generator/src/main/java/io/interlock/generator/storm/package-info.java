/** The damage of a storm, as a function of a model and a seed. */
package io.interlock.generator.storm;
