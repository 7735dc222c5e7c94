/** Advisory findings on a valid model and on the difference between two models. They never block a model. */
package io.interlock.core.analysis.modelreview;
